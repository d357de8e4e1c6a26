// named_prober own|library|handler: probes a table that overflows its node, under whatever name
// it is given. For each line of its input it says whether its hot load has been changed. It ends
// with its input, once it has missed many pages.

#include <atomic>
#include <csignal>
#include <iostream>
#include <random>
#include <thread>

#include "kit.h"

extern "C" uint64_t probe_in_library(const void* cell);
extern "C" uint64_t own_probe(const void* cell);
asm(R"(
  .text
  .globl own_probe
own_probe:
  {disp32} mov (%rdi), %rax
  ret
  .balign 32
)");

namespace {

constexpr size_t kTableBytes = 3 * kit::kOverflow;
/// A small tag would give words that compress.
constexpr uint64_t kTag = 0xd1342543de82ef95;
constexpr int kThreads = 3;
constexpr uint64_t kLeastProbes = 30'000;

}  // namespace

int main(int count, char** words) {
  const std::string mode = count == 2 ? words[1] : "";
  if (mode.empty()) return std::puts("Usage: the prober that the tests know by this text");
  if (mode == "handler") (void)std::signal(SIGUSR1, [](int) {});
  const auto probe = mode == "library" ? probe_in_library : own_probe;
  const auto* code = reinterpret_cast<const volatile uint8_t*>(probe);
  const uint8_t original = *code;
  const char* table = kit::filled(kTableBytes, kTag);
  std::atomic<uint64_t> probes = 0;
  std::atomic<bool> was_changed = false;
  std::vector<std::jthread> threads;
  threads.reserve(kThreads);
  for (int seed = 0; seed < kThreads; ++seed) {
    threads.emplace_back([&, seed](const std::stop_token& stop) {
      for (std::mt19937_64 random(seed); ++probes < kLeastProbes || !stop.stop_requested();) {
        const size_t word = random() % (kTableBytes / 8);
        EXPECT(probe(table + 8 * word) == kit::word_of(kTag, word));
        if (*code != original) was_changed = true;
      }
    });
  }
  const auto tell = [&] {
    std::cout << (was_changed ? "changed" : "unchanged") << '\n' << std::flush;
  };
  for (std::string line; std::getline(std::cin, line);) tell();
  threads.clear();
  tell();
}
