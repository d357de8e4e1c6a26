#include "agent/lines/line_reader.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include "agent/process.h"

namespace pagelend::agent {

constinit Process* process = nullptr;

namespace {

using lines::Layout;

constexpr uintptr_t kAddress = 0x12345600;
constexpr uint64_t kLine = kAddress >> lines::kLineBits;
constexpr size_t kLines = 256;

template <class Part>
Part* map_zeros(size_t bytes = sizeof(Part)) {
  return static_cast<Part*>(mmap(nullptr, bytes, PROT_READ | PROT_WRITE,
                                 MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0));
}

lines::Window& window() {
  return *reinterpret_cast<lines::Window*>(line_reader.base + Layout::kWindow);
}

std::atomic<uint64_t>& tag() {
  return window().cache.tags[lines::LineCache::set_of(kLine, kLines)];
}

// A fault stands for the thread's being preempted, just as it asks whether a new daemon has come.
TEST(LineReader, UsesNoLineOfADaemonThatIsReplacedMeanwhile) {
  process = map_zeros<Process>();
  process->control = map_zeros<job::Control>();
  line_reader.base = reinterpret_cast<uintptr_t>(map_zeros<std::byte>(Layout::kBytes));
  line_reader.is_mapped() = 1;
  window().is_current = 1;
  window().cache.lines = kLines;
  tag() = kLine << lines::LineCache::kTurnBits;
  lines::StubFrame frame{};
  ASSERT_TRUE(use_lines(frame, kAddress, sizeof(uint64_t)));

  const auto before = signal(SIGSEGV, [](int /*signal*/) {
    line_reader.is_mapped() = 0;
    tag() = 0;
    mprotect(process->control, kOsPageBytes, PROT_READ);
  });
  mprotect(process->control, kOsPageBytes, PROT_NONE);
  EXPECT_FALSE(use_lines(frame, kAddress, sizeof(uint64_t)));
  EXPECT_EQ(tag(), 0U);
  signal(SIGSEGV, before);
}

}  // namespace
}  // namespace pagelend::agent
