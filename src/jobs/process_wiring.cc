// Gives each part of a process what it needs of its node and its job. Nothing here decides
// anything.

#include <fstream>

#include "jobs/cores.h"
#include "jobs/job_parts.h"
#include "jobs/node_parts.h"
#include "jobs/process.h"

namespace pagelend::pager {

Process::Process(NodeParts& node, JobParts& job, uint64_t number, Userfault userfault,
                 Program program, SpaceReaper::Space space, HeldUserfaults& held_userfaults,
                 InheritedLatches& latches, Family& family)
    : loop_(node.loop),
      blocking_(job.blocking),
      status_(job.status),
      number_(number),
      userfault_(std::move(userfault)),
      program_(program),
      record_(kept::kNobody, {.descriptors = {userfault_.fd()},
                              .makes_raw_calls = program.makes_raw_calls,
                              .number = number,
                              .doorbell = program.doorbell}),
      held_userfaults_(held_userfaults),
      family_(family),
      own_space_(std::move(space)),
      memory_(userfault_, node.loop, [this](const char* reason) { status_.fail(reason); }),
      lanes_({node.loop.timers(), node.lanes.stripes, node.device.get(), held_userfaults, space_,
              userfault_, memory_, [this] { watch_ ? watch_messages() : void(); },
              [this] { family_.tell_keeper(number_, userfault_); }}),
      paging_(node.slicer, job.quota, job.status, space_, memory_,
              {program.doorbell, number, job::kStagingBytes}, *this),
      page_check_(node.loop.timers(), job.blocking, job.status, space_, memory_, paging_),
      calls_(node.slicer, job.quota, job.status, space_, paging_,
             [this](Range range) { adopter_.queue_search(range); }),
      files_(job.status, job.imports, space_, paging_, options_, agent_),
      forks_(node.loop, job.blocking, job.quota, node.fork_pages, job.status, latches, space_,
             userfault_, memory_, paging_, *record_),
      adopter_(node.loop.timers(), job.blocking, job.quota, space_, userfault_, loader(),
               std::bind_front(&Process::prepay, this)),
      grant_(node.loop.timers(), job.blocking, node.cache.memory, job.quota, job.status, adopter_,
             userfault_, program.makes_raw_calls, paging_),
      options_(job.blocking, job.programs),
      ahead_pages_(node.loop.timers(), job.quota, space_, memory_, loader(),
                   node.cache.epochs.placement()),
      images_({node.slicer, job.quota, job.status, space_, memory_, loader()}),
      review_(node.loop.timers(), [this] { review(); }),
      read_again_(node.loop.timers(), [this] { set_reading(true); }),
      search_wait_(node.loop.timers(), [this] { answer(0); }) {
  if (has_lanes()) memory_.inboxes().add_lanes();
  memory_.inboxes().set_owner(record_.id());
  grant_.settle_lanes = [this] { return !agent_ || lanes_.settle(*agent_); };
  paging_.shards().use({.hire = std::bind_front(&ShardThreads::hire, &node.shard_threads,
                                                userfault_.lock().thread_name()),
                        .is_forced = node.lanes.is_forced});
  space_.record().set_owner(record_.id());
  grant_.record().set_owner(record_.id());
  forks_.room().record().set_owner(record_.id());
}

void Process::attach(NodeParts& node, JobParts& job, std::unique_ptr<Channel> channel,
                     const kept::Found<kept::Agent>* earlier) {
  calls_.pid = channel->peer().pid;
  std::getline(std::ifstream(fmt::format("/proc/{}/comm", calls_.pid)), name_);
  if (const uid_t user = job.blocking.user(); channel->process().user() != user) {
    const auto pass = [process = channel->process(), user]() mutable {
      process.pass_to(user);
      return process;
    };
    channel->process() =
        MappingLock(MappingLock::kLongPatience).attempt(pass).now.value_or(channel->process());
  }
  agent_.emplace(node.loop, node.blocking, job.status, space_, paging_, userfault_,
                 std::move(channel), number_, static_cast<AgentLink::Listener&>(*this), earlier);
  memory_.attach(agent_->process(), agent_->control().shared());
  prepare_core_limit(*agent_);
  const ProcessHandle& process = agent_->process();
  adopter_.attach(process);
  options_.attach(process, [this] {
    return agent_ ? std::string(agent_->control().get().variables.data(), sizeof(job::Variables))
                  : "";
  });
  forks_.room().most_under_way = [this] {
    return agent_ ? agent_->control().get().barrier.changes.load() : 0;
  };
  grant_.attach(agent_->orders().grant(), process);
  unpaged_watch_.emplace(
      node.loop.timers(), node.slicer, job.blocking, job.unpaged, job.status, space_, loader(),
      adopter_, grant_, process, program_.makes_raw_calls, [this](size_t resident) {
        KernelMappings& left = files_.kernel_mappings();
        left.saw_resident(resident);
        return UnpagedWatch::Files{left.paid_bytes() + agent_->code().searched_bytes() +
                                       (lines_ ? lines_->bytes() + run_ahead_->bytes() : 0),
                                   left.has_unpaid()};
      });
  freeze_watch_.emplace(node.loop.timers(), job.blocking, node.disk, faults(), process);
  run_ahead_.emplace(node.scouts, process, ahead_pages_, job.run_ahead, job.status, options_,
                     Runners::Parts{node.slicer, space_, *agent_});
  lines_.emplace(node.loop, node.slicer, node.blocking, node.cache.resident, job.quota, job.status,
                 space_, ahead_pages_, *run_ahead_, *agent_, options_, paging_.shards(),
                 LineServer::Network{node.cache.owner.borrowing().lines, node.shard_ports,
                                     node.lanes.is_forced},
                 job.missing_processes, program_.makes_raw_calls);
  faults().predictors().add(*run_ahead_);
  faults().predictors().add(*lines_);
  life_.attach();
  review_.cancel();
  if (earlier == nullptr) page_check_.start(process);
}

}  // namespace pagelend::pager
