#include "volume/nbd/promise_copies.h"

#include "config/node_lock.h"
#include "config/text_file.h"

namespace pagelend::nbd {
namespace {

uint64_t hash_of(std::string_view text) { return checksum(std::as_bytes(std::span(text))); }

}  // namespace

// Nobody writes to a lock, so its time is that of the folder's first claim.
PromiseCopies::PromiseCopies(Timers& timers, FileDisk& disk, const std::filesystem::path& run_dir)
    : file_(timers, disk, disk.folder() / kPromiseCopiesFile, RecordFile::Saving::at_once),
      boot_(hash_of(read_text_file("/proc/sys/kernel/random/boot_id"))),
      run_dir_(
          static_cast<uint64_t>(last_write_time(run_dir / kLockFile).time_since_epoch().count())) {}

std::map<std::string, volume::CommitId> PromiseCopies::orphans() const {
  std::map<std::string, volume::CommitId> orphans;
  for (const std::string& name : file_.keys()) {
    const std::optional<Copy> copy = file_.get<Copy>(name);
    if (copy && copy->boot == boot_ && copy->run_dir != run_dir_) orphans[name] = copy->id;
  }
  return orphans;
}

void PromiseCopies::note(const std::string& name, volume::CommitId id) {
  id == volume::CommitId{} ? file_.erase(name) : file_.put(name, Copy{id, boot_, run_dir_});
}

}  // namespace pagelend::nbd
