#pragma once

#include "core/base/lifetime.h"
#include "store/file_disk.h"
#include "swap/raw_store.h"

namespace pagelend::swap {

/// The swap server's disk. Its one temporary file is a chain of reservations on a block device. It
/// reserves more before they are needed, on a thread of its own, and gives none back.
class Area : public FileDisk {
 public:
  /// As in RawStore, which must outlive the area.
  struct Source {
    std::shared_ptr<const Fd> device;
    dev_t number = 0;
    std::function<Reservation(uint64_t bytes)> reserve;
  };

  /// It keeps an eighth of its size in hand, and at least this much.
  static constexpr uint64_t kMinSpareBytes = uint64_t{64} << 20U;

  /// Calls `starved` whenever `is_starved` becomes true. Throws std::system_error.
  Area(EventLoop& loop, const std::filesystem::path& folder, const DiskModel& model, Source source,
       std::function<void()> starved);

  std::shared_ptr<DiskFile> create_temporary() override;

  /// A write has long been waiting for the file system to give more space.
  bool is_starved() const { return starved_; }

 private:
  class Chain;

  void start(const Transfer& transfer, DiskDone done);
  void start_on_device(const Transfer& transfer, DiskDone done);
  uint64_t spare_bytes() const { return std::max(kMinSpareBytes, bytes_ / 8); }
  void add(const Reservation& reservation);
  void grow();
  void grown(const Reservation& reservation, std::error_code error);

  EventLoop& loop_;
  Source source_;
  std::shared_ptr<DiskFile> device_;
  /// By where they start in the area.
  std::map<uint64_t, Extent> extents_;
  uint64_t bytes_ = 0;
  std::vector<std::pair<const Transfer*, DiskDone>> waiting_;
  bool growing_ = false;
  bool starved_ = false;
  Timer starve_;
  Lifetime lifetime_;
  Workers grower_{loop_.timers(), 1};
};

}  // namespace pagelend::swap
