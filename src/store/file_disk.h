#pragma once

#include <filesystem>

#include "os/event_loop.h"
#include "os/workers.h"
#include "store/disk.h"
#include "store/disk_space.h"
#include "store/short_reads.h"

namespace pagelend {

/// The daemon's disk: real files, read and written on worker threads. A real disk bypasses the
/// kernel's page cache, which would hold a second copy outside the node's limit. Under a simulated
/// one that cache is left on, so that hundreds of nodes do not queue for the machine's one disk.
/// After construction, nothing that the loop's thread calls waits for the disk, which may be
/// frozen.
class FileDisk : public Disk {
 public:
  /// Creates `folder`, for the daemon's user alone. Throws std::system_error.
  FileDisk(EventLoop& loop, std::filesystem::path folder, const DiskModel& model);
  ~FileDisk() override;

  const std::filesystem::path& folder() const { return folder_; }

  std::shared_ptr<DiskFile> create_temporary() override;
  std::shared_ptr<DiskFile> inherit_temporary(int descriptor, const DiskKey& key) override;
  dev_t device() const { return device_; }
  /// Whether files on that device share this disk's queue and speed.
  bool serves(dev_t device) const { return model().simulated || device == device_; }
  /// What the file system of `folder()` had free when it was last measured. Each write and discard
  /// measures it, and so does this call, for the next one.
  uint64_t free_bytes() const;
  /// The space that temporary files take.
  uint64_t temporary_bytes() const { return space_->temporary_bytes(); }
  /// Measures the free space, and then calls `done`.
  void measure(std::function<void()> done) const;

  /// Runs `work`, which may wait for the disk and throw std::system_error, on a worker. Then it
  /// calls `done` on the loop's thread, unless the disk has been destroyed.
  void offload(std::function<void()> work, DiskDone done) const;
  /// Opens a file as `create_temporary` does, but waits for the disk. Throws std::system_error.
  Fd open_temporary() const;

  /// Opens somebody else's file again, for `open_for_reading`. It waits for the file's server, and
  /// any thread may call it. Throws std::system_error.
  Fd reopen(int file) const;
  /// Leaves the descriptor's flags and position alone. The pointer is dropped on the loop's thread.
  /// On a real disk, each other `device` has its own queue and threads, so that a file server that
  /// hangs holds up its readers alone. No file with a `device` takes the threads of the store's
  /// own.
  std::shared_ptr<DiskFile> open_for_reading(std::shared_ptr<const Fd> file,
                                             std::optional<dev_t> device = {});

  /// As Workers::hold, for the reads of files with a `device`.
  bool hold_users_reads(bool held);

  /// Opens an existing file in `folder()` for reads, writes and syncs, and gives it with its
  /// length. A sync fails with ESTALE if `path` then leads to another file, or to none.
  using Opened = std::function<void(std::error_code, std::shared_ptr<DiskFile>, uint64_t bytes)>;
  void open_durable(const std::filesystem::path& path, Opened done);

  /// For a simulated disk: stops for good, and wipes out sectors of durable files that were written
  /// and not synced: all of them if `seed` is 0, else a random part. The process must end next.
  void lose_power(uint64_t seed);

 private:
  class File;
  class Temporary;
  using OwnOpened = std::function<void(std::error_code, std::shared_ptr<File>)>;

  /// While so many have open files, further devices share one queue.
  static constexpr size_t kMaxOtherDevices = 32;

  explicit FileDisk(EventLoop& loop);
  /// Null for this one. Each of its open files keeps the pointer.
  std::shared_ptr<FileDisk> other_disk_of(dev_t device);

  void open_own(std::function<Fd()> open, bool temporary, OwnOpened done);
  std::shared_ptr<File> use_own(const std::shared_ptr<std::optional<DiskSpace::File>>& own);
  int direct_flag() const;

  EventLoop& loop_;
  std::filesystem::path folder_;
  dev_t device_ = 0;
  std::shared_ptr<DiskSpace> space_;
  /// This is kNever while `free_bytes` has a measurement under way.
  mutable Time measure_after_{};
  std::vector<std::unique_ptr<FileDisk>> others_;
  std::map<dev_t, std::weak_ptr<FileDisk>> in_use_;
  std::vector<std::weak_ptr<File>> durable_files_;
  /// Expires with the disk. Files and posted results may outlive it.
  std::shared_ptr<Workers> workers_;
  std::shared_ptr<Workers> users_workers_;
  ShortReads short_reads_{loop_};
};

}  // namespace pagelend
