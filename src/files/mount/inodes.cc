#include "files/mount/inodes.h"

#include <fcntl.h>

#include <algorithm>
#include <cstring>

#include "files/mount/errors.h"
#include "os/descriptor_limit.h"
#include "seal/file_system.h"
#include "seal/same_file.h"

namespace pagelend::mount {
namespace {

// Only O_DIRECTORY makes the kernel mount what is to be mounted there.
Found find_once(int folder, const char* name) {
  constexpr int kFlags = O_PATH | O_NOFOLLOW | O_CLOEXEC;
  int found = openat(folder, name, kFlags | O_DIRECTORY);
  if (found < 0 && errno == ENOTDIR) found = openat(folder, name, kFlags);
  auto fd = std::make_shared<const Fd>(must(found, "open"));
  return {std::move(fd), fresh_status(found)};
}

// O_PATH believes the names that an NFS client has cached. A call by name that gets ESTALE makes
// it ask for them again.
Found find_at(int folder, const char* name) {
  for (int tries_left = 3;; --tries_left) {
    try {
      return find_once(folder, name);
    } catch (const std::system_error& error) {
      if (error.code().value() != ESTALE || tries_left == 0) throw;
    }
    struct statx unused{};
    statx(folder, name, AT_SYMLINK_NOFOLLOW | AT_STATX_FORCE_SYNC, STATX_BASIC_STATS, &unused);
  }
}

}  // namespace

Fd open_for_reading(int found) {
  return Fd(must(open(name_in_proc(found).c_str(), O_RDONLY | O_CLOEXEC), "open"));
}

Inodes::Head Inodes::Head::of(NodeId folder, const Found& found, uint32_t twin) {
  const struct stat& status = found.status;
  const uint64_t birth =
      S_ISDIR(status.st_mode) ? std::hash<std::string>()(handle_of(found.fd())) : 0;
  return {folder, status.st_dev, status.st_ino, birth, status.st_mode & S_IFMT, twin};
}

Inodes::Inodes(Ledger& ledger, Records& records, std::filesystem::path source)
    : ledger_(ledger),
      records_(records),
      source_(std::move(source)),
      most_held_(std::min<size_t>(raise_descriptor_limit() / 4, 1U << 16U)) {}

std::pair<Inodes::Head, std::string> Inodes::record_of(NodeId node) const {
  const std::string_view record = records_.at(static_cast<Records::Number>(node));
  Head head{};
  std::memcpy(&head, record.data(), sizeof head);
  return {head, std::string(record.substr(sizeof head))};
}

Records::Number Inodes::number_of(const Head& head, std::string_view name) {
  return records_.number_of(
      std::string(reinterpret_cast<const char*>(&head), sizeof head).append(name));
}

NodeId Inodes::node_of(NodeId folder, std::string_view name, const Found& found, uint32_t twin) {
  return number_of(Head::of(folder, found, twin), name);
}

bool Inodes::is_in_predecessor(NodeId inside, NodeId folder, std::string_view name,
                               NodeId node) const {
  while (inside != FUSE_ROOT_ID && inside != node) {
    const auto [head, own_name] = record_of(inside);
    if (head.folder == folder && own_name == name) return true;
    inside = head.folder;
  }
  return false;
}

std::string Inodes::path_of(NodeId node) const {
  std::string path;
  while (node != FUSE_ROOT_ID) {
    const auto [head, name] = record_of(node);
    path.insert(0, "/" + name);
    node = head.folder;
  }
  return path;
}

uint64_t Inodes::number_of(dev_t device, uint64_t inode) {
  // The others have the top bit, then their file system's place, and then the source's number.
  // Where that does not fit, they have place zero and a record's number.
  constexpr uint64_t kOther = uint64_t{1} << 63U;
  constexpr unsigned kInodeBits = 48;
  const std::scoped_lock lock(mutex_);
  const auto met = std::span(ledger_.devices).first(ledger_.used_devices);
  const auto place = static_cast<uint64_t>(std::ranges::find(met, device) - met.begin());
  if (place == met.size() && place < ledger_.devices.size()) {
    ledger_.devices.at(place) = device;
    ++ledger_.used_devices;
  }
  if (place == 0 && inode < kOther) return inode;
  if (place < ledger_.devices.size() && inode >> kInodeBits == 0)
    return kOther | place << kInodeBits | inode;
  return kOther | records_.number_of(fmt::format("{:x}:{:x}", device, inode));
}

std::shared_ptr<const Fd> Inodes::held(NodeId node) {
  const std::scoped_lock lock(mutex_);
  const auto known = known_.find(node);
  if (known == known_.end() || !known->second.found.name) return nullptr;
  held_.splice(held_.end(), held_, known->second.held);
  return known->second.found.name;
}

// NOLINTBEGIN(misc-no-recursion): a folder that is not held is found in the one above it.
std::shared_ptr<const Fd> Inodes::folder_of(NodeId node) {
  auto folder = node == FUSE_ROOT_ID ? nullptr : held(node);
  return folder ? folder : find(node).name;
}

// It goes by the whole path, any part of which may be stale, or have become a link. The kernel asks
// alike for a program that is in the top and for one that gives a whole path, so after a
// replacement no folder would be right for both. Holding it keeps the numbers that it is known by.
Found Inodes::find_top() {
  Found top = find_at(AT_FDCWD, source_.c_str());
  require(S_ISDIR(top.status.st_mode) &&
              std::filesystem::read_symlink(name_in_proc(top.fd())) == source_,
          ESTALE);
  const Records::Number now = number_of(Head::of(0, top, 0), "");
  Records::Number first = 0;
  require(ledger_.top.compare_exchange_strong(first, now) || first == now, ESTALE);
  remember(FUSE_ROOT_ID, top, 0);
  return top;
}

Found Inodes::find_in(NodeId folder, const std::string& name) {
  return find_at(folder_of(folder)->get(), name.c_str());
}

Found Inodes::find_by_name(NodeId node) {
  const auto [head, name] = record_of(node);
  Found found = find_in(head.folder, name);
  require((found.status.st_mode & S_IFMT) == head.type, ESTALE);
  return found;
}

Found Inodes::find(NodeId node) {
  if (node == FUSE_ROOT_ID) return find_top();
  if (Found found{held(node)}; found.name) {
    must(fstat(found.fd(), &found.status), "fstat");
    return found;
  }
  const Head head = record_of(node).first;
  Found found = find_by_name(node);
  require(Head::of(head.folder, found, head.twin) == head, ESTALE);
  remember(node, found, 0);
  return found;
}
// NOLINTEND(misc-no-recursion)

Found Inodes::find_seal_of(NodeId node) {
  const auto [head, name] = record_of(node);
  Found found = find_in(head.folder, seal_path(name));
  require(S_ISREG(found.status.st_mode), ENOENT);
  return found;
}

void Inodes::remember(NodeId node, const Found& found, uint64_t lookups) {
  std::shared_ptr<const Fd> closed;
  const std::scoped_lock lock(mutex_);
  Known& known = known_[node];
  known.lookups += lookups;
  known.found.status = found.status;
  if (S_ISDIR(found.status.st_mode) || known.found.name) closed = keep(node, found);
}

std::shared_ptr<const Fd> Inodes::keep(NodeId node, const Found& found) {
  Known& known = known_.at(node);
  if (auto earlier = std::exchange(known.found.name, found.name)) return earlier;
  known.held = held_.insert(held_.end(), node);
  if (held_.size() <= most_held_) return nullptr;
  Known& oldest = known_.at(held_.front());
  held_.pop_front();
  return std::move(oldest.found.name);
}

void Inodes::hold(NodeId file) {
  if (held(file)) return;
  const Found found = find(file);
  std::shared_ptr<const Fd> closed;
  const std::scoped_lock lock(mutex_);
  if (known_.contains(file)) closed = keep(file, found);
}

void Inodes::let_go(NodeId file) {
  std::shared_ptr<const Fd> closed;
  const std::scoped_lock lock(mutex_);
  const auto known = known_.find(file);
  if (known != known_.end()) closed = std::move(known->second.found.name);
  if (closed) held_.erase(known->second.held);
}

bool Inodes::forget(NodeId node, uint64_t lookups) {
  std::shared_ptr<const Fd> closed;
  const std::scoped_lock lock(mutex_);
  Known& known = known_[node];
  known.lookups -= std::min(lookups, known.lookups);
  if (known.lookups > 0) return false;
  closed = std::move(known.found.name);
  if (closed) held_.erase(known.held);
  known_.erase(node);
  return true;
}

std::optional<struct stat> Inodes::last_status(NodeId node) {
  const std::scoped_lock lock(mutex_);
  const auto known = known_.find(node);
  return known == known_.end() ? std::nullopt : std::optional(known->second.found.status);
}

}  // namespace pagelend::mount
