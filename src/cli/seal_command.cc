#include <fmt/format.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <csignal>
#include <thread>

#include "cli/options.h"
#include "seal/sealer.h"

namespace pagelend {
namespace {

namespace fs = std::filesystem;

/// In a folder, files under one run are left alone: a disk reads one as fast as a page of it.
constexpr uint64_t kSmallestWorthSharing = kRunPages * kPageBytes;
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

/// One line on a terminal's stderr, redrawn ten times a second.
class Progress {
 public:
  explicit Progress(uint64_t total) : total_(total) {}

  void advance(uint64_t bytes) {
    done_ += bytes;
    const Time now = std::chrono::steady_clock::now();
    if (!on_terminal_ || now < drawn_ + 100ms) return;
    drawn_ = now;
    const auto rate = static_cast<uint64_t>(static_cast<double>(done_) * (1.0s / (now - started_)));
    fmt::print(stderr, "\r\033[Ksealing: {} of {}, {}/s", format_size(done_), format_size(total_),
               format_size(rate));
  }
  void clear() const {
    if (on_terminal_) fmt::print(stderr, "\r\033[K");
  }

 private:
  uint64_t total_;
  uint64_t done_ = 0;
  bool on_terminal_ = isatty(STDERR_FILENO) != 0;
  Time started_ = std::chrono::steady_clock::now();
  Time drawn_ = started_;
};

uint64_t size_of(const fs::path& file) {
  std::error_code error;
  const uint64_t size = fs::file_size(file, error);
  return error ? 0 : size;
}

struct File {
  /// As the user would write it.
  fs::path shown;
  /// Only the argument's links are resolved. So root seals nothing that a folder's owner points it
  /// to, whenever the link is made.
  fs::path real;
};

File named_by_user(const fs::path& argument) {
  if (argument.empty()) throw std::runtime_error("an empty word names no file or folder");
  std::error_code error;
  const fs::path real = fs::canonical(argument, error);
  return {argument, error ? fs::current_path() / argument : real};
}

bool find_files(const File& folder, std::vector<File>& files) {
  bool complete = true;
  std::error_code error;
  for (fs::directory_iterator entry(folder.real, error); entry != end(entry);
       entry.increment(error)) {
    std::error_code gone;
    const fs::file_status status = entry->symlink_status(gone);
    const File file{folder.shown / entry->path().filename(), entry->path()};
    if (is_directory(status)) complete &= find_files(file, files);
    if (is_regular_file(status) && !is_seal_path(*entry) &&
        size_of(*entry) >= kSmallestWorthSharing) {
      files.push_back(file);
    }
  }
  if (error) {
    fmt::print(stderr, "pagelend: cannot read {}: {}\n", folder.shown.string(), error.message());
  }
  return complete && !error;
}

void seal_all(const std::vector<std::string>& arguments) {
  bool failed = false;
  std::vector<File> files;
  for (const fs::path argument : arguments) {
    std::error_code ignored;
    const File named = named_by_user(argument);
    std::vector<File> found;
    if (!fs::is_directory(named.real, ignored)) {
      found.push_back(named);
    } else if (!find_files(named, found)) {
      failed = true;
    } else if (found.empty()) {
      fmt::print(stderr, "pagelend: {} has no file of {} or more to seal\n", argument.string(),
                 format_size(kSmallestWorthSharing));
    }
    std::ranges::sort(found, {}, &File::shown);
    std::ranges::move(found, std::back_inserter(files));
  }
  uint64_t total = 0;
  for (const File& file : files) total += size_of(file.real);
  Progress progress(total);
  const size_t threads = std::clamp<size_t>(std::thread::hardware_concurrency(), 2, kMaxThreads);
  const auto advance = [&](uint64_t bytes) {
    if (ending != 0) throw std::runtime_error("the command was interrupted");
    progress.advance(bytes);
  };
  defer_signals();
  for (const auto& [shown, real] : files) {
    try {
      const Sealed sealed = seal_file(real, threads, advance);
      progress.clear();
      fmt::print("{:02x}  {}{}\n", fmt::join(std::span(sealed.fingerprint).first(8), ""),
                 shown.string(), sealed.already ? " (sealed already)" : "");
      (void)std::fflush(stdout);
    } catch (const std::runtime_error& error) {
      progress.clear();
      fmt::print(stderr, "pagelend: cannot seal {}: {}\n", shown.string(), error.what());
      failed = true;
    }
    if (ending != 0) (void)raise(ending);
  }
  if (failed) throw CLI::RuntimeError(1);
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
