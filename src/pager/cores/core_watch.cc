#include "pager/cores/core_watch.h"

#include <filesystem>

#include "pager/cores/core_files.h"
#include "pager/linux/proc_maps.h"

namespace pagelend::pager {
namespace {

constexpr Duration kInterval = 50ms;

struct Inside {
  std::string folder;
  bool is_dying = false;
};

// The job's user gets no page of a process that they could not have traced.
std::optional<Inside> look_at(pid_t thread, uid_t user) {
  std::error_code unknown;
  Inside inside;
  if (!pattern_of_core_files().empty() && belongs_to(thread, user))
    inside.folder = std::filesystem::read_symlink(fmt::format("/proc/{}/cwd", thread), unknown);
  inside.is_dying = stat_of_thread(thread).is_killed();
  return inside;
}

}  // namespace

void CoreWatch::inherit(const CoreWatch& parent) {
  seen_ = parent.seen_;
  loader_.set_keeps_copies(expects_file());
}

void CoreWatch::look(const ProcessHandle& process, ControlMemory& control, bool is_dumping) {
  was_seen_dumping_ |= is_dumping;
  if (timers_.now() < next_look_ && !is_dumping) return;
  next_look_ = timers_.now() + kInterval;
  seen_.limit = process
                    .look([](pid_t thread) {
                      return std::optional(limits_of(thread, "Max core file size").soft);
                    })
                    .value_or(seen_.limit);
  const bool keeps_copies = expects_file();
  loader_.set_keeps_copies(keeps_copies);
  seen_.has_all_copies &= keeps_copies;
  if (seen_.limit == 0 || std::exchange(is_looking_, true)) return;
  const auto learn = [this, &control, keeps_copies,
                      was_touched = control.is_canary_touched()](std::optional<Inside>& inside) {
    is_looking_ = false;
    if (!inside) return;
    seen_.folder = std::move(inside->folder);
    if (inside->is_dying) return;
    seen_.has_all_copies = keeps_copies && expects_file();
    // Something else has read all of its memory.
    if (was_touched) control.free_canary();
  };
  blocking_.fetch(
      [process, user = blocking_.user()] {
        return process.look([user](pid_t thread) { return look_at(thread, user); });
      },
      lifetime_.guard(learn));
}

}  // namespace pagelend::pager
