// How a job and its processes are made from the records of a daemon that has gone. No page is
// served meanwhile, and all that the job can notice may be repeated by yet another daemon.

#include "jobs/job.h"
#include "os/inherit_descriptor.h"

namespace pagelend::pager {

void Job::inherit(const kept::Estate::Node& earlier, const Heir& heir) {
  if (const auto doubt = earlier.doubt()) throw std::runtime_error(std::string(*doubt));
  const uint32_t processes_started = record_->processes_started;
  std::map<kept::Id, std::shared_ptr<MappedFile>> files;
  const auto find_content = [&](const kept::Area& found, Area& area) {
    if (found.image != 0) area.image = heir.image(found.image);
    if (found.file == 0) return;
    std::shared_ptr<MappedFile>& file = files[found.file];
    if (!file) file = files_.inherit(earlier.estate().find<kept::File>(found.file));
    area.file = file;
  };

  Inherited all;
  SharedBlocks::Known shared;
  for (const auto& found : earlier.all<kept::Process>()) {
    Process* process = add_process(held_userfaults_.inherit(earlier, found->descriptors[0]),
                                   {found->doorbell, found->makes_raw_calls}, found->number);
    if (process == nullptr) return;
    process->inherit_tables(found, find_content, shared);
    all.emplace_back(process, found);
  }
  record_->processes_started = processes_started;
  const auto left = files_.inherit_left(earlier);
  for (const auto& [process, found] : all)
    process->files().kernel_mappings().inherit(found.the<kept::Space>(), left);
  parts_.patches.finish_inheriting(earlier);
  parts_.scratch.finish_inheriting();
  for (const auto& [process, found] : all) process->space().tell_sets_of_resident();

  resume(earlier, all, heir);
  if (killed_) return;
  runner_->send({.kind = job::Kind::resume, .token = {record_->token[0], record_->token[1]}});
  parts_.status.note("the node's daemon was replaced while it ran");
}

void Job::reserve_inherited() {
  for (const auto& [number, process] : processes_) process->reserve_inherited();
}

void Job::resume(const kept::Estate::Node& earlier, const Inherited& all, const Heir& heir) {
  latches_.inherit(earlier);
  for (const auto& [process, found] : all) {
    if (const auto agent = found.newest<kept::Agent>()) {
      process->attach(node_, parts_,
                      heir.adopt(inherit_descriptor(*agent, (*agent)->descriptors[0])), &*agent);
      process->resume_agent(earlier, *agent);
    }
  }
  for (const auto& [process, found] : all) {
    const auto parent = processes_.find(found->forking_parent);
    if (found->forking_parent != 0)
      process->resume_fork(parent != processes_.end() ? parent->second.get() : nullptr);
  }
  std::set<int32_t> userfaultfds;
  for (const auto& [process, found] : all) userfaultfds.insert(found->descriptors[0]);
  for (const auto& [process, found] : all) {
    process->resume_events(found, [&](int32_t child) {
      return userfaultfds.contains(child) ? -1 : held_userfaults_.inherit(earlier, child).fd();
    });
  }
}

}  // namespace pagelend::pager
