#pragma once

#include "core/replicas/replicator.h"

namespace pagelend {

/// Passes hosted pages from a daemon that stops to the next one on its machine, in parcels. They
/// stay encrypted, and their owners check them as ever, so whatever goes wrong here costs only
/// time. The new daemon is another peer. It takes over the leases and the mirrors, and tells the
/// owners of each page as it arrives.
class Bequest {
 public:
  /// Owners leave lost pages alone for this long after each KeptPages.
  static constexpr Duration kAwaitedFor = 3s;
  static constexpr size_t kMaxParcelBytes = size_t{96} << 10U;

  Bequest(Context& context, Lender& lender, Replicator& replicator);

  /// For the daemon that stops. False if it has nothing to leave.
  bool announce();
  /// For a copy of that process, which is good for nothing else afterwards. It returns the pages'
  /// memory as it goes, and stops when `send` gives false.
  void pack(const std::function<bool(Bytes parcel)>& send) const;

  /// For the next daemon. Pages that are yet to come count as hosted.
  void take(Bytes parcel);
  /// No more parcels come. It is called by itself after the last one, after a bad one, and when
  /// own demand needs the memory of those to come.
  void end();
  /// The sender is to free what it still has.
  std::function<void()> ended;

 private:
  struct Parcel;

  void tell_owners(bool is_last);

  Context& context_;
  Lender& lender_;
  HostedPages& pages_;
  Replicator& replicator_;
  std::vector<Leases::Entry> leases_;
  PageLists<KeptPages> news_{context_, 0ms};
  Timer repeat_{context_.timers, [this] { tell_owners(false); }};
};

}  // namespace pagelend
