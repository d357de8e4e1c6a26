#pragma once

// Hosted pages lie in private memory, since the kernel can take no other kind at once. Only a copy
// of the process can keep that. So a daemon that is told to stop forks a courier, which waits for
// the next daemon and sends it a Bequest. After a crash there is none, and mirrors stand in.

#include <filesystem>
#include <optional>

#include "core/replicas/bequest.h"
#include "os/event_loop.h"

namespace pagelend::holder {

/// Call it on the loop's thread, which must then stop. Throws std::system_error.
void start_courier(const std::filesystem::path& run_dir, Duration wait, const Bequest& bequest,
                   const HostedPages& pages);

/// Receives from the last daemon's courier, if there is one, between the loop's other work.
class Heir {
 public:
  /// Unless `is_wanted`, the courier only hears that it can leave.
  Heir(EventLoop& loop, const std::filesystem::path& run_dir, Bequest& bequest, bool is_wanted);
  Heir(const Heir&) = delete;
  Heir& operator=(const Heir&) = delete;
  ~Heir() { bequest_.ended = nullptr; }

 private:
  void receive();

  Bequest& bequest_;
  Fd socket_;
  std::optional<Watch> watch_;
  std::vector<std::byte> parcel_;
  Timer give_up_;
};

}  // namespace pagelend::holder
