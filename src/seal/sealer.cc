#include "seal/sealer.h"

#include <fcntl.h>
#include <linux/limits.h>
#include <linux/posix_acl_xattr.h>
#include <sys/xattr.h>

#include <atomic>
#include <future>
#include <mutex>
#include <thread>

#include "seal/file_system.h"
#include "seal/nfs4_list.h"
#include "seal/page_run.h"
#include "seal/seal.h"

namespace pagelend {
namespace {

namespace fs = std::filesystem;

constexpr const char* kChanged = "it was opened for writing, or changed, while it was being sealed";

void write_at(int file, uint64_t offset, Bytes bytes) {
  while (!bytes.empty()) {
    const auto count = static_cast<size_t>(
        must(pwrite(file, bytes.data(), bytes.size(), static_cast<off_t>(offset)),
             "cannot write its seal"));
    bytes = bytes.subspan(count);
    offset += count;
  }
}

/// Whoever owns a folder on the way may have put a link there since the path was found.
Fd open_without_links(const fs::path& folder) {
  Fd reached;
  for (const fs::path& step : folder) {
    reached = Fd(must(openat(reached ? reached.get() : AT_FDCWD, step.c_str(),
                             O_PATH | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC),
                      "cannot open its folder"));
  }
  return reached;
}

/// The file, held against writers as far as its file system can. One that had it mapped already
/// could change it later without changing its ctime.
class Source {
 public:
  explicit Source(const fs::path& path)
      : file_(open_index(path)), status_(settled_status(fd())), system_(fd()) {
    if (!S_ISREG(status_.st_mode)) throw std::runtime_error("it is not a regular file");
    if (status_.st_size == 0) throw std::runtime_error("it is empty");
    if (identity().size > SealLayout::kMaxFileBytes) throw std::runtime_error("it is over 16 TiB");
    if (system_.is_in_memory()) {
      throw std::runtime_error("it is on a file system in memory, where a change can go unnoticed");
    }
    if (system_.is_overlay()) {
      throw std::runtime_error("it is on an overlay, where a change can go unnoticed");
    }
    // A server's client may keep old pages under a new status.
    if (system_.is_file_server() && !read_past_cache(fd()))
      throw std::runtime_error("it cannot be read past this machine's cache");
    if (!system_.shows_every_writer()) return;
    is_leased_ = fcntl(fd(), F_SETLEASE, F_RDLCK) == 0;
    if (is_leased_) return;
    if (errno == EAGAIN) throw std::runtime_error("some process has it open for writing");
    if (errno == EACCES) throw std::runtime_error("only its owner or root can seal it");
    must(-1, "its file system cannot tell when it is written");
  }

  int fd() const { return file_.get(); }
  const struct stat& status() const { return status_; }
  const FileSystem& system() const { return system_; }
  FileIdentity identity() const { return FileIdentity::of(status_); }

  /// From then on, any change gets another ctime. A server's clock may be far from ours.
  void outlast_tick() const {
    std::this_thread::sleep_for(system_.has_true_ctime() ? identity().rest_of_tick()
                                                         : identity().tick());
  }

  /// From then on, so does a store by a program that has it mapped on its server. A file that has
  /// just been made there tells its time.
  void outlast_write_back(int new_file, const std::function<void(uint64_t)>& progress) const {
    if (!system_.is_file_server()) return;
    const Duration age(FileIdentity::of(fresh_status(new_file)).ctime_ns - identity().ctime_ns);
    const Time end = Time::clock::now() + kLongestWriteBack - std::max(age, Duration());
    for (; Time::clock::now() < end; std::this_thread::sleep_for(100ms)) progress(0);
  }

  /// Whether that seal was made so soon after a change that such a store may have followed unseen.
  bool was_sealed_early(const Seal& seal) const {
    const int64_t sealed_at = FileIdentity::of(fresh_status(seal.fd())).ctime_ns;
    return system_.is_file_server() &&
           Duration(sealed_at - identity().ctime_ns) < kLongestWriteBack;
  }

  void check_unchanged() const {
    if ((is_leased_ && fcntl(fd(), F_GETLEASE) != F_RDLCK) ||
        !still_has(fd(), Version::of(status_))) {
      throw std::runtime_error(kChanged);
    }
  }

 private:
  Fd file_;
  struct stat status_;
  FileSystem system_;
  bool is_leased_ = false;
};

/// Gives the seal the file's group and access list, and returns the rights that its group and
/// others may then have.
mode_t give_same_readers(const Source& source, int seal) {
  constexpr const char* kList = "system.posix_acl_access";
  constexpr mode_t kAll = S_IRGRP | S_IROTH;
  const bool has_group = fchown(seal, static_cast<uid_t>(-1), source.status().st_gid) == 0;
  const mode_t readers =
      readers_within_nfs_lists(source.fd(), seal, source.status().st_mode & kAll);
  std::vector<char> list(XATTR_SIZE_MAX);
  const ssize_t bytes = fgetxattr(source.fd(), kList, list.data(), list.size());
  if (bytes < 0) {
    // The seal may have inherited a list from its folder.
    const bool has_no_list =
        errno == ENOTSUP ||
        (errno == ENODATA && (fremovexattr(seal, kList) == 0 || errno == ENODATA));
    return has_no_list && (has_group || readers == kAll) ? readers : 0;
  }
  // Those who may write the file must not be able to open the seal for writing, even for a moment.
  list.resize(static_cast<size_t>(bytes));
  for (size_t at = sizeof(posix_acl_xattr_header) + offsetof(posix_acl_xattr_entry, e_perm);
       at < list.size(); at += sizeof(posix_acl_xattr_entry)) {
    list[at] &= R_OK;
  }
  return has_group && fsetxattr(seal, kList, list.data(), list.size(), 0) == 0 ? readers : 0;
}

// Another machine may see this seal through FUSE, and then looks for a ctime of its own.
void set_mtime_back(int seal) {
  const timespec earlier{.tv_sec = fresh_status(seal).st_mtim.tv_sec - 2};
  must(futimens(seal, std::array{earlier, earlier}.data()), "cannot write its seal");
}

/// A seal under a temporary name, which is removed unless it is published.
class Draft {
 public:
  explicit Draft(fs::path seal)
      : seal_(std::move(seal)),
        name_(seal_.string() + ".XXXXXX"),
        file_(must(mkostemp(name_.data(), O_CLOEXEC), "cannot create its seal beside it")) {}
  Draft(const Draft&) = delete;
  Draft& operator=(const Draft&) = delete;
  ~Draft() { unlink(name_.c_str()); }

  int fd() const { return file_.get(); }

  // Jobs open the seal themselves where the daemon cannot. Digests let their reader test guesses of
  // the content, so they are no more public than it is.
  void publish(const Source& source) {
    source.system().is_unknown() ? prove_ctime(source) : set_mtime_back(fd());
    must(fchmod(fd(), S_IRUSR | S_IWUSR | give_same_readers(source, fd())),
         "cannot write its seal");
    must(fsync(fd()), "cannot write its seal");
    must(rename(name_.c_str(), seal_.c_str()), "cannot replace its seal");
  }

 private:
  void prove_ctime(const Source& source) const {
    must(fsync(fd()), "cannot write its seal");
    source.outlast_tick();
    must(fchmod(fd(), S_IRUSR), "cannot write its seal");
    if (!shows_own_ctime(fresh_status(fd()))) {
      throw std::runtime_error("its file system keeps no ctime, so a change can go unnoticed");
    }
  }

  fs::path seal_;
  std::string name_;
  Fd file_;
};

Sha256 digest_group(const Source& source, const PageRun& group, const Draft& draft) {
  const SealLayout layout{source.identity().size};
  source.check_unchanged();
  if (!group.read_from(source.fd())) throw std::runtime_error(kChanged);
  std::vector<Sha256> pages;
  while (pages.size() < group.count()) pages.push_back(sha256(group.page(pages.size())));
  write_at(draft.fd(), layout.offset_of_page_digest(group.first()),
           std::as_bytes(std::span(pages)));
  return digest_of_group(pages);
}

// Threads take groups in order, so a disk still sees one stream.
std::vector<Sha256> digest_groups(const Source& source, const Draft& draft, size_t threads,
                                  const std::function<void(uint64_t)>& progress) {
  const SealLayout layout{source.identity().size};
  std::vector<Sha256> groups(layout.groups());
  std::atomic<uint64_t> next = 0;
  std::mutex telling;
  const auto work = [&] {
    for (uint64_t group = next++; group < groups.size(); group = next++) {
      const PageRun pages(group * SealLayout::kGroupPages, SealLayout::kGroupPages,
                          layout.file_bytes);
      groups[group] = digest_group(source, pages, draft);
      const std::scoped_lock lock(telling);
      progress(pages.bytes().size());
    }
  };
  std::vector<std::future<void>> workers;
  while (workers.size() < std::min(threads, groups.size())) {
    workers.push_back(std::async(std::launch::async, work));
  }
  for (auto& worker : workers) worker.get();
  return groups;
}

std::optional<Seal> present_seal(const Source& source) try {
  Seal seal(source.fd(), {.user = geteuid()});
  return seal.is_whole() ? std::optional(std::move(seal)) : std::nullopt;
} catch (const std::runtime_error&) {
  return std::nullopt;
}

}  // namespace

// Without O_NONBLOCK, a FIFO would keep it waiting for ever. With it, an open only begins to recall
// an NFS client's delegation.
Fd open_index(const fs::path& path) {
  for (;; std::this_thread::sleep_for(10ms)) {
    const int file = open(path.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_NOCTTY | O_CLOEXEC);
    if (file >= 0 || errno != EWOULDBLOCK) return Fd(must(file, "cannot open it"));
  }
}

Sealed seal_file(const fs::path& path, size_t threads,
                 const std::function<void(uint64_t)>& progress) {
  const Fd folder = open_without_links(path.parent_path());
  const fs::path file = fmt::format("/proc/self/fd/{}", folder.get()) / path.filename();
  const Source source(file);
  const std::optional<Seal> present = present_seal(source);
  if (present && !source.was_sealed_early(*present)) {
    progress(source.identity().size);
    return {present->fingerprint(), true};
  }
  Draft draft(seal_path(file));
  if (const uid_t owner = fresh_status(draft.fd()).st_uid; owner != geteuid()) {
    throw std::runtime_error(fmt::format(
        "its seal would belong to user {}, as under root_squash: seal it as the nodes' sealer",
        owner));
  }
  source.outlast_tick();
  source.outlast_write_back(draft.fd(), progress);
  const std::vector<Sha256> groups = digest_groups(source, draft, threads, progress);
  const SealHeader header{.file = source.identity(),
                          .fingerprint = fingerprint_of(source.identity().size, groups)};
  write_at(draft.fd(), 0, std::as_bytes(std::span(&header, 1)));
  write_at(draft.fd(), sizeof header, std::as_bytes(std::span(groups)));
  source.check_unchanged();
  if (present && present->fingerprint() == header.fingerprint) {
    // Jobs may have it open, so it stays. This gives it a new ctime.
    set_mtime_back(present->fd());
    return {header.fingerprint, true};
  }
  draft.publish(source);
  return {header.fingerprint};
}

}  // namespace pagelend
