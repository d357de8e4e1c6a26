#include "volume/nbd/volumes.h"

#include "config/node_lock.h"

namespace pagelend {
namespace {

constexpr const char* kSocket = "nbd.sock";

std::string key_of(const auto&... parts) {
  std::vector<std::byte> bytes;
  (encode(parts, bytes), ...);
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

std::string escaped_for_uri(std::string_view text) {
  std::string escaped;
  for (const char c : text) {
    const auto byte = static_cast<unsigned char>(c);
    const bool plain = std::isalnum(byte) != 0 || std::string_view("/._-").find(c) != SIZE_MAX;
    escaped += plain ? std::string(1, c) : fmt::format("%{:02X}", byte);
  }
  return escaped;
}

}  // namespace

Volumes::Volumes(EventLoop& loop, Cache& cache, FileDisk& disk, AdminServer& admin,
                 const Config& config)
    : timers_(loop.timers()),
      socket_(config.run_dir / kSocket),
      witnessed_(loop.timers(), disk, config.store_dir / kWitnessedFile,
                 nbd::RecordFile::Saving::lazily),
      witness_(cache.context.router, std::bind_front(&Volumes::keep, this)),
      address_(cache.context.self.address),
      pledges_(loop.timers(), disk, config.store_dir / kPledgesFile,
               nbd::RecordFile::Saving::surely),
      strict_witness_(cache.context, {std::bind_front(&Volumes::keep_pledge, this),
                                      std::bind_front(&nbd::RecordFile::when_written, &pledges_),
                                      std::bind_front(&nbd::RecordFile::try_room, &pledges_)}),
      catalog_(cache, disk, config,
               [this](const volume::Volume& volume) { server_.disconnect_from(volume); }),
      server_(loop, cache.memory, catalog_, socket_),
      leave_(loop.timers(), [this] { leave(); }),
      finish_(loop.timers(), [this] { done_(); }) {
  for (const std::string& key : witnessed_.keys()) {
    Bytes rest = std::as_bytes(std::span(key));
    volume::Witness::Key whose;
    const auto word = witnessed_.get<volume::Witness::Word>(key);
    if (word && decode(rest, whose.first) && decode(rest, whose.second))
      witness_.remember(whose, *word);
  }
  for (const std::string& key : pledges_.keys()) {
    Bytes rest = std::as_bytes(std::span(key));
    uint64_t whose = 0;
    const auto pledge = pledges_.get<volume::Pledge>(key);
    if (pledge && decode(rest, whose) && key == key_of(whose, address_))
      strict_witness_.remember(whose, *pledge);
  }
  admin.on_slow("volume_create", std::bind_front(&Volumes::create, this, false));
  // A verb of its own, which an older daemon refuses rather than make an ordinary volume.
  admin.on_slow("volume_create_strict", std::bind_front(&Volumes::create, this, true));
  admin.on_slow("volume_replace_witnesses", std::bind_front(&Volumes::replace_witnesses, this));
  admin.on_slow("volume_delete", std::bind_front(&Volumes::remove, this));
  admin.on_slow("volume_accept_loss", std::bind_front(&Volumes::accept_loss, this));
  admin.on("volume_list", [this](const Json&, const Caller& caller) {
    Json list = Json::array();
    for (const std::string& name : catalog_.names(caller.uid)) {
      list.push_back(describe(name, caller.uid));
    }
    return list;
  });
}

void Volumes::keep(const volume::Witness::Key& key, std::optional<volume::Witness::Word> word) {
  const std::string text = key_of(key.first, key.second);
  word ? witnessed_.put(text, *word) : witnessed_.erase(text);
}

void Volumes::keep_pledge(uint64_t volume, std::optional<volume::Pledge> pledge) {
  const std::string key = key_of(volume, address_);
  pledge ? pledges_.put(key, *pledge) : pledges_.erase(key);
}

void Volumes::shut_down(std::function<void()> done) {
  done_ = std::move(done);
  finish_.start_in(kMaxShutDown);
  server_.stop();
  leave_.start_at(saving_until_ = timers_.now() + kMaxSaving);
  catalog_.flush_all([this] {
    if (leave_.running()) leave_.next_turn();
  });
}

// The next daemon does not look at a volume that nobody opens.
void Volumes::leave() {
  if ((server_.has_connections() || catalog_.gives_space_back()) && timers_.now() < saving_until_)
    return leave_.start_in(10ms);
  server_.disconnect_all();
  catalog_.leave([this] { witnessed_.when_written([this](std::error_code) { finish_.soon(); }); });
}

void Volumes::create(bool strict, const Json& request, const Caller& caller,
                     const AdminServer::Reply& reply) {
  const std::string name = request.at("name");
  const Json& size = request.at("size_bytes");
  catalog_.create(name, size.is_number_unsigned() ? size.get<uint64_t>() : 0, caller.uid, strict,
                  [=, this](const std::string& error) {
                    error.empty() ? reply.ok(describe(name, caller.uid)) : reply.fail(error);
                  });
}

void Volumes::remove(const Json& request, const Caller& caller, const AdminServer::Reply& reply) {
  const std::string name = request.at("name");
  const volume::Volume* volume = catalog_.at(name, caller.uid).volume.get();
  if (volume != nullptr && server_.clients_of(*volume) > 0)
    throw std::runtime_error(fmt::format("volume {} is in use: disconnect its clients", name));
  catalog_.remove(name, caller.uid, [=](const std::string& error) {
    error.empty() ? reply.ok() : reply.fail(error);
  });
}

void Volumes::accept_loss(const Json& request, const Caller& caller,
                          const AdminServer::Reply& reply) {
  const std::string name = request.at("name");
  catalog_.accept_loss(name, caller.uid, [=, this](const std::string& error) {
    if (!error.empty()) return reply.fail(error);
    reply.ok({{"recorded", !catalog_.at(name, caller.uid).volume->log().doubts_its_root()}});
  });
}

void Volumes::replace_witnesses(const Json& request, const Caller& caller,
                                const AdminServer::Reply& reply) {
  catalog_.replace_witnesses(
      request.at("name"), caller.uid, request.at("force"),
      [=](const std::string& error) { error.empty() ? reply.ok() : reply.fail(error); });
}

Json Volumes::describe(const std::string& name, uid_t user) const {
  const nbd::Catalog::Entry& entry = catalog_.at(name, user);
  Json witnesses = Json::array();
  if (entry.quorum) {
    for (const Address& witness : entry.quorum->root().witnesses) {
      witnesses.push_back(
          {{"address", volume::address_text(witness)}, {"answers", entry.quorum->hears(witness)}});
    }
  }
  return {
      {"name", name},
      {"uri", fmt::format("nbd+unix:///{}?socket={}", nbd::export_name(name, entry.volume_id),
                          escaped_for_uri(socket_.native()))},
      {"owner_uid", entry.owner},
      {"size_bytes", entry.size_bytes},
      {"stored_bytes", entry.stored_bytes()},
      {"clients", entry.volume ? server_.clients_of(*entry.volume) : 0},
      {"state", catalog_.state_of(name)},
      {"strict", entry.quorum != nullptr},
      {"witnesses", witnesses},
  };
}

}  // namespace pagelend
