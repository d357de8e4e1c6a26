#pragma once

#include <atomic>

#include "admin/protocol.h"
#include "config/config.h"
#include "core/epochs/epochs.h"
#include "os/workers.h"
#include "status/survey.h"

namespace pagelend {

/// Obeys orders to drain, and leaves a file by which the next daemon knows of a lasting one.
class Drain {
 public:
  Drain(Timers& timers, Epochs& epochs, const Config& config);

  void obey(const DrainOrder& order);
  /// Ends any drain, or begins one that need not last beyond this daemon.
  void set(bool on);
  /// `saving` is read first, so if it is false, `lasts` is the result of the last order.
  Json status() const {
    return {{"orders", orders_}, {"saving", saving_ > 0}, {"lasts", lasts_.load()}};
  }

 private:
  void save(bool lasts);

  Epochs& epochs_;
  std::filesystem::path file_;
  uint32_t orders_ = 0;
  std::atomic<size_t> saving_ = 0;
  /// Whether the file is there.
  std::atomic<bool> lasts_;
  Workers writer_;
};

}  // namespace pagelend
