#include "os/crowding.h"

#include <fcntl.h>

#include <array>
#include <charconv>
#include <cstring>
#include <utility>

namespace pagelend {
namespace {

constexpr Duration kLookInterval = 4ms;
/// A thread is crowded if it waits for a core for this part of the time.
constexpr int kCrowdedPart = 5;

}  // namespace

bool Crowding::crowded(Time now) {
  const Duration passed = now - last_look_;
  if (passed < (crowded_ ? 8 : 1) * kLookInterval) return crowded_;
  last_look_ = now;
  const Duration waited = waited_so_far();
  const Duration lately = waited - std::exchange(waited_, waited);
  crowded_ = !crowded_ && lately > passed / kCrowdedPart;
  return crowded_;
}

// The second number in the file, in nanoseconds.
Duration Crowding::waited_so_far() {
  if (!statistics_) statistics_ = Fd(open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC));
  std::array<char, 80> text{};
  (void)pread(statistics_.get(), text.data(), text.size() - 1, 0);
  Duration::rep waited = 0;
  if (const char* space = std::strchr(text.data(), ' ')) {
    std::from_chars(space + 1, &text.back(), waited);
  }
  return Duration(waited);
}

}  // namespace pagelend
