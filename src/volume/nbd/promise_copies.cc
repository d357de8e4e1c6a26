#include "volume/nbd/promise_copies.h"

#include "config/node_lock.h"
#include "core/base/codec.h"
#include "os/text_file.h"
#include "volume/format.h"

namespace pagelend::nbd {
namespace {

uint64_t hash_of(std::string_view text) { return checksum(std::as_bytes(std::span(text))); }

}  // namespace

// Nobody writes to a lock, so its time is that of the folder's first claim.
PromiseCopies::PromiseCopies(FileDisk& disk, const std::filesystem::path& run_dir,
                             const Address& self)
    : disk_(disk),
      self_(self),
      boot_(hash_of(read_text_file("/proc/sys/kernel/random/boot_id"))),
      run_dir_(
          static_cast<uint64_t>(last_write_time(run_dir / kLockFile).time_since_epoch().count())) {}

std::pair<volume::CommitId, Extent> PromiseCopies::orphan(const std::string& name,
                                                          Bytes slot) const {
  uint64_t sum = 0;
  Copy copy;
  if (!decode(slot, sum) || sum != checksum(slot) || !decode(slot, copy)) return {};
  const bool has_moved = copy.origin != volume::Origin::of(name, self_);
  if (!has_moved && (copy.boot != boot_ || copy.run_dir == run_dir_)) return {};
  return {copy.id, copy.extent};
}

void PromiseCopies::loaded(const std::string& name, const std::shared_ptr<DiskFile>& file) {
  std::erase_if(files_, [](const auto& each) { return each.second->file.expired(); });
  files_[name] =
      std::make_shared<File>(File{file, {{}, volume::Origin::of(name, self_), boot_, run_dir_}});
}

void PromiseCopies::note(const std::string& name, volume::CommitId id, const Extent& extent) {
  const auto found = files_.find(name);
  if (found == files_.end()) return;
  Copy copy = found->second->wanted;
  copy.id = id;
  copy.extent = extent;
  if (copy.rank() > found->second->wanted.rank()) found->second->wanted = copy;
}

void PromiseCopies::take_back(const std::string& name, volume::CommitId saved) {
  if (const auto found = files_.find(name); found != files_.end()) found->second->wanted.id = saved;
}

void PromiseCopies::when_written(const std::string& name, DiskDone done) {
  const auto found = files_.find(name);
  if (found == files_.end() || found->second->written.rank() == found->second->wanted.rank())
    return done({});
  found->second->waiters.push_back(std::move(done));
  if (found->second->waiters.size() == 1) write(found->second);
}

void PromiseCopies::write(const std::shared_ptr<File>& to) {
  const std::shared_ptr<DiskFile> file = to->file.lock();
  const auto work = [copy = to->wanted, fd = file ? file->descriptor() : -1] {
    std::vector<std::byte> body;
    encode(copy, body);
    alignas(kPageBytes) std::array<std::byte, kPageBytes> page{};
    const MutableBytes content = std::span(page).subspan(sizeof(uint64_t));
    std::ranges::copy(body, content.begin());
    const uint64_t sum = checksum(content);
    std::memcpy(page.data(), &sum, sizeof sum);
    if (must(pwrite(fd, page.data(), page.size(), volume::kPromiseSlot * kPageBytes), "write") !=
        std::ssize(page))
      throw std::system_error(make_error_code(std::errc::no_space_on_device));
  };
  // It keeps the file open.
  disk_.offload(work, lifetime_.guard([this, to, file, copy = to->wanted](std::error_code error) {
    if (!error) to->written = copy;
    if (!error && to->wanted.rank() != copy.rank()) return write(to);
    for (const DiskDone& done : std::exchange(to->waiters, {})) done(error);
  }));
}

}  // namespace pagelend::nbd
