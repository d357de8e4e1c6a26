#include "files/mapped/offered_file.h"

#include <fcntl.h>

#include "files/mapped/cut_files.h"
#include "files/mapped/file_leases.h"
#include "seal/file_system.h"
#include "store/file_disk.h"

namespace pagelend::pager {
namespace {

constexpr uint64_t kMaxFileBytes = uint64_t{4} << 40U;
constexpr const char* kJustChanged = "it has just changed";

void require(bool condition, const char* otherwise) {
  if (!condition) throw std::runtime_error(otherwise);
}

std::string path_of(const Fd& file) { return fmt::format("/proc/self/fd/{}", file.get()); }

Fd open_anew(const Fd& file) {
  return Fd(must(open(path_of(file).c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK),
                 "the node cannot open it"));
}

/// `owner` is the process that hears of a writer, or 0 for none.
Fd with_lease(Fd file, pid_t owner) {
  // The signal would otherwise be meant for this thread, and get lost.
  must(fcntl(file.get(), F_SETOWN, getpid()), "the node cannot lease it");
  const int result = fcntl(file.get(), F_SETLEASE, F_RDLCK);
  require(result == 0 || errno != EAGAIN, OfferedFile::kHasWriter);
  must(result, "its file system gives no read lease");
  must(fcntl(file.get(), F_SETOWN, owner), "the node cannot lease it");
  return file;
}

}  // namespace

void OfferedFile::examine() {
  name = std::filesystem::read_symlink(path_of(shown));
  const int flags = fcntl(shown.get(), F_GETFL);
  const int access = flags & (O_ACCMODE | O_PATH);
  require(access != O_RDWR, kHasWriter);
  require(access == O_RDONLY, "it is not open for reading");
  status = settled_status(shown.get());
  require(S_ISREG(status.st_mode), "it is not a regular file");
  require(bytes() <= kMaxFileBytes, "it is over 4 TiB");
  // A memfd has writers that no lease knows of.
  require(status.st_nlink > 0 || fcntl(shown.get(), F_GET_SEALS) < 0, kHasWriter);
  // The files in /proc have no size, and what they show depends on who opened them.
  require(bytes() > 0, "it is empty");
}

void OfferedFile::secure(const FileDisk& disk) {
  shown_seal = {};
  const FileSystem system(shown.get());
  if (!system.shows_every_writer()) {
    throw std::runtime_error("its file system can hide a writer, so it needs a seal, and " +
                             why_unsealed);
  }
  Fd ours = with_lease(disk.reopen(open_anew(shown).get()), getpid());
  Fd jobs = open_anew(shown);
  require(note_last_data(jobs.get(), bytes(), ours.get()),
          "it has got a writer, or its end cannot be read");
  require(FileIdentity::of(fresh_status(ours.get())) == FileIdentity::of(status), kJustChanged);
  has_true_ctime = system.has_true_ctime();
  content = std::move(ours);
  for_job = std::move(jobs);
  is_leased = true;
  shown = {};
}

std::string OfferedFile::damage() const {
  return fmt::format(
      "a page of {} could not be read: the file has changed, or its disk failed or returned other "
      "bytes",
      name);
}

// No lease keeps the times from being set. They count only for a read that outlasts the lease.
bool OfferedFile::is_unchanged() const {
  struct stat now{};
  return is_leased &&
         (has_kept_writers_out(content.get(), bytes()) ||
          (fstat(content.get(), &now) == 0 && FileIdentity::of(now) == FileIdentity::of(status)));
}

}  // namespace pagelend::pager
