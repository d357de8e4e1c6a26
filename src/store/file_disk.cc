#include "store/file_disk.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/uio.h>

#include <algorithm>
#include <mutex>

#include "core/base/check.h"
#include "store/sector_cipher.h"
#include "wire/crypto.h"

namespace pagelend {
namespace {

using Kind = Transfer::Kind;

constexpr size_t kMaxThreads = 32;
// The kernel's cache answers at once, so more threads would only cost memory.
constexpr size_t kMaxSimulatedThreads = 4;

size_t threads_for(const DiskModel& model) {
  return model.simulated ? kMaxSimulatedThreads : kMaxThreads;
}

/// Other programs change the free space too.
constexpr Duration kSpaceKnownFor = 100ms;

constexpr size_t kGapBytes = size_t{64} << 10U;
struct alignas(kSectorBytes) Gap {
  std::array<std::byte, kGapBytes> bytes;
};

/// Where gaps are read to or written from. It stays untouched, and so costs nothing, until needed.
std::byte* gap_for(Kind kind) {
  static Gap zeros;
  thread_local const auto junk = std::make_unique_for_overwrite<Gap>();
  return (kind == Kind::read ? *junk : zeros).bytes.data();
}

std::error_code error_of(int64_t result) {
  return {result < 0 ? errno : 0, std::generic_category()};
}

std::vector<iovec> vectors_of(const Transfer& transfer) {
  std::vector<iovec> vectors;
  std::byte* gap = gap_for(transfer.kind);
  for (const Transfer::Piece& piece : transfer.pieces) {
    if (piece.data != nullptr) {
      vectors.push_back({piece.data, piece.bytes});
      continue;
    }
    for (size_t done = 0; done < piece.bytes; done += kGapBytes) {
      vectors.push_back({gap, std::min(kGapBytes, piece.bytes - done)});
    }
  }
  return vectors;
}

void advance(std::span<iovec>& vectors, size_t bytes) {
  while (!vectors.empty() && bytes >= vectors.front().iov_len) {
    bytes -= vectors.front().iov_len;
    vectors = vectors.subspan(1);
  }
  if (vectors.empty()) return;
  vectors.front().iov_base = static_cast<std::byte*>(vectors.front().iov_base) + bytes;
  vectors.front().iov_len -= bytes;
}

bool ends_by(int fd, off_t offset) {
  struct stat status{};
  return fstat(fd, &status) == 0 && status.st_size <= offset;
}

std::error_code move_bytes(int fd, const Transfer& transfer) {
  const bool reading = transfer.kind == Kind::read;
  std::vector<iovec> vectors = vectors_of(transfer);
  auto offset = static_cast<off_t>(transfer.offset);
  for (std::span<iovec> left = vectors; !left.empty();) {
    const int count = static_cast<int>(std::min<size_t>(left.size(), IOV_MAX));
    const ssize_t moved = (reading ? preadv : pwritev)(fd, left.data(), count, offset);
    if (moved < 0) return error_of(moved);
    offset += moved;
    advance(left, static_cast<size_t>(moved));
    // Direct I/O refuses to go on from an odd offset, so the end is found by asking for the size.
    if (reading && !left.empty() && ends_by(fd, offset)) {
      for (const iovec& rest : left) std::memset(rest.iov_base, 0, rest.iov_len);
      break;
    }
    if (moved == 0) return std::make_error_code(std::errc::io_error);
  }
  return {};
}

// Others read the pieces meanwhile, so they are encrypted into a buffer. It is mapped, since each
// worker's part of the heap would keep one for good.
std::error_code write_encrypted(int fd, const Transfer& transfer, const DiskKey& key) {
  // Nobody is charged for the buffers, so only one at a time is large.
  static std::mutex large;
  const std::unique_lock is_large(large, std::try_to_lock);
  const size_t room = std::min(transfer.bytes(), (is_large ? 32 : 8) * kSectorBytes);
  void* const mapped = mmap(nullptr, room, PROT_READ | PROT_WRITE,
                            MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0);
  if (mapped == MAP_FAILED) throw std::bad_alloc();  // An error would end the job.
  auto* const buffer = static_cast<std::byte*>(mapped);
  SectorCipher cipher(key, Kind::write);
  const uint64_t end = transfer.offset + transfer.bytes();
  uint64_t offset = transfer.offset;
  size_t used = 0;
  std::error_code error;
  for (const iovec& piece : vectors_of(transfer)) {
    const Bytes plain(static_cast<const std::byte*>(piece.iov_base), piece.iov_len);
    for (size_t at = 0; at < plain.size() && !error; at += kSectorBytes) {
      cipher.apply(offset + used, plain.subspan(at, kSectorBytes), buffer + used);
      used += kSectorBytes;
      if (used < room && offset + used < end) continue;
      error = move_bytes(fd, {Kind::write, offset, {{buffer, used}}});
      offset += std::exchange(used, 0);
    }
  }
  munmap(mapped, room);
  return error;
}

void decrypt(const Transfer& transfer, const DiskKey& key) {
  SectorCipher cipher(key, Kind::read);
  for (uint64_t offset = transfer.offset; const Transfer::Piece& piece : transfer.pieces) {
    if (piece.data != nullptr) cipher.apply(offset, {piece.data, piece.bytes}, piece.data);
    offset += piece.bytes;
  }
}

std::error_code discard(int fd, uint64_t offset, size_t bytes) {
  return error_of(fallocate(fd, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                            static_cast<off_t>(offset), static_cast<off_t>(bytes)));
}

// The next daemon opens `path`, so nothing is saved in a file that it no longer leads to.
std::error_code check_place(int fd, const std::filesystem::path& path) {
  struct stat ours{};
  struct stat there{};
  if (fstat(fd, &ours) != 0) return error_of(-1);
  const bool exists = lstat(path.c_str(), &there) == 0;
  if (!exists && errno != ENOENT) return error_of(-1);
  const bool same = exists && there.st_dev == ours.st_dev && there.st_ino == ours.st_ino;
  return {same ? 0 : ESTALE, std::generic_category()};
}

std::error_code perform(int fd, const Transfer& transfer, const std::optional<DiskKey>& key) {
  if (transfer.kind == Kind::sync) return error_of(fdatasync(fd));
  if (transfer.kind == Kind::discard) return discard(fd, transfer.offset, transfer.bytes());
  if (transfer.kind == Kind::allot) {
    return error_of(fallocate(fd, 0, static_cast<off_t>(transfer.offset),
                              static_cast<off_t>(transfer.bytes())));
  }
  if (key && transfer.kind == Kind::write) return write_encrypted(fd, transfer, *key);
  const std::error_code error = move_bytes(fd, transfer);
  if (key && !error) decrypt(transfer, *key);
  return error;
}

}  // namespace

class FileDisk::File : public DiskFile {
 public:
  File(EventLoop& loop, const std::shared_ptr<Workers>& workers, std::shared_ptr<const Fd> fd,
       bool drop_from_cache)
      : loop_(loop), workers_(workers), fd_(std::move(fd)), drop_from_cache_(drop_from_cache) {}

  void start(const Transfer& transfer, DiskDone done) override {
    if (tracks_unsynced_) done = track(transfer, std::move(done));
    if (short_reads_ == nullptr || !ShortReads::suits(transfer)) {
      return start_on_worker(transfer, std::move(done));
    }
    short_reads_->start(fd_->get(), transfer,
                        [this, &transfer, done = std::move(done)](bool whole) {
                          if (whole && key) decrypt(transfer, *key);
                          whole ? done({}) : start_on_worker(transfer, done);
                        });
  }

  int descriptor() const override { return fd_->get(); }

  void use(ShortReads& short_reads) { short_reads_ = &short_reads; }

  void keep(std::shared_ptr<FileDisk> other_disk) { other_disk_ = std::move(other_disk); }

  void count_space(DiskSpace::File& own) { own_ = &own; }
  uint64_t stored_bytes() const override { return own_ != nullptr ? own_->stored_bytes() : 0; }

  void expect_at(std::filesystem::path path) { path_ = std::move(path); }

  void track_unsynced() { tracks_unsynced_ = true; }

  void lose_unsynced(Random& random, bool all) {
    for (const Written& written : unsynced_) {
      const uint64_t lost_of_four = all ? 4 : random() % 5;
      for (size_t at = 0; at < written.bytes; at += kSectorBytes) {
        if (random() % 4 >= lost_of_four) continue;
        const std::error_code error = discard(fd_->get(), written.offset + at, kSectorBytes);
        if (error) throw std::system_error(error, "cannot simulate a power loss");
      }
    }
  }

 private:
  struct Written {
    uint64_t offset;
    size_t bytes;
    /// The first sync that is sure to cover it.
    uint64_t sync = UINT64_MAX;
  };

  void start_on_worker(const Transfer& transfer, DiskDone done) {
    workers_.lock()->run([this, &transfer, done = std::move(done)] {
      std::error_code error = perform(fd_->get(), transfer, key);
      if (!error && transfer.kind == Kind::sync && !path_.empty())
        error = check_place(fd_->get(), path_);
      if (own_ != nullptr && transfer.kind != Kind::read) own_->measure();
      if (drop_from_cache_) {
        posix_fadvise(fd_->get(), static_cast<off_t>(transfer.offset),
                      static_cast<off_t>(transfer.bytes()), POSIX_FADV_DONTNEED);
      }
      loop_.post([workers = workers_, done, error] {
        if (!workers.expired()) done(error);
      });
    });
  }

  DiskDone track(const Transfer& transfer, DiskDone done) {
    if (transfer.kind == Kind::write) {
      const auto written = unsynced_.insert(unsynced_.end(), {transfer.offset, transfer.bytes()});
      return [this, written, done = std::move(done)](std::error_code error) {
        written->sync = syncs_started_ + 1;
        done(error);
      };
    }
    if (transfer.kind != Kind::sync) return done;
    return [this, sync = ++syncs_started_, done = std::move(done)](std::error_code error) {
      if (!error) unsynced_.remove_if([sync](const Written& each) { return each.sync <= sync; });
      done(error);
    };
  }

  EventLoop& loop_;
  std::weak_ptr<Workers> workers_;
  std::shared_ptr<const Fd> fd_;
  std::shared_ptr<FileDisk> other_disk_;
  /// Only a durable file has one.
  std::filesystem::path path_;
  /// `fd_` keeps this alive.
  DiskSpace::File* own_ = nullptr;
  ShortReads* short_reads_ = nullptr;
  bool drop_from_cache_;
  bool tracks_unsynced_ = false;
  uint64_t syncs_started_ = 0;
  std::list<Written> unsynced_;
};

/// A temporary file that a worker creates for the first request.
class FileDisk::Temporary : public DiskFile {
 public:
  explicit Temporary(FileDisk& disk) : disk_(disk) { key = random_key(); }

  void start(const Transfer& transfer, DiskDone done) override {
    if (file_) return file_->start(transfer, std::move(done));
    waiting_.emplace_back(&transfer, std::move(done));
    if (waiting_.size() > 1) return;
    disk_.open_own([&disk = disk_] { return disk.open_temporary(); }, true,
                   [this](std::error_code error, std::shared_ptr<File> file) {
                     file_ = std::move(file);
                     if (file_) file_->key = key;
                     for (auto& [waiting, then] : std::exchange(waiting_, {})) {
                       error ? then(error) : file_->start(*waiting, std::move(then));
                     }
                   });
  }
  int descriptor() const override { return file_ ? file_->descriptor() : -1; }

 private:
  FileDisk& disk_;
  std::shared_ptr<File> file_;
  std::vector<std::pair<const Transfer*, DiskDone>> waiting_;
};

FileDisk::FileDisk(EventLoop& loop, std::filesystem::path folder, const DiskModel& model)
    : Disk(loop.timers(), model),
      loop_(loop),
      folder_(std::move(folder)),
      workers_(std::make_shared<Workers>(loop.timers(), threads_for(model))),
      users_workers_(
          std::make_shared<Workers>(loop.timers(), threads_for(model), kUsersFilesThread)) {
  if (std::filesystem::create_directories(folder_)) {
    std::filesystem::permissions(folder_, std::filesystem::perms::owner_all);
  }
  struct stat status{};
  must(stat(folder_.c_str(), &status), "cannot examine {}", folder_.string());
  device_ = status.st_dev;
  space_ = std::make_shared<DiskSpace>(
      Fd(must(open(folder_.c_str(), O_PATH | O_CLOEXEC), "cannot open {}", folder_.string())));
  // A file system that cannot hold a job's heap is found now, and not hours into the first job.
  // One that is merely full must not keep the node from serving its volumes and lending.
  try {
    open_temporary();
  } catch (const std::system_error& error) {
    if (error.code() == std::errc::invalid_argument || error.code() == std::errc::not_supported)
      throw;
  }
}

FileDisk::FileDisk(EventLoop& loop)
    : Disk(loop.timers(), {}),
      loop_(loop),
      users_workers_(std::make_shared<Workers>(loop.timers(), kMaxThreads, kUsersFilesThread)) {}

// A new device takes over the queue and threads of one that has no open file.
std::shared_ptr<FileDisk> FileDisk::other_disk_of(dev_t device) {
  if (device == device_) return nullptr;
  std::erase_if(in_use_, [](const auto& each) { return each.second.expired(); });
  if (!in_use_.contains(device) && in_use_.size() >= kMaxOtherDevices) device = 0;
  if (in_use_.contains(device)) return in_use_[device].lock();
  const auto is_unused = [this](const std::unique_ptr<FileDisk>& disk) {
    return std::ranges::none_of(
        in_use_, [&](const auto& each) { return each.second.lock().get() == disk.get(); });
  };
  auto unused = std::ranges::find_if(others_, is_unused);
  if (unused == others_.end()) unused = others_.emplace(unused, new FileDisk(loop_));
  std::shared_ptr<FileDisk> use(unused->get(), [](FileDisk* /*stays*/) {});
  in_use_[device] = use;
  return use;
}

FileDisk::~FileDisk() {
  if (workers_) workers_->stop();
  users_workers_->stop();
}

uint64_t FileDisk::free_bytes() const {
  if (loop_.timers().now() >= measure_after_) {
    measure_after_ = kNever;
    measure([this] { measure_after_ = loop_.timers().now() + kSpaceKnownFor; });
  }
  return space_->free_bytes();
}

void FileDisk::measure(std::function<void()> done) const {
  offload([this] { space_->measure(); }, [done = std::move(done)](std::error_code) { done(); });
}

// `done` may hold what only the loop's thread may destroy, so the worker keeps no copy of it.
void FileDisk::offload(std::function<void()> work, DiskDone done) const {
  workers_->run([&loop = loop_, workers = std::weak_ptr(workers_), work = std::move(work),
                 done = std::move(done)]() mutable {
    std::error_code error;
    try {
      std::exchange(work, nullptr)();
    } catch (const std::system_error& failure) {
      error = failure.code();
    }
    loop.post([workers, done = std::exchange(done, nullptr), error] {
      if (!workers.expired()) done(error);
    });
  });
}

int FileDisk::direct_flag() const { return model().simulated ? 0 : O_DIRECT; }

void FileDisk::open_own(std::function<Fd()> open, bool temporary, OwnOpened done) {
  const auto own = std::make_shared<std::optional<DiskSpace::File>>();
  offload([=, this, open = std::move(open)] { own->emplace(space_, open(), temporary); },
          [=, this, done = std::move(done)](std::error_code error) {
            done(error, error ? nullptr : use_own(own));
          });
}

// The last close of a large unlinked file takes as long as deleting it.
std::shared_ptr<FileDisk::File> FileDisk::use_own(
    const std::shared_ptr<std::optional<DiskSpace::File>>& own) {
  const auto close_later = [workers = std::weak_ptr(workers_), own](const Fd* /*fd*/) {
    if (const auto alive = workers.lock()) alive->run([own] { own->reset(); });
  };
  auto file = std::make_shared<File>(loop_, workers_,
                                     std::shared_ptr<const Fd>(&(*own)->fd(), close_later), false);
  file->use(short_reads_);
  file->count_space(**own);
  return file;
}

std::shared_ptr<DiskFile> FileDisk::inherit_temporary(int descriptor, const DiskKey& key) {
  Fd copy(must(fcntl(descriptor, F_DUPFD_CLOEXEC, 0), "the node has no descriptor left"));
  auto file = use_own(std::make_shared<std::optional<DiskSpace::File>>(std::in_place, space_,
                                                                       std::move(copy), true));
  file->key = key;
  return file;
}

Fd FileDisk::open_temporary() const {
  const int flags = O_TMPFILE | O_EXCL | O_RDWR | O_CLOEXEC | direct_flag();
  return Fd(must(open(folder_.c_str(), flags, S_IRUSR | S_IWUSR),
                 "the backing store {} needs O_TMPFILE and direct I/O, as on ext4 or XFS",
                 folder_.string()));
}

std::shared_ptr<DiskFile> FileDisk::create_temporary() {
  return std::make_shared<Temporary>(*this);
}

// Users keep files where root cannot open them again, and on file systems without direct I/O. A
// FUSE server may accept that at the open, and then fail some or all reads.
Fd FileDisk::reopen(int file) const {
  struct statfs system{};
  const bool is_fuse = fstatfs(file, &system) == 0 && system.f_type == FUSE_SUPER_MAGIC;
  Fd own(open(fmt::format("/proc/self/fd/{}", file).c_str(),
              O_RDONLY | O_CLOEXEC | O_NONBLOCK | (is_fuse ? 0 : direct_flag())));
  if (!own) own = Fd(must(fcntl(file, F_DUPFD_CLOEXEC, 0), "cannot keep it open"));
  // Only what is read is dropped from the kernel's cache, so its read-ahead would stay there.
  if (!model().simulated) posix_fadvise(own.get(), 0, 0, POSIX_FADV_RANDOM);
  return own;
}

std::shared_ptr<DiskFile> FileDisk::open_for_reading(std::shared_ptr<const Fd> file,
                                                     std::optional<dev_t> device) {
  const bool cached = (fcntl(file->get(), F_GETFL) & direct_flag()) != direct_flag();
  const std::shared_ptr<FileDisk> other = other_disk_of(device.value_or(device_));
  FileDisk& disk = other ? *other : *this;
  auto opened = std::make_shared<File>(loop_, device ? disk.users_workers_ : workers_,
                                       std::move(file), cached);
  opened->keep(other);
  opened->other_device = other ? device.value_or(0) : 0;
  // Even where it pays for a simulated disk, a server that hangs takes only threads of its own.
  opened->elsewhere = serves(device.value_or(device_)) ? this : &disk;
  opened->may_wait_for_job = device && opened->elsewhere == this;
  if (device == device_ && !cached) opened->use(short_reads_);
  return opened;
}

bool FileDisk::hold_users_reads(bool held) {
  bool any_runs = users_workers_->hold(held);
  for (const auto& other : others_) any_runs |= other->users_workers_->hold(held);
  return any_runs;
}

void FileDisk::open_durable(const std::filesystem::path& path, Opened done) {
  const auto bytes = std::make_shared<uint64_t>();
  const auto open_file = [path, bytes, flags = O_RDWR | O_NOFOLLOW | O_CLOEXEC | direct_flag()] {
    Fd file(must(open(path.c_str(), flags), "cannot open {}", path.string()));
    *bytes = static_cast<uint64_t>(must(lseek(file.get(), 0, SEEK_END), "lseek"));
    return file;
  };
  open_own(open_file, false,
           [=, this, done = std::move(done)](std::error_code error, std::shared_ptr<File> file) {
             if (file) file->expect_at(path);
             if (file && model().simulated) {
               file->track_unsynced();
               std::erase_if(durable_files_, [](const auto& each) { return each.expired(); });
               durable_files_.push_back(file);
             }
             done(error, std::move(file), *bytes);
           });
}

void FileDisk::lose_power(uint64_t seed) {
  PL_CHECK(model().simulated);
  workers_->stop();
  Random random(seed);
  for (const auto& each : durable_files_) {
    if (const auto file = each.lock()) file->lose_unsynced(random, seed == 0);
  }
}

}  // namespace pagelend
