#include "files/mount/open_files.h"

#include <fcntl.h>

#include <thread>

#include "files/mount/errors.h"

namespace pagelend::mount {
namespace {

using Doubt = Content::Doubt;
using Look = Content::Look;

constexpr Duration kWatchInterval = 100ms;
/// `close` does not wait until the mount has heard of it.
constexpr Duration kLongestRelease = 1s;

// A file server's client, or FUSE, may keep old pages under a new status.
Fd open_past_cache(int found) {
  Fd file = open_for_reading(found);
  if (!read_past_cache(file.get()) && FileSystem(file.get()).is_unknown())
    fcntl(file.get(), F_SETFL, O_DIRECT);
  return file;
}

// A server may have given a removed file's number to the next, which only it can tell.
bool is_up_to_date(Content& content, const Version& found, const Rights& caller) {
  Content::State state = content.look(caller, Look::cached);
  if (Version::of(state.status) != found) state = content.look(caller, Look::fresh);
  return state.doubt == Doubt::none && !state.is_removed &&
         found.is_of_same_file(content.version());
}

}  // namespace

OpenFiles::OpenFiles(const FuseConnection& kernel, Ledger& ledger, Openings& openings,
                     Records& records, Inodes& inodes, const Settings& settings)
    : kernel_(kernel),
      openings_(openings),
      records_(records),
      inodes_(inodes),
      node_(settings.run_dir),
      sealer_(settings.sealer),
      checksums_(ledger),
      inherited_(checksums_.take_over(openings)) {
  for (const Ledger::Opening* opening : openings_.all()) {
    if (opening->is_file) inode_of(opening->node)->handles.insert(opening->handle);
  }
  std::thread(&OpenFiles::watch, this).detach();
}

std::shared_ptr<OpenFiles::Inode> OpenFiles::inode_of(NodeId node) {
  const std::scoped_lock lock(mutex_);
  std::shared_ptr<Inode>& inode = cached_[node];
  if (!inode) inode = std::make_shared<Inode>();
  return inode;
}

std::shared_ptr<Content> OpenFiles::content_of(NodeId node) {
  std::unique_lock lock(mutex_);
  const auto inode = cached_.find(node);
  if (inode == cached_.end() || inode->second->handles.empty()) return nullptr;
  if (inode->second->content) return inode->second->content;
  const uint64_t handle = *inode->second->handles.begin();
  lock.unlock();
  try {
    return at(handle)->content();
  } catch (const std::system_error&) {
    return nullptr;
  }
}

bool OpenFiles::is_open(NodeId node) {
  const std::scoped_lock lock(mutex_);
  const auto inode = cached_.find(node);
  return inode != cached_.end() && !inode->second->handles.empty();
}

bool OpenFiles::is_up_to_date(NodeId node, const Version& found, const Rights& caller) {
  const auto content = content_of(node);
  return content ? mount::is_up_to_date(*content, found, caller) : !is_open(node);
}

void OpenFiles::forget(NodeId node) {
  const std::scoped_lock lock(mutex_);
  const auto inode = cached_.find(node);
  if (inode == cached_.end()) return;
  // The last release may be on another thread.
  inode->second->is_forgotten = true;
  if (inode->second->handles.empty() && inode->second.use_count() == 1) cached_.erase(inode);
}

void OpenFiles::ask_for_new_look_up(NodeId node, uint32_t thread, std::optional<NodeId> last_try) {
  if (last_try) return;
  const std::scoped_lock lock(mutex_);
  last_tries_.emplace(thread, node);
  require(false, ESTALE);
}

bool OpenFiles::is_trying_again(uint32_t thread, NodeId node) {
  const std::scoped_lock lock(mutex_);
  const auto tried = last_tries_.find(thread);
  return tried != last_tries_.end() && inodes_.path_of(tried->second) == inodes_.path_of(node);
}

// The kernel tries an open twice. If it comes with the same inode again, it has no name to look up,
// as for a file that is bound into a container. Otherwise the name has been taken once more.
Fd OpenFiles::open_source(NodeId node, const Rights& caller, uint32_t thread,
                          std::optional<NodeId> last_try) {
  try {
    const AsCaller acting(caller);
    return open_past_cache(inodes_.find(node).fd());
  } catch (const std::system_error& error) {
    if (!is_lost_name(error)) throw;
  }
  ask_for_new_look_up(node, thread, last_try);
  const auto content = content_of(node);
  require(content || last_try != node, ESTALE);
  const AsCaller acting(caller);
  return open_past_cache(last_try == node ? content->file() : inodes_.find_by_name(node).fd());
}

// On a server only the caller may be able to read it, and on a local disk only root.
Fd OpenFiles::open_seal(NodeId node, const Rights& caller) {
  for (const bool is_as_caller : {true, false}) {
    try {
      std::optional<AsCaller> acting;
      if (is_as_caller) acting.emplace(caller);
      return open_for_reading(inodes_.find_seal_of(node).fd());
    } catch (const std::system_error& error) {
      if (error.code().value() != EACCES) break;
    }
  }
  return {};
}

// A wrong seal makes reads fail. The file's owner could do that anyhow, so theirs counts for all.
std::pair<std::shared_ptr<const Seal>, bool> OpenFiles::find_seal(NodeId node,
                                                                  const Content& content,
                                                                  const Rights& caller) try {
  Fd shown = open_seal(node, caller);
  if (!shown) return {};
  const AsCaller acting(caller);
  const uid_t maker = fresh_status(shown.get()).st_uid;
  const bool is_for_all =
      maker == 0 || maker == sealer_ || maker == fresh_status(content.file()).st_uid;
  if (!is_for_all && maker != caller.user) return {};
  auto seal =
      std::make_shared<Seal>(content.file(), Seal::Trust{.sealer = maker}, std::move(shown));
  seal->fall_back_on(content.file());
  return {std::move(seal), is_for_all};
} catch (const std::runtime_error&) {
  return {};
}

// While programs have an earlier content open, the cache is theirs. An opener who can get no other
// inode is refused. Even with direct I/O, `sendfile` and mappings would give it their pages.
void OpenFiles::open(Ledger::Opening& opening, uint32_t thread) {
  const NodeId node = opening.node;
  std::optional<NodeId> last_try;
  {
    const bool is_second = is_trying_again(thread, node);
    const std::scoped_lock lock(mutex_);
    if (const auto tried = last_tries_.extract(thread); tried && is_second)
      last_try = tried.mapped();
  }
  const Rights caller = rights_from(records_.at(opening.rights));
  Fd source = open_source(node, caller, thread, last_try);
  const Version found = as_caller(caller, [&] { return present_version(source.get()); });
  const auto inode = inode_of(node);
  const std::scoped_lock choosing(inode->choosing);
  auto content = content_of(node);
  const auto is_free = [&] { return !is_open(node); };
  if (!(content ? mount::is_up_to_date(*content, found, caller) : is_free())) {
    ask_for_new_look_up(node, thread, last_try);
    for (const Time end = Time::clock::now() + kLongestRelease; !is_free();) {
      require(Time::clock::now() < end, ESTALE);
      std::this_thread::sleep_for(1ms);
    }
    content = nullptr;
  }
  if (!content) {
    content = std::make_shared<Content>(kernel_, checksums_, node, source.get(), caller,
                                        take_legacy(*inode));
    content->tell_size();
  }
  opening.is_file = true;
  auto [seal, is_for_all] = find_seal(node, *content, caller);
  seal = content->join(caller, std::move(seal), is_for_all);
  opening.version = content->latest_version();
  opening.given = content->given().id();
  if (seal) opening.seal = seal->sealed_fingerprint();
  auto file =
      std::make_shared<OpenFile>(node_, std::move(source), caller, content, std::move(seal));
  const std::scoped_lock lock(mutex_);
  openings_.publish(opening);
  files_.emplace(opening.handle, std::move(file));
  inode->handles.insert(opening.handle);
  inode->content = content;
}

Content::Legacy OpenFiles::take_legacy(Inode& inode) {
  const std::scoped_lock lock(mutex_);
  inode.is_forgotten = false;
  return std::exchange(inode.legacy, {});
}

void OpenFiles::drop_legacies() {
  std::vector<Content::Legacy> dropped;
  const std::scoped_lock lock(mutex_);
  for (const auto& [node, inode] : cached_) {
    if (inode->legacy.given) dropped.push_back(std::exchange(inode->legacy, {}));
  }
}

std::shared_ptr<OpenFile> OpenFiles::at(uint64_t handle) {
  {
    const std::scoped_lock lock(mutex_);
    if (const auto found = files_.find(handle); found != files_.end()) return found->second;
  }
  return open_anew(handle);
}

std::shared_ptr<OpenFile> OpenFiles::open_anew(uint64_t handle) try {
  const Ledger::Opening& opening = openings_.at(handle);
  const NodeId node = opening.node;
  const Rights opener = rights_from(records_.at(opening.rights));
  Fd source = as_caller(opener, [&] { return open_past_cache(inodes_.find(node).fd()); });
  const auto inode = inode_of(node);
  std::shared_ptr<Content> content;
  if (const std::scoped_lock lock(mutex_); opening.handle == handle) content = inode->content;
  if (!content) {
    const auto own = std::make_shared<Content>(kernel_, checksums_, node, source.get(), opener,
                                               Content::Legacy{});
    const std::scoped_lock lock(mutex_);
    require(opening.handle == handle, EBADF);
    own->inherit(opening.version, inherited_.at(handle));
    if (!inode->content) inode->content = own;
    content = inode->content;
  }
  std::shared_ptr<Seal> seal;
  if (opening.seal) {
    Fd shown = open_seal(node, opener);
    const AsCaller acting(opener);
    seal = std::make_shared<Seal>(content->file(), Seal::Trust{.fingerprint = opening.seal},
                                  std::move(shown));
    seal->fall_back_on(content->file());
  }
  const auto file = std::make_shared<OpenFile>(node_, std::move(source), opener, content, seal);
  const std::scoped_lock lock(mutex_);
  require(opening.handle == handle, EBADF);
  return files_.emplace(handle, file).first->second;
} catch (const std::runtime_error&) {
  throw std::system_error(EIO, std::generic_category());
}

std::shared_ptr<OpenFile> OpenFiles::release(Ledger::Opening& opening) {
  std::shared_ptr<Content> closed;
  const std::scoped_lock lock(mutex_);
  const auto file = files_.extract(opening.handle);
  inherited_.erase(opening.handle);
  if (opening.is_file) {
    const std::shared_ptr<Inode>& inode = cached_.at(opening.node);
    inode->handles.erase(opening.handle);
    if (inode->handles.empty()) {
      closed = std::move(inode->content);
      if (closed) inode->legacy = closed->legacy();
      if (inode->is_forgotten && inode.use_count() == 1) cached_.erase(opening.node);
    }
  }
  openings_.free(opening);
  return file ? std::move(file.mapped()) : nullptr;
}

// Mappings and `sendfile` take cached pages without asking. Each file system has a thread for these
// looks, since one may hang.
void OpenFiles::watch() {
  const auto look_at = [this](const std::vector<uint64_t>& handles) {
    std::set<std::shared_ptr<Content>> seen;
    for (const uint64_t handle : handles) {
      try {
        const auto file = at(handle);
        if (seen.insert(file->content()).second) file->content()->refresh(file->opener(), false);
        const Version latest = file->content()->latest_version();
        const std::scoped_lock lock(mutex_);
        openings_.at(handle).version = latest;
      } catch (const std::system_error&) {
        continue;  // Its next read gets the error.
      }
    }
  };
  std::map<dev_t, std::future<void>> looks;
  for (;; std::this_thread::sleep_for(kWatchInterval)) {
    if (checksums_.is_half_full()) drop_legacies();
    std::erase_if(looks, [](const auto& look) {
      return look.second.wait_for(0s) != std::future_status::timeout;
    });
    std::map<dev_t, std::vector<uint64_t>> due;
    for (const std::scoped_lock lock(mutex_); const Ledger::Opening* opening : openings_.all()) {
      if (opening->is_file) due[opening->version.device].push_back(opening->handle);
    }
    for (const auto& [device, handles] : due) {
      if (!looks.contains(device)) looks.emplace(device, std::async(look_at, handles));
    }
  }
}

}  // namespace pagelend::mount
