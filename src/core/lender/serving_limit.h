#pragma once

#include <optional>

#include "core/lender/lender.h"

namespace pagelend {

/// What becomes of hosted pages beyond a limit. Giving one back costs as much as serving it.
enum class Surplus : uint8_t { give_back, drop };

/// Own demand wins for cores too. While a node's own work leaves none idle, it hosts only as many
/// pages as it can serve with about 3% of them. With 32 cores, that is all that a daemon can serve.
class ServingLimit {
 public:
  class Node {
   public:
    virtual ~Node() = default;
    virtual LenderCounters counters() const = 0;
    virtual size_t hosted() const = 0;
    /// The cores that the daemon may run on.
    virtual size_t cores() const = 0;
    /// Whether there is own work, and those cores have hardly been idle since the last call.
    virtual bool busy() = 0;
    /// How long the daemon has waited for a core so far.
    virtual Duration waited() const = 0;
    virtual void limit_hosted(std::optional<size_t> pages, Surplus surplus) = 0;
  };

  ServingLimit(Timers& timers, Node& node, size_t memory_pages);

 private:
  void look();
  uint64_t take_traffic();

  Timers& timers_;
  Node& node_;
  size_t memory_pages_;
  std::optional<size_t> limit_;
  LenderCounters counted_;
  Duration waited_{};
  Duration busy_for_{};
  Time looked_;
  Time watch_until_{};
  bool watching_ = false;
  bool dropping_ = false;
  Timer look_;
};

}  // namespace pagelend
