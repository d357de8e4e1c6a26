#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <csignal>
#include <thread>

#include "cli/index_files.h"
#include "cli/options.h"
#include "cli/progress.h"
#include "seal/sealer.h"

namespace pagelend {
namespace {

constexpr size_t kMaxThreads = 16;

/// The signal that has asked the command to end. It first removes the seal that it was writing.
std::atomic<int> ending = 0;

void defer_signals() {
  (void)std::signal(SIGIO, SIG_IGN);
  for (const int signal : {SIGINT, SIGTERM, SIGHUP}) {
    struct sigaction action{};
    sigaction(signal, nullptr, &action);
    if (action.sa_handler == SIG_IGN) continue;
    action.sa_handler = [](int number) { ending = number; };
    action.sa_flags = static_cast<int>(SA_RESETHAND | SA_RESTART);
    sigaction(signal, &action, nullptr);
  }
}

void seal_all(const std::vector<std::string>& arguments) {
  IndexFiles found = find_index_files(arguments, "seal");
  Progress progress("sealing", found.bytes);
  const size_t threads = std::clamp<size_t>(std::thread::hardware_concurrency(), 2, kMaxThreads);
  const auto advance = [&](uint64_t bytes) {
    if (ending != 0) throw std::runtime_error("the command was interrupted");
    progress.advance(bytes);
  };
  defer_signals();
  for (const auto& [shown, real, argument] : found.files) {
    try {
      const Sealed sealed = seal_file(real, threads, advance);
      progress.clear();
      fmt::print("{:02x}  {}{}\n", fmt::join(std::span(sealed.fingerprint).first(8), ""),
                 shown.string(), sealed.already ? " (sealed already)" : "");
      (void)std::fflush(stdout);
    } catch (const std::runtime_error& error) {
      progress.clear();
      fmt::print(stderr, "pagelend: cannot seal {}: {}\n", shown.string(), error.what());
      found.is_complete = false;
    }
    if (ending != 0) (void)raise(ending);
  }
  if (!found.is_complete) throw CLI::RuntimeError(1);
}

}  // namespace

void add_seal_command(CLI::App& app) {
  CLI::App* command =
      app.add_subcommand("seal", "Fingerprint read-only files, so that nodes share their pages");
  const auto paths =
      add_words_option(*command, "FILE", "A file, or a folder for all its large files");
  command->footer(
      "Each seal is a hidden file beside the one that it seals. Those of root and of the nodes'\n"
      "'sealer' account are shared by all users, and anybody else's by that user's own jobs.\n"
      "A file that changes loses its seal.");
  command->callback([paths] { seal_all(paths()); });
}

}  // namespace pagelend
