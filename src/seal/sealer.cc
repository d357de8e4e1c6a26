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
      : file_(must(open(path.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC),
                   "cannot open it")),
        status_(settled_status(fd())),
        system_(fd()) {
    if (!S_ISREG(status_.st_mode)) throw std::runtime_error("it is not a regular file");
    if (status_.st_size == 0) throw std::runtime_error("it is empty");
    if (identity().size > SealLayout::kMaxFileBytes) throw std::runtime_error("it is over 16 TiB");
    if (system_.is_in_memory()) {
      throw std::runtime_error("it is on a file system in memory, where a change can go unnoticed");
    }
    if (system_.is_overlay()) {
      throw std::runtime_error("it is on an overlay, where a change can go unnoticed");
    }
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

  void check_unchanged() const {
    if ((is_leased_ && fcntl(fd(), F_GETLEASE) != F_RDLCK) ||
        FileIdentity::of(fresh_status(fd())) != identity()) {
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
  const mode_t readers = source.status().st_mode & kAll;
  const bool has_group = fchown(seal, static_cast<uid_t>(-1), source.status().st_gid) == 0;
  if (!nfs4_lists_admit_no_other(source.fd(), seal, readers == kAll)) return 0;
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
    source.system().is_unknown() ? prove_ctime(source) : set_mtime_back();
    must(fchmod(fd(), S_IRUSR | S_IWUSR | give_same_readers(source, fd())),
         "cannot write its seal");
    must(fsync(fd()), "cannot write its seal");
    must(rename(name_.c_str(), seal_.c_str()), "cannot replace its seal");
  }

 private:
  // Another machine may see this seal through FUSE, and then looks for the same sign.
  void set_mtime_back() const {
    const timespec earlier{.tv_sec = fresh_status(fd()).st_mtim.tv_sec - 2};
    must(futimens(fd(), std::array{earlier, earlier}.data()), "cannot write its seal");
  }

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

Sha256 digest_group(const Source& source, uint64_t group, MutableBytes buffer, const Draft& draft) {
  const SealLayout layout{source.identity().size};
  const uint64_t first = group * SealLayout::kGroupPages;
  source.check_unchanged();
  std::ranges::fill(buffer.subspan(read_at(source.fd(), first * kPageBytes, buffer)), std::byte{});
  std::vector<Sha256> pages;
  while (pages.size() < layout.pages_in(group)) {
    pages.push_back(sha256(buffer.subspan(pages.size() * kPageBytes, kPageBytes)));
  }
  write_at(draft.fd(), layout.offset_of_page_digest(first), std::as_bytes(std::span(pages)));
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
    std::vector<std::byte> buffer(layout.pages_in(0) * kPageBytes);
    for (uint64_t group = next++; group < groups.size(); group = next++) {
      groups[group] = digest_group(source, group, buffer, draft);
      const std::scoped_lock lock(telling);
      progress(std::min(buffer.size(), layout.file_bytes - group * buffer.size()));
    }
  };
  std::vector<std::future<void>> workers;
  while (workers.size() < std::min(threads, groups.size())) {
    workers.push_back(std::async(std::launch::async, work));
  }
  for (auto& worker : workers) worker.get();
  return groups;
}

std::optional<Sha256> present_fingerprint(const Source& source) try {
  const Seal seal(source.fd(), {.user = geteuid()});
  return seal.is_whole() ? std::optional(seal.fingerprint()) : std::nullopt;
} catch (const std::runtime_error&) {
  return std::nullopt;
}

}  // namespace

Sealed seal_file(const fs::path& path, size_t threads,
                 const std::function<void(uint64_t)>& progress) {
  const Fd folder = open_without_links(path.parent_path());
  const fs::path file = fmt::format("/proc/self/fd/{}", folder.get()) / path.filename();
  const Source source(file);
  if (const auto present = present_fingerprint(source)) {
    progress(source.identity().size);
    return {*present, true};
  }
  Draft draft(seal_path(file));
  if (const uid_t owner = fresh_status(draft.fd()).st_uid; owner != geteuid()) {
    throw std::runtime_error(fmt::format(
        "its seal would belong to user {}, as under root_squash: seal it as the nodes' sealer",
        owner));
  }
  source.outlast_tick();
  const std::vector<Sha256> groups = digest_groups(source, draft, threads, progress);
  const SealHeader header{.file = source.identity(),
                          .fingerprint = fingerprint_of(source.identity().size, groups)};
  write_at(draft.fd(), 0, std::as_bytes(std::span(&header, 1)));
  write_at(draft.fd(), sizeof header, std::as_bytes(std::span(groups)));
  source.check_unchanged();
  draft.publish(source);
  return {header.fingerprint};
}

}  // namespace pagelend
