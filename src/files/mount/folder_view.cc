#include "files/mount/folder_view.h"

#include <dirent.h>
#include <fcntl.h>

#include "files/mount/rights.h"
#include "files/reads/change.h"
#include "seal/file_system.h"
#include "seal/format.h"
#include "seal/suffix.h"

namespace pagelend::mount {
namespace {

namespace fs = std::filesystem;

/// The protocol of Linux 4.20. An older kernel only makes shorter requests.
constexpr uint32_t kMinorVersion = 28;
constexpr uint32_t kBlockBytes = 128 << 10;
/// The kernel holds back no read-ahead, so a file that hangs keeps no other waiting.
constexpr uint16_t kMaxBackground = UINT16_MAX;

void require(bool condition, int otherwise) {
  if (!condition) throw std::system_error(otherwise, std::generic_category());
}

std::string name_in_proc(const Fd& file) { return fmt::format("/proc/self/fd/{}", file.get()); }

// A folder on the way may have been replaced by a link.
Fd find(const fs::path& path) {
  Fd found(must(open(path.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC), "open"));
  require(fs::read_symlink(name_in_proc(found)) == path, ESTALE);
  return found;
}

Fd open_for_reading(const Fd& found, mode_t type) {
  struct stat status{};
  must(fstat(found.get(), &status), "fstat");
  require((status.st_mode & S_IFMT) == type, ESTALE);
  return Fd(must(open(name_in_proc(found).c_str(), O_RDONLY | O_CLOEXEC), "open"));
}

Fd open_seal(const fs::path& file) try {
  return open_for_reading(find(seal_path(file)), S_IFREG);
} catch (const std::system_error&) {
  return {};
}

// Seals are hidden, or a job would have its node read an index through that same node.
bool is_shown(std::string_view name, mode_t mode) {
  return !name.ends_with(kSealSuffix) && (S_ISREG(mode) || S_ISDIR(mode) || S_ISLNK(mode));
}

fuse_attr attributes_of(const struct stat& file) {
  const auto size = static_cast<uint64_t>(file.st_size);
  const auto mtime = static_cast<uint64_t>(file.st_mtim.tv_sec);
  return {.ino = file.st_ino,
          .size = size,
          .blocks = (size + S_BLKSIZE - 1) / S_BLKSIZE,
          .atime = mtime,
          .mtime = mtime,
          .ctime = static_cast<uint64_t>(file.st_ctim.tv_sec),
          .mtimensec = static_cast<uint32_t>(file.st_mtim.tv_nsec),
          .ctimensec = static_cast<uint32_t>(file.st_ctim.tv_nsec),
          .mode = file.st_mode,
          .nlink = static_cast<uint32_t>(file.st_nlink),
          .uid = file.st_uid,
          .gid = file.st_gid,
          .blksize = kBlockBytes};
}

}  // namespace

FolderView::FolderView(const FuseConnection& kernel, Ledger& ledger, fs::path source,
                       fs::path run_dir)
    : kernel_(kernel),
      opens_(ledger.opens),
      source_(std::move(source)),
      records_(ledger),
      node_(std::move(run_dir)) {}

void FolderView::answer(FuseRequest request) try {
  dispatch(request);
} catch (const std::system_error& error) {
  kernel_.reply(request.header().unique, error.code().value());
}

void FolderView::dispatch(FuseRequest& request) {
  const uint64_t id = request.header().unique;
  // clang-format off
  switch (request.header().opcode) {
    case FUSE_LOOKUP: return look_up(request);
    case FUSE_GETATTR: return describe(request);
    case FUSE_ACCESS: return check_access(request);
    case FUSE_READLINK: return read_link(request);
    case FUSE_STATFS: return describe_file_system(request);
    case FUSE_OPEN: case FUSE_OPENDIR: return open(request);
    case FUSE_READ: return read(request);
    case FUSE_READDIR: return list(request);
    case FUSE_FORGET: case FUSE_BATCH_FORGET: case FUSE_INTERRUPT: return;
    // clang-format on
    case FUSE_INIT:
      // FUSE_AUTO_INVAL_DATA makes each `read` ask for the attributes, even of cached pages.
      kernel_.reply_with(id, fuse_init_out{.major = FUSE_KERNEL_VERSION,
                                           .minor = kMinorVersion,
                                           .max_readahead = UINT32_MAX,
                                           .flags = FUSE_ASYNC_READ | FUSE_AUTO_INVAL_DATA |
                                                    FUSE_PARALLEL_DIROPS | FUSE_MAX_PAGES,
                                           .max_background = kMaxBackground,
                                           .congestion_threshold = kMaxBackground,
                                           .max_pages = 64});
      return;
    case FUSE_RELEASE:
    case FUSE_RELEASEDIR:
      kernel_.reply(id, 0);
      return release(request.take<fuse_release_in>().fh);
    default:
      kernel_.reply(id, ENOSYS);
  }
}

FolderView::Inode FolderView::inode_of(const FuseRequest& request) const {
  if (request.header().nodeid == FUSE_ROOT_ID) return {{.st_mode = S_IFDIR}, source_};
  const std::string_view record =
      records_.at(static_cast<Records::Number>(request.header().nodeid));
  Inode inode{.path = record.substr(sizeof inode.status)};
  std::memcpy(&inode.status, record.data(), sizeof inode.status);
  return inode;
}

void FolderView::look_up(const FuseRequest& request) {
  const auto* text = reinterpret_cast<const char*>(request.rest().data());
  const std::string_view name(text, strnlen(text, request.rest().size()));
  const fs::path path = inode_of(request).path / name;
  const AsCaller caller(rights_of(request.header()));
  const struct stat status = fresh_status(find(path).get());
  require(is_shown(name, status.st_mode), ENOENT);
  const struct stat type{.st_mode = status.st_mode & S_IFMT};
  const std::string version(
      reinterpret_cast<const char*>(S_ISREG(status.st_mode) ? &status : &type), sizeof status);
  kernel_.reply_with(request.header().unique,
                     fuse_entry_out{.nodeid = records_.number_of(version + path.native()),
                                    .attr = attributes_of(status)});
}

void FolderView::describe(FuseRequest& request) {
  const auto asked = request.take<fuse_getattr_in>();
  Inode inode = inode_of(request);
  if (!S_ISREG(inode.status.st_mode)) {
    const AsCaller caller(rights_of(request.header()));
    const mode_t type = std::exchange(inode.status, fresh_status(find(inode.path).get())).st_mode;
    require((inode.status.st_mode & S_IFMT) == type, ESTALE);
  } else if ((asked.getattr_flags & FUSE_GETATTR_FH) != 0) {
    file_of(request, asked.fh)->require_unchanged();
  }
  kernel_.reply_with(request.header().unique, fuse_attr_out{.attr = attributes_of(inode.status)});
}

// Before Linux 5.8, `access` goes only by the real user, who could then signal this process.
void FolderView::check_access(FuseRequest& request) const {
  const uint32_t wanted = request.take<fuse_access_in>().mask;
  const auto [status, path] = inode_of(request);
  const AsCaller caller(rights_of(request.header()));
  require((wanted & W_OK) == 0, EROFS);
  if ((wanted & R_OK) != 0 && !S_ISLNK(status.st_mode))
    open_for_reading(find(path), status.st_mode & S_IFMT);
  if ((wanted & X_OK) != 0 && S_ISDIR(status.st_mode)) {
    const Fd inside(must(openat(find(path).get(), ".", O_PATH | O_CLOEXEC), "open"));
  } else if ((wanted & X_OK) != 0 && S_ISREG(status.st_mode)) {
    require((status.st_mode & (S_IXUSR | S_IXGRP | S_IXOTH)) != 0, EACCES);
  }
  kernel_.reply(request.header().unique, 0);
}

void FolderView::read_link(const FuseRequest& request) const {
  const AsCaller caller(rights_of(request.header()));
  std::array<char, PATH_MAX - 1> text{};
  const ssize_t bytes = must(
      readlinkat(find(inode_of(request).path).get(), "", text.data(), text.size()), "readlink");
  kernel_.reply(request.header().unique, 0,
                std::as_bytes(std::span(text).first(static_cast<size_t>(bytes))));
}

// It asks no server, so that `df` does not hang with the source.
void FolderView::describe_file_system(const FuseRequest& request) const {
  kernel_.reply_with(request.header().unique,
                     fuse_statfs_out{.st = {.bsize = kBlockBytes, .namelen = NAME_MAX}});
}

void FolderView::open(const FuseRequest& request) {
  const uint64_t handle =
      uint64_t{++opens_} << 32U | records_.number_of(rights_of(request.header()));
  if (request.header().opcode == FUSE_OPEN) {
    file_of(request, handle);
  } else {
    const AsCaller caller(opener_of(handle));
    open_for_reading(find(inode_of(request).path), S_IFDIR);
  }
  if (!kernel_.reply_with(request.header().unique, fuse_open_out{handle, FOPEN_KEEP_CACHE}))
    release(handle);
}

void FolderView::read(FuseRequest& request) {
  const auto range = request.take<fuse_read_in>();
  // NOLINTNEXTLINE(*-avoid-c-arrays): a vector would be filled twice.
  const auto buffer = std::make_unique_for_overwrite<std::byte[]>(range.size);
  kernel_.reply(request.header().unique, 0,
                file_of(request, range.fh)->read(range.offset, {buffer.get(), range.size}));
}

void FolderView::list(FuseRequest& request) const {
  const auto range = request.take<fuse_read_in>();
  const AsCaller caller(opener_of(range.fh));
  const std::unique_ptr<DIR, int (*)(DIR*)> folder(
      fdopendir(open_for_reading(find(inode_of(request).path), S_IFDIR).release()), closedir);
  require(folder != nullptr, ENOMEM);
  seekdir(folder.get(), static_cast<long>(range.offset));
  std::string entries;
  for (errno = 0; const dirent* entry = readdir(folder.get()); errno = 0) {
    const std::string_view name = entry->d_name;
    if (!is_shown(name, entry->d_type == DT_UNKNOWN ? S_IFREG : DTTOIF(entry->d_type))) continue;
    const size_t end = entries.size() + FUSE_DIRENT_ALIGN(FUSE_NAME_OFFSET + name.size());
    if (end > range.size) break;
    const fuse_dirent head{entry->d_ino, static_cast<uint64_t>(entry->d_off),
                           static_cast<uint32_t>(name.size()), entry->d_type};
    entries.append(reinterpret_cast<const char*>(&head), FUSE_NAME_OFFSET).append(name).resize(end);
  }
  kernel_.reply(request.header().unique, entries.empty() ? errno : 0,
                std::as_bytes(std::span(entries)));
}

std::string_view FolderView::opener_of(uint64_t handle) const {
  return records_.at(static_cast<Records::Number>(handle));
}

std::shared_ptr<OpenFile> FolderView::file_of(const FuseRequest& request, uint64_t handle) {
  {
    const std::scoped_lock lock(mutex_);
    if (const auto found = files_.find(handle); found != files_.end()) return found->second;
  }
  const auto [status, path] = inode_of(request);
  const AsCaller caller(opener_of(handle));
  Fd source = open_for_reading(find(path), S_IFREG);
  // ESTALE makes an open look the name up again.
  require(reads::change_between(status, fresh_status(source.get())) == reads::Change::none,
          request.header().opcode == FUSE_OPEN ? ESTALE : EIO);
  const auto file = std::make_shared<OpenFile>(node_, std::move(source), open_seal(path), status);
  const std::scoped_lock lock(mutex_);
  return files_.emplace(handle, file).first->second;
}

// Closing it may wait for the source, so that follows the lock.
void FolderView::release(uint64_t handle) {
  decltype(files_)::node_type released;
  const std::scoped_lock lock(mutex_);
  released = files_.extract(handle);
}

}  // namespace pagelend::mount
