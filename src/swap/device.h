#pragma once

#include "swap/server.h"

namespace pagelend::swap {

/// The machine's swap areas, by name.
std::vector<std::string> areas_in_use();

/// The swap device: a loop device on a file that the swap server, a child process, serves.
class Device {
 public:
  static constexpr uint64_t kMinBytes = uint64_t{16} << 20U;
  /// Blocks, and the halves of the scratch file's pages, have numbers of 32 bits.
  static constexpr uint64_t kMaxBytes = uint64_t{2} << 40U;

  /// Call it before any thread starts. Throws std::system_error.
  Device(uint64_t bytes, const NodeFacts& node);
  Device(const Device&) = delete;
  Device& operator=(const Device&) = delete;

  const std::string& name() const { return name_; }
  uint64_t bytes() const { return bytes_; }
  const ServerCounters& counters() const { return *counters_; }
  /// Why the device takes no more pages, or empty.
  std::string failure() const;
  /// The same, as the reason for a job's end.
  std::string failure_for_jobs() const;

  /// No running job can see the first `lost` damaged reads fail.
  void settle_losses(uint64_t lost) { counters_->lost_and_settled = lost; }
  /// No job is left, and none can come. Until then, reads wait if the server has died.
  void let_reads_fail();

  bool is_on() const;
  /// Both throw std::system_error. A device that stays on keeps its server, even if we exit.
  void turn_on();
  void turn_off();

 private:
  void start_server(Fd fuse_connection, const NodeFacts& node);
  void attach_loop(const Fd& file);
  void hold_connection();
  void write_header() const;
  void await_server() const;

  uint64_t bytes_;
  ServerCounters* counters_ = nullptr;
  pid_t server_ = 0;
  /// The server's number for its connection.
  int servers_connection_ = -1;
  /// Our copy of that is kept until this closes.
  Fd holds_connection_;
  std::string name_;
  Fd loop_;
};

}  // namespace pagelend::swap
