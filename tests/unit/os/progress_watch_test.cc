#include "os/progress_watch.h"

#include <gtest/gtest.h>

#include <atomic>
#include <future>

namespace pagelend {
namespace {

TEST(ProgressWatch, TellsOfAThreadThatRunsAndNotOfOneThatWaits) {
  std::atomic<int> calls = 0;
  const ProgressWatch watch(1ms, [&] { ++calls; });
  while (calls < 10) {
  }
  // This thread may take any time to fall asleep. The other waits for 50 looks without a call.
  std::async(std::launch::async, [&] {
    const Time deadline = Time::clock::now() + 60s;
    for (int seen = 0; seen != calls; std::this_thread::sleep_for(50ms)) {
      ASSERT_LT(Time::clock::now(), deadline);
      seen = calls;
    }
  }).get();
  for (const int asleep = calls; calls < asleep + 10;) {
  }
}

}  // namespace
}  // namespace pagelend
