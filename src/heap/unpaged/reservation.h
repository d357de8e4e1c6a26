#pragma once

#include "heap/limits/quota.h"

namespace pagelend::pager {

/// Pages that are charged to a job ahead of need, for memory that it leaves with the kernel. They
/// are taken only where that evicts nothing, and are never offered as idle.
class Reservation {
 public:
  struct Hooks {
    /// The job has to give memory up. The client pages what this stands for, and shrinks or
    /// destroys it as that goes on, or else holds it firmly. It is called once, from the loop.
    std::function<void()> revoke;
    /// How many pages of anonymous memory it really stands for at present. Unset for a file.
    std::function<size_t()> anonymous_pages;
  };

  Reservation(Timers& timers, Quota& quota, Hooks hooks);
  Reservation(const Reservation&) = delete;
  Reservation& operator=(const Reservation&) = delete;
  ~Reservation();

  size_t pages() const { return pages_; }
  bool is_firm() const { return is_firm_; }
  bool is_growing() const { return static_cast<bool>(grown_); }

  /// False if there is no room, or it has been revoked. It drops hosted pages all at once.
  bool try_grow(size_t pages);
  /// The same in slices. It calls `grown` unless it is destroyed, perhaps before returning, and may
  /// keep a part when it fails. It is not growing already.
  void grow(size_t pages, std::function<void(bool)> grown);
  /// By at most what it has. If nothing is left, a growth that is under way fails.
  void shrink(size_t pages);
  void take_from(Reservation& other, size_t pages);
  /// For memory that can never be paged: brings it as near to `pages` as Quota::room_for_firm
  /// allows, whatever that evicts. From now on nothing else may change it, and it is never revoked.
  void hold_firmly(size_t pages);

 private:
  friend class Quota;
  void revoke();
  void grow_a_slice();

  Quota& quota_;
  Hooks hooks_;
  size_t pages_ = 0;
  bool revoked_ = false;
  bool is_firm_ = false;
  size_t to_grow_ = 0;
  bool given_up_ = false;
  std::function<void(bool)> grown_;
  Timer grow_;
  Timer revoke_;
};

}  // namespace pagelend::pager
