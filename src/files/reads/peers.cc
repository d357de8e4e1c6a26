#include "files/reads/peers.h"

#include <spdlog/spdlog.h>
#include <sys/random.h>

#include "os/inherit_descriptor.h"

namespace pagelend::reads {
namespace {

/// Each takes one of the daemon's threads.
constexpr ptrdiff_t kMostGroupsOfUser = 512;

}  // namespace

uint64_t new_secret() {
  uint64_t secret = 0;
  must(getrandom(&secret, sizeof secret, 0), "getrandom");
  return secret | 1U;
}

void Peers::add(std::unique_ptr<pager::Channel>& channel, pager::Reader reader,
                const job::Token& job) try {
  const uid_t user = reader.rights.user;
  const bool is_mount = job == job::Token{};
  if (is_mount && user != 0) return channel->refuse("only root reads without a job");
  if (!is_mount) forget_process(channel->peer().pid);
  const uint64_t id = new_secret();
  const job::Token name = is_mount ? job::Token{.low = id} : job;
  const auto earlier = std::ranges::count(
      peers_, user, [](const auto& each) { return each.second.second->reader.rights.user; });
  const auto groups =
      std::ranges::count(groups_, user, [](const auto& each) { return each.second->user; });
  pager::DescriptorBudget::Ticket ticket = descriptors_.take_for_reader(user, earlier);
  if (!ticket || (groups >= kMostGroupsOfUser && !groups_.contains(name)))
    return channel->refuse("the user has too many readers on the node");

  auto peer = std::make_unique<Peer>(std::move(reader), std::move(ticket));
  if (!is_mount) {
    peer->process = channel->process();
    if (peer->process.fd() < 0) return channel->refuse("it has gone");
    peer->exit.emplace(loop_, peer->process.fd(), EPOLLIN, [this, id](uint32_t) { remove(id); });
  }
  Group& group = groups_.contains(name) ? *groups_.at(name) : add_group(name, user, {});
  peer->lanes().id = id;
  peer->lanes().daemon = group.bell->page().daemons;
  channel->send({.kind = job::Kind::accepted}, {}, group.bell->fd());
  channel->send({.kind = job::Kind::accepted}, {}, Fd(peer->memory.release()).get());
  if (is_mount) {
    peer->channel = std::move(channel);
    peer->channel->set_handler([this, name](pager::Parcel* /*any*/) { forget_job(name); });
  }
  group.peers[id] = peer.get();
  peers_[id] = {name, std::move(peer)};
} catch (const std::system_error& error) {
  channel->refuse(error.what());
}

Peers::Group& Peers::add_group(const job::Token& job, uid_t user, Fd page) {
  auto group = std::make_unique<Group>(user, descriptors_.overdraw(user, 2));
  group->bell.emplace(loop_, std::move(page), [this, &peers = group->peers] {
    for (const auto& [id, peer] : peers) {
      std::atomic<uint64_t>& pending = peer->lanes().pending;
      if (pending != 0) events_.rang(*peer, pending.exchange(0));
    }
  });
  group->record = {0, {{group->bell->fd()}, user, {job.high, job.low}}};
  return *(groups_[job] = std::move(group));
}

Peer* Peers::find(uint64_t id) const {
  const auto found = peers_.find(id);
  return found != peers_.end() ? found->second.second.get() : nullptr;
}

void Peers::remove(uint64_t id) {
  const auto [job, peer] = std::move(peers_.extract(id).mapped());
  peer->lanes().id = 0;
  groups_.at(job)->peers.erase(id);
  events_.gone(*peer);
}

void Peers::forget_process(pid_t pid) {
  const auto found = std::ranges::find(
      peers_, pid, [](const auto& each) { return each.second.second->process.pid(); });
  if (pid != 0 && found != peers_.end()) remove(found->first);
}

void Peers::forget_job(const job::Token& job) {
  const auto found = groups_.find(job);
  if (found == groups_.end()) return;
  while (!found->second->peers.empty()) remove(found->second->peers.begin()->first);
  groups_.erase(found);
}

void Peers::inherit(const kept::Estate& earlier,
                    const std::function<bool(const job::Token&)>& is_running) {
  for (const auto& page : earlier.root().all<kept::JobPage>()) {
    const job::Token job{page->token[0], page->token[1]};
    try {
      if (is_running(job))
        add_group(job, page->user, inherit_descriptor(page, page->descriptors[0]));
    } catch (const std::runtime_error& error) {
      // The job's readers then get a new page.
      spdlog::warn("cannot take over a job's page for reads: {}", error.what());
    }
  }
}

}  // namespace pagelend::reads
