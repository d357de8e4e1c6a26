#include "files/reads/write_marks.h"

#include <fmt/format.h>
#include <sys/inotify.h>

#include <fstream>

#include "files/reads/protocol.h"
#include "os/inherit_descriptor.h"
#include "seal/file_system.h"

namespace pagelend::reads {
namespace {

/// A user keeps so many that no handle has. A watch takes about 1 KB.
constexpr ptrdiff_t kMostMarks = 512;

}  // namespace

WriteMarks::WriteMarks(const kept::Estate* earlier) {
  const auto found = earlier != nullptr ? earlier->root().newest<kept::WriteMarks>() : std::nullopt;
  if (!found) return;
  try {
    keep(inherit_descriptor(*found, (*found)->descriptors[0]));
  } catch (const std::runtime_error&) {
    return;
  }
  for (const auto& mark : found->all<kept::WriteMark>()) insert(*mark);
}

void WriteMarks::keep(Fd inotify) {
  inotify_ = std::move(inotify);
  if (inotify_) record_ = {0, {{inotify_.get()}}};
}

std::shared_ptr<WriteMarks::Mark> WriteMarks::insert(const kept::WriteMark& mark) {
  std::shared_ptr<Mark>& place = marks_[mark.user][{mark.name, mark.ctime_ns}];
  if (place && (*place)->watch == mark.watch) return place;
  ++uses_[mark.watch];
  // The version is the same, so no write has ended the earlier watch. Unmounting does that too.
  if (place) release((*place)->watch);
  return place = std::make_shared<Mark>(record_.id(), mark);
}

std::shared_ptr<void> WriteMarks::add(uid_t user, int file, const Version& version) {
  if (!inotify_) keep(Fd(inotify_init1(IN_NONBLOCK | IN_CLOEXEC)));
  for (inotify_event unused{}; read(inotify_.get(), &unused, sizeof unused) > 0;) {
  }
  const auto is_spare = [](const auto& each) { return each.second.use_count() == 1; };
  if (Marks& marks = marks_[user]; std::ranges::count_if(marks, is_spare) >= kMostMarks)
    forget_oldest(marks);
  // Without IN_MASK_ADD, a watch that the file has already would be deaf for a moment.
  const int watch = inotify_add_watch(inotify_.get(), name_in_proc(file).c_str(),
                                      IN_MODIFY | IN_ONESHOT | IN_MASK_ADD);
  if (watch < 0) return nullptr;
  // After a write, this watch must not replace the one that has seen it.
  if (struct stat status{}; fstat(file, &status) != 0 || Version::of(status) != version) {
    if (!uses_.contains(watch)) inotify_rm_watch(inotify_.get(), watch);
    return nullptr;
  }
  return insert({name_for_judging(version), version.file.ctime_ns, user, watch});
}

void WriteMarks::forget_oldest(Marks& marks) {
  const auto oldest = std::ranges::min_element(marks, {}, [](const auto& each) {
    return std::pair(each.second.use_count(), each.second->id());
  });
  release((*oldest->second)->watch);
  marks.erase(oldest);
}

void WriteMarks::release(int watch) {
  if (--uses_[watch] > 0) return;
  uses_.erase(watch);
  inotify_rm_watch(inotify_.get(), watch);
}

// The reader may have gone on past a new mode, and so have a later ctime than its mark.
bool WriteMarks::was_written(uid_t user, uint64_t name, int64_t ctime_ns) const {
  const auto marks = marks_.find(user);
  if (marks == marks_.end()) return false;
  auto mark = marks->second.upper_bound({name, ctime_ns});
  if (mark == marks->second.begin()) return false;
  --mark;
  if (mark->first.first != name) return false;
  const std::string wanted = fmt::format("inotify wd:{:x} ", (*mark->second)->watch);
  std::ifstream watches(fmt::format("/proc/self/fdinfo/{}", inotify_.get()));
  for (std::string line; std::getline(watches, line);) {
    if (line.starts_with(wanted)) return false;
  }
  return true;
}

}  // namespace pagelend::reads
