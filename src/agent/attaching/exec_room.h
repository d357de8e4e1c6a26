#pragma once

#include <sys/mman.h>
#include <sys/prctl.h>

#include "agent/base/system.h"

namespace pagelend::agent {

/// Memory that lasts through an exec. In a child of vfork it is the parent's, and stays mapped. So
/// the kernel is made to tell when the child has left, and the next such exec unmaps it.
class ExecRoom {
 public:
  explicit ExecRoom(size_t bytes) : bytes_(bytes) {
    if (bytes == 0) return;
    address_ = sys(SYS_mmap, 0, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    void* cleared = nullptr;
    if (failed(address_) || failed(sys(SYS_prctl, PR_GET_TID_ADDRESS, &cleared)) ||
        cleared != nullptr)
      return;
    for (Place& place : places) {
      if (place.is_used.exchange(1) != 0) continue;
      if (!place.left.empty()) sys(SYS_munmap, place.left.start, place.left.bytes());
      place.left = pages_at(address_, bytes);
      sys(SYS_set_tid_address, &place.is_used);
      place_ = &place;
      return;
    }
  }
  ExecRoom(const ExecRoom&) = delete;
  ExecRoom& operator=(const ExecRoom&) = delete;
  ~ExecRoom() {
    if (place_ != nullptr) {
      place_->left = {};
      sys(SYS_set_tid_address, nullptr);
      place_->is_used = 0;
    }
    if (!failed(address_)) sys(SYS_munmap, address_, bytes_);
  }

  /// A negative errno for a failure.
  long address() const { return address_; }

 private:
  struct Place {
    std::atomic<uint32_t> is_used;
    Range left;
  };
  static inline constinit std::array<Place, 256> places{};

  size_t bytes_;
  long address_ = -EINVAL;
  Place* place_ = nullptr;
};

}  // namespace pagelend::agent
