#include "files/mount/folder_view.h"

#include <fcntl.h>
#include <linux/capability.h>

#include "files/mount/covered.h"
#include "files/mount/errors.h"
#include "files/mount/working_folder.h"

namespace pagelend::mount {
namespace {

/// The protocol of Linux 4.20. An older kernel only makes shorter requests.
constexpr uint32_t kMinorVersion = 28;
constexpr uint32_t kBlockBytes = 128 << 10;
/// The kernel holds back no read-ahead, so a file that hangs keeps no other waiting.
constexpr uint16_t kMaxBackground = UINT16_MAX;
/// Among the flags of an open that `exec` makes.
constexpr uint32_t kForExec = 0x20;
/// The kernel refuses a reply with one of its own errors, and leaves the caller waiting.
constexpr int kFirstKernelError = 512;
/// It is above every thread's id.
constexpr uint32_t kFirstOwnTwin = 1U << 22U;

bool is_part_of_a_read(FuseRequest request) {
  const uint32_t opcode = request.header().opcode;
  if (opcode != FUSE_GETATTR) return opcode == FUSE_READ || opcode == FUSE_READDIR;
  return (request.take<fuse_getattr_in>().getattr_flags & FUSE_GETATTR_FH) != 0;
}

/// `df`, or a listing of the folder above, is none.
bool is_a_use(const fuse_in_header& request) {
  return request.nodeid != FUSE_ROOT_ID || request.opcode == FUSE_LOOKUP ||
         request.opcode == FUSE_READDIR;
}

}  // namespace

fuse_attr FolderView::attributes_of(const struct stat& file) {
  const auto size = static_cast<uint64_t>(file.st_size);
  const auto mtime = static_cast<uint64_t>(file.st_mtim.tv_sec);
  return {.ino = inodes_.number_of(file.st_dev, file.st_ino),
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

FolderView::FolderView(const FuseConnection& kernel, Ledger& ledger, const Settings& settings,
                       UsingJobs& jobs)
    : kernel_(kernel),
      settings_(settings),
      jobs_(jobs),
      records_(ledger),
      openings_(ledger),
      inodes_(ledger, records_, settings.source),
      files_(kernel, ledger, openings_, records_, inodes_, settings),
      locks_(ledger, openings_) {
  for (const Ledger::Opening* opening : openings_.all())
    inherited_[opening->request] = opening->handle;
}

// After one ENOSYS the kernel would grant all requests of that kind unasked.
void FolderView::answer(const FuseRequest& request) try {
  if (is_a_use(request.header())) jobs_.add(static_cast<pid_t>(request.header().pid));
  FuseRequest rest = request;
  dispatch(rest);
} catch (const std::system_error& failure) {
  const fuse_in_header& header = request.header();
  int error = failure.code().value();
  if (error <= 0 || error >= kFirstKernelError || error == ENOSYS) error = EIO;
  if (error == EIO || is_part_of_a_read(request)) {
    end_job_of(static_cast<pid_t>(header.pid),
               fmt::format("{}{} could not be read through a mount: it has changed, or its disk "
                           "failed or returned other bytes ({})",
                           settings_.source.native(), inodes_.path_of(header.nodeid),
                           std::generic_category().message(error)));
  }
  kernel_.reply(header.unique, error);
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
    case FUSE_INTERRUPT: return locks_.interrupt(request.take<fuse_interrupt_in>().unique);
    // clang-format on
    case FUSE_FORGET:
      return forget(request.header().nodeid, request.take<fuse_forget_in>().nlookup);
    case FUSE_BATCH_FORGET:
      for (uint32_t left = request.take<fuse_batch_forget_in>().count; left > 0; --left) {
        const auto one = request.take<fuse_forget_one>();
        forget(one.nodeid, one.nlookup);
      }
      return;
    case FUSE_SETLK:
    case FUSE_SETLKW:
      locks_.set(request.header(), request.take<fuse_lk_in>());
      kernel_.reply(id, 0);
      return;
    case FUSE_INIT:
      // FUSE_AUTO_INVAL_DATA makes each `read` ask for the attributes, even of cached pages.
      kernel_.reply_with(
          id, fuse_init_out{.major = FUSE_KERNEL_VERSION,
                            .minor = kMinorVersion,
                            .max_readahead = UINT32_MAX,
                            .flags = FUSE_ASYNC_READ | FUSE_AUTO_INVAL_DATA | FUSE_PARALLEL_DIROPS |
                                     FUSE_MAX_PAGES | FUSE_FLOCK_LOCKS,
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

// The kernel has one cache of names for all users. It takes nearly any error for the name's end,
// and removes what anybody has mounted on or below it. Success would let the caller into that.
void FolderView::look_up(const FuseRequest& request) {
  const auto* text = reinterpret_cast<const char*>(request.rest().data());
  const std::string name(text, strnlen(text, request.header().len - sizeof(fuse_in_header)));
  const NodeId folder = request.header().nodeid;
  try {
    const Rights caller = rights_of(request.header());
    const Found found = as_caller(caller, [&] { return inodes_.find_in(folder, name); });
    require(is_shown(name, found.status.st_mode), ENOENT);
    const NodeId node = choose_inode(folder, name, found, caller, request.header().pid);
    // `getcwd` gives a replaced folder's old name, and its caller means the folder that it is in.
    const auto inside = working_folder_of(request.header().pid, settings_.device, name);
    require(!inside || !inodes_.is_in_predecessor(*inside, folder, name, node), ESTALE);
    const fuse_entry_out entry{.nodeid = node, .attr = attributes_of(found.status)};
    inodes_.remember(node, found, 1);
    if (S_ISREG(found.status.st_mode)) bound_.note_use(node, caller);
    if (!kernel_.reply_with(request.header().unique, entry)) forget(node, 1);
  } catch (const std::system_error& error) {
    if (error.code().value() == ENOENT) throw;
    require(!is_covered(inodes_.path_of(folder) + '/' + name), ENOMEM);
    throw;
  }
}

// A name keeps its inode unless programs have an earlier content open there. An open's last try
// gets one of its own, which nobody else can open first.
NodeId FolderView::choose_inode(NodeId folder, const std::string& name, const Found& found,
                                const Rights& caller, uint32_t thread) {
  const NodeId first = inodes_.node_of(folder, name, found, 0);
  if (!S_ISREG(found.status.st_mode)) return first;
  const auto suits = [&](uint32_t twin) {
    const NodeId node = inodes_.node_of(folder, name, found, twin);
    return files_.is_up_to_date(node, Version::of(found.status), caller);
  };
  uint32_t twin = 0;
  if (files_.is_trying_again(thread, first)) {
    twin = kFirstOwnTwin + thread;
    while (files_.is_open(inodes_.node_of(folder, name, found, twin))) twin += kFirstOwnTwin;
    return inodes_.node_of(folder, name, found, twin);
  }
  if (const std::scoped_lock lock(mutex_); twins_.contains(first)) twin = twins_[first];
  if (!suits(twin)) {
    for (twin = 0; !suits(twin);) ++twin;
    const std::scoped_lock lock(mutex_);
    twins_[first] = twin;
  }
  return inodes_.node_of(folder, name, found, twin);
}

void FolderView::forget(NodeId node, uint64_t lookups) {
  if (inodes_.forget(node, lookups)) files_.forget(node);
}

// A file may have lost its name since the look-up. An open one keeps its size, since `sendfile`
// would end at a smaller one without asking.
struct stat FolderView::status_of(NodeId node, const Rights& caller) {
  if (const auto content = files_.content_of(node)) {
    struct stat status = content->look(caller, Content::Look::cached).status;
    status.st_size = static_cast<off_t>(content->version().file.size);
    return status;
  }
  try {
    return as_caller(caller, [&] { return inodes_.find(node).status; });
  } catch (const std::system_error& error) {
    const std::optional<struct stat> last = inodes_.last_status(node);
    if (!last || !S_ISREG(last->st_mode) || !is_lost_name(error)) throw;
    return *last;
  }
}

void FolderView::describe(FuseRequest& request) {
  const auto asked = request.take<fuse_getattr_in>();
  struct stat status{};
  if ((asked.getattr_flags & FUSE_GETATTR_FH) != 0) {
    const auto file = files_.at(asked.fh);
    const Content::State state = file->content()->refresh(file->opener(), true);
    require(state.doubt != Content::Doubt::resized, EIO);
    status = state.status;
  } else {
    status = status_of(request.header().nodeid, rights_of(request.header()));
  }
  kernel_.reply_with(request.header().unique, fuse_attr_out{.attr = attributes_of(status)});
}

// Before Linux 5.8, `access` goes only by the real user, who could then signal this process.
void FolderView::check_access(FuseRequest& request) {
  const uint32_t wanted = request.take<fuse_access_in>().mask;
  require((wanted & W_OK) == 0, EROFS);
  if (wanted != F_OK) {
    const Rights rights = rights_of(request.header());
    const AsCaller caller(rights);
    const Found found = inodes_.find(request.header().nodeid);
    const mode_t mode = found.status.st_mode;
    if ((wanted & R_OK) != 0 && !S_ISLNK(mode)) open_for_reading(found.fd());
    if ((wanted & X_OK) != 0 && S_ISDIR(mode)) {
      const Fd inside(must(openat(found.fd(), ".", O_PATH | O_CLOEXEC), "open"));
    } else if ((wanted & X_OK) != 0 && S_ISREG(mode)) {
      require(may_execute(found.fd(), rights), EACCES);
    }
  }
  kernel_.reply(request.header().unique, 0);
}

void FolderView::read_link(const FuseRequest& request) {
  const AsCaller caller(rights_of(request.header()));
  std::array<char, PATH_MAX - 1> text{};
  const ssize_t bytes = must(
      readlinkat(inodes_.find_by_name(request.header().nodeid).fd(), "", text.data(), text.size()),
      "readlink");
  kernel_.reply(request.header().unique, 0,
                std::as_bytes(std::span(text).first(static_cast<size_t>(bytes))));
}

// It asks no server, so that `df` does not hang with the source.
void FolderView::describe_file_system(const FuseRequest& request) const {
  kernel_.reply_with(request.header().unique,
                     fuse_statfs_out{.st = {.bsize = kBlockBytes, .namelen = NAME_MAX}});
}

// The kernel accepts anybody's execute bit. It reads a program for a caller who may only run it.
Rights FolderView::rights_to_run(const FuseRequest& request) {
  Rights rights = rights_of(request.header());
  const AsCaller caller(rights);
  require(may_execute(inodes_.find(request.header().nodeid).fd(), rights), EACCES);
  rights.capabilities |= 1U << CAP_DAC_READ_SEARCH;
  return rights;
}

void FolderView::open(FuseRequest& request) {
  const fuse_in_header& header = request.header();
  const bool is_for_exec = (request.take<fuse_open_in>().flags & kForExec) != 0;
  const Rights rights =
      is_for_exec && header.opcode == FUSE_OPEN ? rights_to_run(request) : rights_of(header);
  if (header.opcode == FUSE_OPEN) bound_.note_use(header.nodeid, rights);
  Ledger::Opening& opening = openings_.reserve(header, records_.number_of(text_of(rights)));
  try {
    header.opcode == FUSE_OPEN ? files_.open(opening, header.pid) : open_folder(opening, rights);
  } catch (const std::system_error&) {
    openings_.free(opening);
    throw;
  }
  const fuse_open_out opened{opening.handle, opening.is_file ? FOPEN_KEEP_CACHE : 0U};
  if (!kernel_.reply_with(header.unique, opened)) return release(opened.fh);
  // An earlier server has died before it could give the kernel its own.
  if (const auto lost = inherited_.find(header.unique); lost != inherited_.end())
    release(lost->second);
}

void FolderView::open_folder(Ledger::Opening& opening, const Rights& rights) {
  const AsCaller caller(rights);
  const Found found = inodes_.find(opening.node);
  opening.version = Version::of(found.status);
  auto folder = std::make_shared<OpenFolder>(found, opening.version);
  openings_.publish(opening);
  const std::scoped_lock lock(mutex_);
  folders_.emplace(opening.handle, std::move(folder));
}

void FolderView::read(FuseRequest& request) {
  const auto range = request.take<fuse_read_in>();
  const auto file = files_.at(range.fh);
  const size_t skipped = range.offset % kPageBytes;
  const PageRun pages(range.offset / kPageBytes,
                      (skipped + range.size + kPageBytes - 1) / kPageBytes,
                      file->content()->version().file.size);
  file->read(pages);
  const Bytes bytes = pages.bytes().subspan(std::min(skipped, pages.bytes().size()));
  kernel_.reply(request.header().unique, 0,
                bytes.first(std::min<size_t>(range.size, bytes.size())));
}

void FolderView::list(FuseRequest& request) {
  const auto range = request.take<fuse_read_in>();
  const Ledger::Opening& opening = openings_.at(range.fh);
  const AsCaller opener(rights_from(records_.at(opening.rights)));
  std::shared_ptr<OpenFolder> folder;
  if (const std::scoped_lock lock(mutex_); folders_.contains(range.fh)) folder = folders_[range.fh];
  if (!folder) {
    folder = std::make_shared<OpenFolder>(inodes_.find(opening.node), opening.version);
    const std::scoped_lock lock(mutex_);
    if (opening.handle == range.fh) folders_.emplace(range.fh, folder);
  }
  const std::string entries = folder->list(range.offset, range.size, inodes_);
  kernel_.reply(request.header().unique, 0, std::as_bytes(std::span(entries)));
}

// Closing may wait for the source, so that follows the locks.
void FolderView::release(uint64_t handle) {
  Ledger::Opening& opening = openings_.at(handle);
  locks_.release(opening);
  const auto file = files_.release(opening);
  decltype(folders_)::node_type folder;
  const std::scoped_lock lock(mutex_);
  folder = folders_.extract(handle);
}

}  // namespace pagelend::mount
