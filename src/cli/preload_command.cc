#include <fcntl.h>
#include <poll.h>

#include <thread>

#include "admin/unix_socket.h"
#include "cli/index_files.h"
#include "cli/options.h"
#include "cli/progress.h"
#include "files/indexes/preload_protocol.h"
#include "heap/linux/datagrams.h"
#include "launch/target.h"
#include "seal/file_system.h"
#include "seal/format.h"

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

/// No job would share a server's file before then, unless it has a seal of this version. The wait
/// has a bound, since the server's clock may be far ahead.
void await_write_back(const Fd& file, const Fd& seal) {
  if (!FileSystem(file.get()).is_file_server()) return;
  const FileIdentity identity = present_version(file.get()).file;
  SealHeader header;
  if (pread(seal.get(), &header, sizeof header, 0) > 0 && header.file == identity) return;
  std::this_thread::sleep_for(std::min<Duration>(rest_of_write_back(identity), 2min));
}

/// Says whom it serves, unless that is everybody.
std::string preload(const fs::path& run_dir, const fs::path& path, bool pin, Progress& progress) {
  constexpr int kForReading = O_RDONLY | O_CLOEXEC | O_NONBLOCK | O_NOFOLLOW | O_NOCTTY;
  const Fd file(must(open(path.c_str(), kForReading), "cannot open it"));
  const Fd seal(open(seal_path(path).c_str(), kForReading));
  await_write_back(file, seal);
  const Request request(run_dir);
  if (seal) request.send(PreloadStep::show_seal, seal);
  request.send(pin ? PreloadStep::load_and_pin : PreloadStep::load, file);
  const uint64_t size = size_of(path);
  for (uint64_t shown = 0;;) {
    pager::Parcel answer = request.await_answer();
    const bool is_last = answer.message.kind == job::Kind::accepted;
    const uint64_t loaded = is_last ? size : std::clamp(answer.message.number, shown, size);
    progress.advance(loaded - std::exchange(shown, loaded));
    if (is_last) return std::move(answer.text);
  }
}

bool preload_all(const PreloadOptions& options, const std::vector<std::string>& arguments) {
  const fs::path run_dir = options.target.run_dir();
  IndexFiles found = find_index_files(arguments, "preload");
  Progress progress("loading", found.bytes);
  progress.draw();
  for (const auto& [shown, real] : found.files) {
    try {
      const std::string whom = preload(run_dir, real, options.pin, progress);
      progress.clear();
      fmt::print("{:>10}  {}{}\n", format_size(size_of(real)), shown.string(),
                 whom.empty() ? "" : " (" + whom + ")");
      (void)std::fflush(stdout);
    } catch (const std::runtime_error& error) {
      progress.clear();
      fmt::print(stderr, "pagelend: cannot {} {}: {}\n", options.pin ? "pin" : "preload",
                 shown.string(), error.what());
      found.is_complete = false;
    }
  }
  return found.is_complete;
}

// A pinned file may have gone.
bool unpin_all(const Target& target, const std::vector<std::string>& arguments) {
  const fs::path run_dir = target.run_dir();
  bool is_complete = true;
  for (const std::string& argument : arguments) {
    try {
      std::string path = fs::weakly_canonical(fs::absolute(argument));
      if (path.ends_with('/')) path.pop_back();
      const Request request(run_dir);
      request.send(PreloadStep::unpin, {}, path);
      const uint64_t pins = request.await_answer().message.number;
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
