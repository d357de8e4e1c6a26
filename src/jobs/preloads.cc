#include "jobs/preloads.h"

#include "admin/server.h"
#include "files/indexes/preload_protocol.h"
#include "os/units.h"

namespace pagelend::pager {
namespace {

constexpr Duration kBetweenReports = 50ms;

}  // namespace

Preloads::Preloads(Cache& cache, FileDisk& disk, BlockingPool& blocking, Indexes& indexes,
                   const SealOpener& seals)
    : timers_(cache.context.timers),
      blocking_(blocking),
      indexes_(indexes),
      seals_(seals),
      pinned_(cache, disk, blocking, indexes),
      report_(timers_, [this] { report(); }) {}

void Preloads::add(std::unique_ptr<Channel> channel, Parcel& first) {
  const uint64_t id = ++last_id_;
  channel->set_handler([this, id](Parcel* parcel) { on_message(id, parcel); });
  clients_[id].channel = std::move(channel);
  on_message(id, &first);
}

void Preloads::on_message(uint64_t id, Parcel* parcel) {
  Client& client = clients_.at(id);
  if (parcel == nullptr || client.has_asked) return (void)clients_.erase(id);
  const uid_t user = client.channel->peer().uid;
  const auto step = static_cast<PreloadStep>(parcel->message.number);
  if (step == PreloadStep::show_seal) {
    client.seal = blocking_.keep(user, std::move(parcel->fd));
    return;
  }
  client.has_asked = true;
  client.pins = step != PreloadStep::load;
  if (client.pins && !Caller{.uid = user}.is_admin() && user != seals_.trust_of(user).sealer)
    return refuse(id, "only root or the node's sealer may do that");
  if (parcel->text.size() > PATH_MAX) return refuse(id, "its path is too long");
  if (step == PreloadStep::unpin) return unpin(id, parcel->text);
  client.text = parcel->text.substr(0, parcel->text.find('\0'));
  indexes_.open({std::move(parcel->fd), client.seal ? std::move(*client.seal) : Fd(), user, true},
                lifetime_.guard(std::bind_front(&Preloads::opened, this, id)));
}

void Preloads::refuse(uint64_t id, std::string_view reason) {
  clients_.extract(id).mapped().channel->refuse(reason);
}

void Preloads::opened(uint64_t id, std::shared_ptr<Index> index, const std::string& why_not) {
  if (!clients_.contains(id)) return;
  if (!index) return refuse(id, why_not);
  if (index->shared() == nullptr) return refuse(id, "lending is off on this node");
  if (index->seal().is_young()) return refuse(id, kMayBeUnfinished);
  if (!index->seal().is_shared())
    return refuse(id, "no job could tell that it is the same file: seal it");
  Client& client = clients_.at(id);
  client.preload = index->shared()->preload();
  if (client.text == kOnlyCount) client.preload->only_count();
  client.index = std::move(index);
  report_.no_later_than(timers_.now() + kBetweenReports);
}

void Preloads::unpin(uint64_t id, const std::string& path) {
  pinned_.remove(path, [this, id](uint64_t removed, bool is_unsaved) {
    if (!clients_.contains(id)) return;
    if (removed == 0) return refuse(id, "no node that is up has a pin there");
    if (is_unsaved) {
      return refuse(id,
                    "the pin is off, but its node cannot save that: until it can, a restart brings "
                    "the pin back");
    }
    const Client client = std::move(clients_.extract(id).mapped());
    client.channel->send({.kind = job::Kind::accepted, .number = removed});
  });
}

void Preloads::report() {
  for (auto next = clients_.begin(); next != clients_.end();) {
    Client& client = next->second;
    if (client.preload) report_.start_in(kBetweenReports);
    if (!client.preload || client.channel->has_unsent()) {
      ++next;
    } else if (client.preload->is_over()) {
      finish(next++->first);
    } else {
      client.channel->send(
          {.kind = job::Kind::done, .number = client.preload->pages() * kPageBytes});
      ++next;
    }
  }
}

void Preloads::finish(uint64_t id) {
  Client& client = clients_.at(id);
  const std::string reason = client.preload->lacks_room()
                                 ? "the other nodes have room for"
                                 : fmt::format("{}, so the other nodes have", kKeptLosing);
  const uint64_t bytes = std::exchange(client.preload, nullptr)->pages() * kPageBytes;
  if (bytes < client.index->bytes()) {
    return refuse(id, client.index->shared()->has_failed_to_load()
                          ? "it has changed, or its disk failed or returned other bytes"
                          : fmt::format("{} only {} of its {}", reason, format_size(bytes),
                                        format_size(client.index->bytes())));
  }
  if (!client.pins) return accept(id);
  const auto saved = [this, id](std::error_code error) {
    if (!clients_.contains(id)) return;
    error ? refuse(id, "its pin holds, but could not be saved for a restart: " + error.message())
          : accept(id);
  };
  const std::string path = client.text.starts_with('/') ? client.text : client.index->name();
  if (!pinned_.add(path, client.index, client.channel->peer().uid, saved))
    refuse(id, fmt::format("a node keeps at most {} pins", Pins::kMaxSets));
}

void Preloads::accept(uint64_t id) {
  const Client client = std::move(clients_.extract(id).mapped());
  Channel& channel = *client.channel;
  const uid_t user = channel.peer().uid;
  const Seal& seal = client.index->seal();
  const Seal::Trust trust = seals_.trust_of(user);
  const bool is_for_all = (seal.maker() == 0 || seal.maker() == trust.sealer) &&
                          (seal.has_digests() || lies_in(trust.folders, seal.file_path()));
  channel.send({.kind = job::Kind::accepted}, is_for_all ? ""
                                              : seal.has_digests()
                                                  ? "for your jobs"
                                                  : "for your jobs that name it with --index");
}

}  // namespace pagelend::pager
