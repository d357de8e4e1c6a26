#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <mutex>
#include <thread>

#include "sim/commands.h"
#include "sim/paging/paging_trial.h"

namespace pagelend::sim {
namespace {

thread_local std::string crash_note;

void name_the_seed(int signal) {
  (void)!write(STDERR_FILENO, crash_note.data(), crash_note.size());
  (void)std::signal(signal, SIG_DFL);
  (void)std::raise(signal);
}

auto trial_of(bool paging) { return paging ? run_paging_trial : run_trial; }

struct Seeds {
  bool paging = false;
  uint64_t first = 1;
  uint64_t count = 1000;
  unsigned threads = std::thread::hardware_concurrency();
};

void check(const Seeds& seeds) {
  spdlog::set_level(spdlog::level::off);
  (void)std::signal(SIGABRT, name_the_seed);
  (void)std::signal(SIGSEGV, name_the_seed);
  std::atomic<uint64_t> started = 0;
  std::mutex mutex;
  uint64_t failed = 0;
  Probes probes;
  const auto work = [&] {
    for (uint64_t next = started++; next < seeds.count; next = started++) {
      const uint64_t seed = seeds.first + next;
      crash_note = fmt::format("seed {}: crashed\n", seed);
      const TrialResult result =
          trial_of(seeds.paging)(seed, [](std::string_view) {}, [](World&) {});
      const std::lock_guard lock(mutex);
      for (const auto& [name, times] : result.probes) probes[name] += times;
      if (result.failure.empty()) continue;
      ++failed;
      fmt::print("seed {}: {}\n", seed, result.failure);
      (void)std::fflush(stdout);
    }
  };
  std::vector<std::jthread> threads(seeds.threads);
  for (std::jthread& thread : threads) thread = std::jthread(work);
  threads.clear();
  for (const auto& [name, times] : probes) fmt::print("{:>12}  {}\n", times, name);
  fmt::print("{} of {} seeds failed\n", failed, seeds.count);
  if (failed > 0) throw CLI::RuntimeError(1);
}

struct Replay {
  uint64_t seed = 0;
  bool paging = false;
  bool packets = false;
};

void replay(const Replay& options) {
  (void)std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const auto print_packets = [&](World& world) {
    if (!options.packets) return;
    world.network.filter = [&world](const Packet& packet) {
      fmt::print("{:10.6f}   {} > {} type {}, {} bytes\n",
                 std::chrono::duration<double>(world.now()).count(), node_of(packet.from.address),
                 node_of(packet.to.address), packet.type(), packet.wire_bytes);
      return true;
    };
  };
  const TrialResult result = trial_of(options.paging)(
      options.seed, [](std::string_view line) { fmt::print("{}\n", line); }, print_packets);
  fmt::print("digest {:016x}: {}\n", result.digest,
             result.failure.empty() ? "every promise held" : result.failure);
  if (!result.failure.empty()) throw CLI::RuntimeError(1);
}

}  // namespace

void add_trials_commands(CLI::App& app) {
  const auto seeds = std::make_shared<Seeds>();
  CLI::App* command =
      app.add_subcommand("check", "Check the promises under faults, for many seeds");
  command->add_flag("--paging", seeds->paging, "Run the pager on a fake kernel");
  command->add_option("--first", seeds->first, "The first seed");
  command->add_option("--seeds", seeds->count, "How many")->check(CLI::PositiveNumber);
  command->add_option("--threads", seeds->threads)->check(CLI::Range(1, 1024));
  command->callback([seeds] { check(*seeds); });

  const auto options = std::make_shared<Replay>();
  command = app.add_subcommand("replay", "Tell what happens with one seed of `check`");
  command->add_option("seed", options->seed)->required();
  command->add_flag("--paging", options->paging, "The seed is one of `check --paging`");
  command->add_flag("--packets", options->packets, "List every packet that is sent");
  command->callback([options] { replay(*options); });
}

}  // namespace pagelend::sim
