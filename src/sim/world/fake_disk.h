#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>

#include "core/base/context.h"
#include "core/owner/backing.h"

namespace pagelend::sim {

/// The defaults are the `hdd` of the test conditions.
struct FakeDiskModel {
  Duration latency = 8ms;
  size_t at_once = 4;
  double bytes_a_second = 200e6;
  /// The probability that a request fails.
  double failure = 0;

  static FakeDiskModel nvme() { return {.latency = 100us, .at_once = 64, .bytes_a_second = 2e9}; }
};

struct FakeDiskCounters {
  uint64_t reads = 0;
  uint64_t pages_read = 0;
  uint64_t writes = 0;
  uint64_t pages_written = 0;
  uint64_t failures = 0;
};

/// The timing of one node's disk, which serves urgent requests first. Pending requests hold frames,
/// so declare it after the node's Memory; they are never answered if it is destroyed.
class FakeDisk {
 public:
  using Done = std::function<void(bool succeeded)>;

  explicit FakeDisk(Context& context, FakeDiskModel model = {});

  /// A request that spans this many pages of full size.
  void read(size_t pages, std::shared_ptr<const Precedence> precedence, Done done);
  void write(size_t pages, Done done);

  size_t pending() const { return waiting_.size() + in_service_.size(); }
  const FakeDiskCounters& counters() const { return counters_; }

  FakeDiskModel model;

 private:
  struct Request {
    size_t pages;
    std::shared_ptr<const Precedence> precedence;
    Done done;
  };

  void start_requests();
  void finish_request();

  Context& context_;
  std::deque<Request> waiting_;
  std::multimap<Time, Done> in_service_;
  Time transfer_ends_{};
  FakeDiskCounters counters_;
  Timer finish_;
};

}  // namespace pagelend::sim
