#pragma once

#include <atomic>
#include <memory>
#include <mutex>

#include "os/fd.h"

namespace pagelend {

/// The last measured space of the backing store's file system. Measuring can wait for the disk, so
/// workers do it, and the loop only reads the results.
class DiskSpace {
 public:
  /// A file of the backing store, whose space is counted until it is closed.
  class File {
   public:
    File(std::shared_ptr<DiskSpace> space, Fd fd, bool temporary);
    File(const File&) = delete;
    File& operator=(const File&) = delete;
    ~File();

    const Fd& fd() const { return fd_; }
    uint64_t stored_bytes() const { return stored_bytes_; }
    /// Measures the file and its file system.
    void measure();

   private:
    void count(uint64_t stored_bytes);

    std::shared_ptr<DiskSpace> space_;
    Fd fd_;
    bool temporary_;
    std::atomic<uint64_t> stored_bytes_ = 0;
  };

  explicit DiskSpace(Fd folder) : folder_(std::move(folder)) { measure(); }

  void measure();
  uint64_t free_bytes() const { return free_bytes_; }
  uint64_t temporary_bytes() const { return temporary_bytes_; }

 private:
  Fd folder_;
  /// This keeps an earlier measurement from being stored after a later one.
  std::mutex measuring_;
  std::atomic<uint64_t> free_bytes_ = 0;
  std::atomic<uint64_t> temporary_bytes_ = 0;
};

}  // namespace pagelend
