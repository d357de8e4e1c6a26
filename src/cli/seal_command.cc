#include <fmt/format.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <thread>

#include "config/units.h"
#include "seal/sealer.h"

namespace pagelend {
namespace {

namespace fs = std::filesystem;

/// In a folder, files under one run are left alone: a disk reads one as fast as a page of it.
constexpr uint64_t kSmallestWorthSharing = kRunPages * kPageBytes;
constexpr size_t kMaxThreads = 16;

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

// Links inside a folder are not followed, so root seals nothing that a user has pointed it to.
std::vector<fs::path> files_in(const fs::path& folder) {
  std::vector<fs::path> files;
  for (const auto& entry : fs::recursive_directory_iterator(folder)) {
    if (!entry.is_symlink() && entry.is_regular_file() && !is_seal_path(entry) &&
        entry.file_size() >= kSmallestWorthSharing) {
      files.push_back(entry);
    }
  }
  if (files.empty()) {
    fmt::print(stderr, "pagelend: {} has no file of {} or more to seal\n", folder.string(),
               format_size(kSmallestWorthSharing));
  }
  std::ranges::sort(files);
  return files;
}

void seal_all(const std::vector<std::string>& arguments) {
  std::vector<fs::path> files;
  for (const fs::path argument : arguments) {
    std::error_code ignored;
    std::ranges::copy(
        fs::is_directory(argument, ignored) ? files_in(argument) : std::vector{argument},
        std::back_inserter(files));
  }
  uint64_t total = 0;
  for (const fs::path& file : files) total += size_of(file);
  Progress progress(total);
  const size_t threads = std::clamp<size_t>(std::thread::hardware_concurrency(), 2, kMaxThreads);
  (void)std::signal(SIGIO, SIG_IGN);
  bool failed = false;
  for (const fs::path& file : files) {
    try {
      const Sealed sealed =
          seal_file(file, threads, [&](uint64_t bytes) { progress.advance(bytes); });
      progress.clear();
      fmt::print("{:02x}  {}{}\n", fmt::join(std::span(sealed.fingerprint).first(8), ""),
                 file.string(), sealed.already ? " (sealed already)" : "");
      (void)std::fflush(stdout);
    } catch (const std::runtime_error& error) {
      progress.clear();
      fmt::print(stderr, "pagelend: cannot seal {}: {}\n", file.string(), error.what());
      failed = true;
    }
  }
  if (failed) throw CLI::RuntimeError(1);
}

}  // namespace

void add_seal_command(CLI::App& app) {
  const auto paths = std::make_shared<std::vector<std::string>>();
  CLI::App* command =
      app.add_subcommand("seal", "Fingerprint read-only files, so that nodes share their pages");
  command->add_option("FILE", *paths, "A file, or a folder for all its large files")->required();
  command->footer(
      "Each seal is a hidden file beside the one that it seals. Root's seals are shared by all\n"
      "users, and anybody else's by that user's own jobs. A file that changes loses its seal.");
  command->callback([paths] { seal_all(*paths); });
}

}  // namespace pagelend
