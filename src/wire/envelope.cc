#include "wire/envelope.h"

#include <algorithm>
#include <mutex>
#include <utility>

namespace pagelend {
namespace {

/// The start of a datagram: in the clear, and authenticated.
struct Prefix {
  uint8_t version = 0;
  Envelope::Kind kind{};
  uint16_t header_bytes = 0;
  uint32_t key_id = 0;
  uint32_t from_host = 0;
  uint16_t from_port = 0;
  uint16_t payload_bytes = 0;
  BootId from;
  BootId to;
  uint64_t nonce = 0;
  /// Counts the sender's datagrams to this boot alone, so that a small window is enough.
  uint64_t sequence = 0;

  size_t bytes_before_payload() const { return sizeof(Prefix) + header_bytes + kTagBytes; }
};
static_assert(sizeof(Prefix) == 64 && std::has_unique_object_representations_v<Prefix>);

Key header_key(const Key& cluster_key, const BootId& sender) {
  return derive_key(cluster_key, "header", std::as_bytes(std::span(&sender, 1)));
}

uint32_t id_of(const Key& key) {
  return std::bit_cast<std::array<uint32_t, 8>>(derive_key(key, "key id")).front();
}

size_t payload_size(const Outgoing& message) {
  size_t bytes = 0;
  for (const Bytes part : message.payload) bytes += part.size();
  return bytes;
}

}  // namespace

Envelope::Envelope(const Peer& self, const KeyRing& keys, WireCounters& counters)
    : self_(self), counters_(counters) {
  set_keys(keys);
}

void Envelope::set_keys(const KeyRing& keys) {
  PL_CHECK(!keys.empty());
  const std::scoped_lock lock(lock_);
  keys_.clear();
  for (const Key& key : keys) keys_.push_back({id_of(key), key});
  sending_.set_key(header_key(keys.front(), self_.boot));
}

size_t Envelope::size_of(const Outgoing& message) {
  return sizeof(Prefix) + message.header.size() + kTagBytes + payload_size(message);
}

void Envelope::wrap(Kind kind, const BootId& to, const Outgoing& message, MutableBytes datagram) {
  std::unique_lock lock(lock_);
  const uint64_t sequence = ++remember(to).last_sent;
  const Prefix prefix{.version = kProtocolVersion,
                      .kind = kind,
                      .header_bytes = static_cast<uint16_t>(message.header.size()),
                      .key_id = keys_.front().id,
                      .from_host = self_.address.host,
                      .from_port = self_.address.port,
                      .payload_bytes = static_cast<uint16_t>(payload_size(message)),
                      .from = self_.boot,
                      .to = to,
                      .nonce = ++sent_,
                      .sequence = sequence};
  std::memcpy(datagram.data(), &prefix, sizeof prefix);
  if (kind == Kind::covered) {
    const MutableBytes body = datagram.subspan(sizeof prefix);
    auto end = std::ranges::copy(message.header, body.begin()).out;
    for (const Bytes part : message.payload) end = std::copy(part.begin(), part.end(), end);
    return sending_.encrypt({.low = prefix.nonce}, datagram.first(sizeof prefix),
                            {body.begin(), end}, body);
  }
  const MutableBytes header = datagram.subspan(sizeof prefix, message.header.size() + kTagBytes);
  sending_.encrypt({.low = prefix.nonce}, datagram.first(sizeof prefix), message.header, header);
  lock.unlock();
  auto next = header.end();
  for (const Bytes part : message.payload) next = std::copy(part.begin(), part.end(), next);
}

void Envelope::count(const WireCounters& more) {
  const std::scoped_lock lock(lock_);
  counters_ += more;
}

WireCounters Envelope::counters() const {
  const std::scoped_lock lock(lock_);
  return counters_;
}

bool Envelope::is_fetch(Bytes datagram) {
  return datagram.size() > 1 && datagram[0] == std::byte{kProtocolVersion} &&
         datagram[1] == static_cast<std::byte>(Kind::fetch);
}

std::optional<Envelope::Opened> Envelope::open(MutableBytes datagram) {
  const std::scoped_lock lock(lock_);
  const auto reject = [](uint64_t& counter) {
    ++counter;
    return std::nullopt;
  };
  if (!datagram.empty() && datagram.front() != std::byte{kProtocolVersion}) {
    return reject(counters_.other_version);
  }
  Prefix prefix;
  if (datagram.size() < sizeof prefix) return reject(counters_.damaged);
  std::memcpy(static_cast<void*>(&prefix), datagram.data(), sizeof prefix);
  if (datagram.size() != prefix.bytes_before_payload() + prefix.payload_bytes) {
    return reject(counters_.damaged);
  }
  const auto cluster_key = std::ranges::find(keys_, prefix.key_id, &ClusterKey::id);
  if (cluster_key == keys_.end()) return reject(counters_.bad_key);

  // Nothing is remembered of a sender until it has shown that it has the key.
  Correspondent* sender = find(prefix.from);
  const Key key = sender != nullptr && sender->sends_with && sender->sends_with->id == prefix.key_id
                      ? sender->sends_with->key
                      : header_key(cluster_key->key, prefix.from);
  const bool is_covered = prefix.kind == Kind::covered;
  const size_t secret_bytes = size_t{prefix.header_bytes} + (is_covered ? prefix.payload_bytes : 0);
  const MutableBytes encrypted = datagram.subspan(sizeof prefix, secret_bytes + kTagBytes);
  const MutableBytes plain = encrypted.first(secret_bytes);
  if (!aead_for(key).decrypt({.low = prefix.nonce}, datagram.first(sizeof prefix), encrypted,
                             plain)) {
    return reject(counters_.damaged);
  }
  if (prefix.kind != Kind::who) {
    if (prefix.to != self_.boot) return reject(counters_.other_boot);
    if (sender == nullptr) sender = &remember(prefix.from);
    sender->sends_with = {prefix.key_id, key};
    if (!sender->received.admit(prefix.sequence)) return reject(counters_.replays);
  }
  return Opened{.kind = is_covered || prefix.kind == Kind::fetch ? Kind::message : prefix.kind,
                .from = {{prefix.from_host, prefix.from_port}, prefix.from},
                .header = plain.first(prefix.header_bytes),
                .payload = (is_covered ? plain : datagram).last(prefix.payload_bytes)};
}

Aead& Envelope::aead_for(const Key& key) {
  std::optional<Schedule>& schedule = receiving_.at(std::to_integer<size_t>(key.front()));
  if (!schedule) schedule.emplace(key);
  if (std::exchange(schedule->key, key) != key) schedule->aead.set_key(key);
  return schedule->aead;
}

Envelope::Correspondent* Envelope::find(const BootId& boot) {
  if (const auto found = recent_.find(boot); found != recent_.end()) return &found->second;
  auto entry = earlier_.extract(boot);
  return entry ? &recent_.insert(std::move(entry)).position->second : nullptr;
}

Envelope::Correspondent& Envelope::remember(const BootId& boot) {
  if (Correspondent* known = find(boot)) return *known;
  if (recent_.size() >= kRememberedBoots) {
    for (const auto& [silent, known] : earlier_) {
      if (known.received.highest() > 0) retired_[silent] = known.received.highest();
    }
    earlier_ = std::exchange(recent_, {});
  }
  const auto retired = retired_.extract(boot);
  // The boot may still remember this node, so the sequence starts above any that it has seen.
  return recent_[boot] = {.last_sent = sent_,
                          .received = retired ? ReplayWindow(retired.mapped()) : ReplayWindow()};
}

}  // namespace pagelend
