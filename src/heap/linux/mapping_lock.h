#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "core/base/types.h"

namespace pagelend::pager {

/// What has become of a call that can wait. With neither member it has not been made.
template <class Result>
struct Attempt {
  std::optional<Result> now;
  /// The call is still under way. This is its result once the stall is over.
  std::shared_ptr<const Result> late;
};

/// Makes the calls that take one process's mapping lock, or the lock that it has during exec. It
/// can hold both for ever.
///
/// Another thread makes each, and the caller waits for that one unless it is held up. Then the
/// process is stalled until the call returns, and no other is made. Any thread may use it.
class MappingLock {
 public:
  static constexpr Duration kPatience = 1ms;
  /// For calls that are seldom made, and whose result cannot be used later.
  static constexpr Duration kLongPatience = 100ms;

  /// A call may sleep for `patience`. `name` is the same in every daemon of the machine. `ended` is
  /// called after each stall, on any thread.
  explicit MappingLock(
      Duration patience = kPatience, uint32_t name = 0, std::function<void()> ended = [] {})
      : patience_(patience), name_(name), stalls_(std::make_shared<Stalls>(std::move(ended))) {}

  bool is_stalled() const { return stalls_->calls > 0; }

  /// `call` must own all that it uses.
  template <class Call>
  auto attempt(Call call) const -> Attempt<decltype(call())> {
    if (is_stalled()) return {};
    const auto result = std::make_shared<decltype(call())>();
    if (run([result, call = std::move(call)]() mutable { *result = call(); })) return {*result};
    return {.late = result};
  }
  /// Any other thread that makes such calls must have this name.
  std::string thread_name() const;
  /// Not even its daemon's death ends such a call. The process is stalled while one of those lasts.
  void await_earlier_daemons() const;

 private:
  struct Stalls {
    explicit Stalls(std::function<void()> ended) : ended(std::move(ended)) {}

    std::function<void()> ended;
    std::atomic<int> calls = 0;
  };
  class Caller;

  /// False if it is still under way.
  bool run(std::function<void()> call) const;

  Duration patience_;
  uint32_t name_;
  std::shared_ptr<Stalls> stalls_;
};

}  // namespace pagelend::pager
