#include "pager/offered_file.h"

#include <fcntl.h>

#include "pager/overlay.h"
#include "store/file_disk.h"

namespace pagelend::pager {
namespace {

constexpr uint64_t kMaxFileBytes = uint64_t{4} << 40U;

void require(bool condition, const char* otherwise) {
  if (!condition) throw std::runtime_error(otherwise);
}

std::string path_of(const Fd& file) { return fmt::format("/proc/self/fd/{}", file.get()); }

Fd open_anew(const Fd& file) {
  return Fd(must(open(path_of(file).c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK),
                 "the node cannot open it"));
}

}  // namespace

void OfferedFile::examine() {
  name = std::filesystem::read_symlink(path_of(shown));
  const int flags = fcntl(shown.get(), F_GETFL);
  const int access = flags & (O_ACCMODE | O_PATH);
  require(access == O_RDONLY || access == O_RDWR, "it is not open for reading");
  require(!is_served_by_program(shown.get()), "it is on FUSE, where no lease tells of a change");
  must(fstat(shown.get(), &status), "the node cannot read it");
  require(S_ISREG(status.st_mode), "it is not a regular file");
  require(bytes() <= kMaxFileBytes, "it is over 4 TiB");
  // A memfd has writers that no lease knows of.
  require(status.st_nlink > 0 || fcntl(shown.get(), F_GET_SEALS) < 0, kHasWriter);
  // The files in /proc have no size, and what they show depends on who opened them.
  require(bytes() > 0, "it is empty");
}

void OfferedFile::find_seal(uid_t user, uint64_t max_file_bytes) try {
  if (max_file_bytes > 0) seal.emplace(shown.get(), user, max_file_bytes);
} catch (const std::runtime_error& error) {
  why_unsealed = error.what();
}

void OfferedFile::take_lease(const FileDisk& disk) {
  Fd file = open_anew(shown);
  // The signal would otherwise be meant for this thread, and get lost.
  must(fcntl(file.get(), F_SETOWN, getpid()), "the node cannot lease it");
  const int result = fcntl(file.get(), F_SETLEASE, F_RDLCK);
  require(result == 0 || errno != EAGAIN, kHasWriter);
  must(result, "its file system gives no read lease");
  require(!may_have_hidden_writer(file.get()),
          "it is on overlayfs, and another mapping may write to it");

  const FileIdentity before = FileIdentity::of(status);
  must(fstat(file.get(), &status), "the node cannot read it");
  require(FileIdentity::of(status) == before, "it has just changed");
  has_true_ctime = pagelend::has_true_ctime(file.get());
  content = disk.reopen(file.get());
  for_job = open_anew(file);
  leased = std::move(file);
  shown = {};
}

}  // namespace pagelend::pager
