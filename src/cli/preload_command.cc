#include <fcntl.h>
#include <poll.h>

#include <set>
#include <thread>

#include "cli/index_files.h"
#include "cli/options.h"
#include "cli/progress.h"
#include "cli/target.h"
#include "files/indexes/preload_protocol.h"
#include "heap/linux/datagrams.h"
#include "os/unix_socket.h"
#include "seal/file_system.h"
#include "seal/sealer.h"

namespace pagelend {
namespace {

namespace fs = std::filesystem;
using pager::PreloadStep;

struct PreloadOptions {
  Target target;
  bool pin = false;
  bool unpin = false;
};

/// One file's connection to the node. Its members throw a clause about the file.
class Request {
 public:
  explicit Request(const fs::path& run_dir) try
      : node_(connect_unix(run_dir / job::kSocketName, SOCK_SEQPACKET)) {
  } catch (const std::system_error& error) {
    throw std::runtime_error(fmt::format("the node is not running: {}", error.what()));
  }

  void send(PreloadStep step, const Fd& file, std::string_view text = {}) const {
    pager::send_parcel(node_.get(),
                       {.kind = job::Kind::preload, .number = static_cast<uint64_t>(step)}, text,
                       file.get());
  }

  pager::Parcel await_answer() const {
    std::optional<pager::Parcel> answer;
    while (!(answer = pager::receive_parcel(node_.get()))) {
      if (errno != EAGAIN) throw std::runtime_error("the node has stopped");
      pollfd readable{.fd = node_.get(), .events = POLLIN};
      poll(&readable, 1, -1);
    }
    if (answer->message.kind == job::Kind::refused) throw std::runtime_error(answer->text);
    return std::move(*answer);
  }

 private:
  Fd node_;
};

// A pin follows only the links that its user has named.
std::string path_to_pin(const IndexFiles::File& file) {
  const fs::path named = fs::absolute(file.argument).lexically_normal();
  const fs::path below = file.shown.lexically_relative(file.argument);
  std::error_code error;
  const bool has_links = fs::absolute(file.shown).lexically_normal() != file.real &&
                         fs::equivalent(named, file.argument, error);
  return has_links ? fmt::format("{}{}{}", named.native(), pager::kEndOfLinks, below.native())
                   : file.real.native();
}

/// Says whom it serves, unless that is everybody.
std::string preload(const fs::path& run_dir, const fs::path& path, PreloadStep step,
                    std::string_view text, const std::function<void(uint64_t)>& advance) {
  constexpr int kForReading = O_RDONLY | O_CLOEXEC | O_NONBLOCK | O_NOFOLLOW | O_NOCTTY;
  const Fd file = open_index(path);
  const Fd seal(open(seal_path(path).c_str(), kForReading));
  const Request request(run_dir);
  if (seal) request.send(PreloadStep::show_seal, seal);
  request.send(step, file, text);
  const uint64_t size = size_of(path);
  for (uint64_t shown = 0;;) {
    pager::Parcel answer = request.await_answer();
    const bool is_last = answer.message.kind == job::Kind::accepted;
    const uint64_t loaded = is_last ? size : std::clamp(answer.message.number, shown, size);
    advance(loaded - std::exchange(shown, loaded));
    if (is_last) return std::move(answer.text);
  }
}

using Failures = std::vector<std::pair<IndexFiles::File, std::runtime_error>>;

/// A lender may have died since these were loaded, or later ones may have displaced the first.
Failures make_sure_of(const fs::path& run_dir, const std::vector<IndexFiles::File>& loaded) {
  constexpr int kMaxReloads = 15;
  const auto ask_again = [&](std::string_view text) {
    Failures failures;
    for (const IndexFiles::File& file : loaded) {
      try {
        preload(run_dir, file.real, PreloadStep::load, text, [](uint64_t) {});
      } catch (const std::runtime_error& error) {
        failures.emplace_back(file, error);
        if (text != pager::kOnlyCount) break;
      }
    }
    return failures;
  };
  const auto is_loss = [](const auto& failure) {
    return std::string_view(failure.second.what()).starts_with(pager::kKeptLosing);
  };
  Failures missing = ask_again(pager::kOnlyCount);
  for (int reloads = 0; !missing.empty() && reloads < kMaxReloads; ++reloads) {
    const bool have_loaded = ask_again({}).empty();
    missing = ask_again(pager::kOnlyCount);
    if (!have_loaded || !std::ranges::all_of(missing, is_loss)) break;
  }
  return missing;
}

bool preload_all(const PreloadOptions& options, const std::vector<std::string>& arguments) {
  const fs::path run_dir = options.target.run_dir();
  IndexFiles found = find_index_files(arguments, "preload");
  Progress progress("loading", found.bytes);
  progress.draw();
  const auto advance = std::bind_front(&Progress::advance, &progress);
  const auto fail = [&](const IndexFiles::File& file, const std::runtime_error& error) {
    progress.clear();
    fmt::print(stderr, "pagelend: cannot {} {}: {}\n", options.pin ? "pin" : "preload",
               file.shown.string(), error.what());
    found.is_complete = false;
  };
  std::vector<IndexFiles::File> loaded;
  std::vector<IndexFiles::File> young;
  const auto load = [&](const IndexFiles::File& file, bool may_wait) {
    try {
      const std::string whom =
          options.pin
              ? preload(run_dir, file.real, PreloadStep::load_and_pin, path_to_pin(file), advance)
              : preload(run_dir, file.real, PreloadStep::load, {}, advance);
      progress.clear();
      fmt::print("{:>10}  {}{}\n", format_size(size_of(file.real)), file.shown.string(),
                 whom.empty() ? "" : " (" + whom + ")");
      (void)std::fflush(stdout);
      if (!options.pin && found.files.size() > 1) loaded.push_back(file);
    } catch (const std::runtime_error& error) {
      may_wait&& error.what() == pager::kMayBeUnfinished ? young.push_back(file)
                                                         : fail(file, error);
    }
  };
  for (const IndexFiles::File& file : found.files) load(file, true);
  if (!young.empty()) std::this_thread::sleep_for(kLongestWriteBack);
  for (const IndexFiles::File& file : std::exchange(young, {})) load(file, false);
  for (const auto& [file, error] : make_sure_of(run_dir, loaded)) fail(file, error);
  return found.is_complete;
}

/// By the path as it is written, and by where that leads, if this user can follow it.
uint64_t unpin(const fs::path& run_dir, const fs::path& path) {
  std::error_code error;
  std::set<std::string> spellings;
  for (const fs::path& each : {path.lexically_normal(), fs::weakly_canonical(path, error)}) {
    const std::string& text = each.native();
    if (!text.empty()) spellings.insert(text.substr(0, text.find_last_not_of('/') + 1));
  }
  uint64_t pins = 0;
  std::string refusal;
  for (const std::string& spelling : spellings) {
    try {
      const Request request(run_dir);
      request.send(PreloadStep::unpin, {}, spelling);
      pins += request.await_answer().message.number;
    } catch (const std::runtime_error& failure) {
      refusal = failure.what();
    }
  }
  if (pins == 0) throw std::runtime_error(refusal);
  return pins;
}

// A pinned file may have gone.
bool unpin_all(const Target& target, const std::vector<std::string>& arguments) {
  const fs::path run_dir = target.run_dir();
  bool is_complete = true;
  for (const std::string& argument : arguments) {
    try {
      const uint64_t pins = unpin(run_dir, fs::absolute(argument));
      fmt::print("{}: removed {} {}\n", argument, pins, pins == 1 ? "pin" : "pins");
    } catch (const std::runtime_error& error) {
      fmt::print(stderr, "pagelend: cannot unpin {}: {}\n", argument, error.what());
      is_complete = false;
    }
  }
  return is_complete;
}

}  // namespace

void add_preload_command(CLI::App& app) {
  const auto options = std::make_shared<PreloadOptions>();
  CLI::App* command = app.add_subcommand("preload", "Bring indexes into the cluster's memory");
  options->target.add_options(*command);
  CLI::Option* pin = command->add_flag(
      "--pin", options->pin, "Keep them there, and load again what is lost (root or the sealer)");
  command->add_flag("--unpin", options->unpin, "Load nothing, and remove their pins")
      ->excludes(pin);
  const auto paths =
      add_words_option(*command, "PATH", "A file, or a folder for all its large files");
  command->callback([options, paths] {
    if (!(options->unpin ? unpin_all(options->target, paths()) : preload_all(*options, paths())))
      throw CLI::RuntimeError(1);
  });
}

}  // namespace pagelend
