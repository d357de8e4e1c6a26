#include <fcntl.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include "admin/client.h"
#include "cli/options.h"
#include "cli/target.h"
#include "node/service_manager.h"
#include "swap/client.h"
#include "swap/device.h"
#include "swap/protocol.h"
#include "swap/service.h"

namespace pagelend {
namespace {

namespace fs = std::filesystem;

struct Arguments {
  Target target;
  std::string size;
  bool foreground = false;
  bool force = false;
  bool json = false;
};

uint64_t device_bytes(const Arguments& arguments) {
  if (arguments.size.empty()) return 0;
  const uint64_t bytes = parse_size(arguments.size);
  if (bytes >= swap::Device::kMinBytes && bytes <= swap::Device::kMaxBytes) return bytes;
  throw std::invalid_argument(fmt::format("--size must be from {} to {}",
                                          format_size(swap::Device::kMinBytes),
                                          format_size(swap::Device::kMaxBytes)));
}

void serve_in_foreground(const fs::path& run_dir, uint64_t bytes) {
  swap::run_service(run_dir, bytes, [](Timers& timers) { const ServiceManager tell(timers); });
}

// The child closes a pipe when it is ready, or writes why it has failed.
void serve_in_background(const fs::path& run_dir, uint64_t bytes) {
  std::array<int, 2> ends{};
  must(pipe2(ends.data(), O_CLOEXEC), "pipe");
  const Fd from_child(ends[0]);
  Fd to_parent(ends[1]);
  if (must(fork(), "cannot start the swap service") == 0) {
    try {
      const fs::path log = run_dir / "swap.log";
      must(daemon(0, 0), "cannot start the swap service");
      const Fd file(open(log.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644));
      dup2(file.get(), STDERR_FILENO);
      swap::run_service(run_dir, bytes, [&](Timers&) { to_parent = {}; });
    } catch (const std::exception& error) {
      dprintf(to_parent ? to_parent.get() : STDERR_FILENO, "%s\n", error.what());
    }
    _exit(0);
  }
  to_parent = {};
  std::array<char, 1024> error{};
  const ssize_t length = read(from_child.get(), error.data(), error.size());
  if (length > 0) throw std::runtime_error(std::string(error.data(), error.data() + length - 1));
  if (!swap::is_on(run_dir)) throw std::runtime_error("the swap service died as it started");
}

void turn_on(const Arguments& arguments) {
  const fs::path run_dir = arguments.target.run_dir();
  const uint64_t bytes = device_bytes(arguments);
  if (swap::is_on(run_dir)) throw std::runtime_error("swap is on already");
  spdlog::set_default_logger(spdlog::stderr_logger_mt("swap"));
  spdlog::set_pattern("%Y-%m-%d %T.%e %l: %v");
  (arguments.foreground ? serve_in_foreground : serve_in_background)(run_dir, bytes);
}

void turn_off(const Arguments& arguments) {
  const fs::path run_dir = arguments.target.run_dir();
  if (swap::is_on(run_dir)) swap::turn_off(run_dir, arguments.force);
}

void show_status(const Arguments& arguments) {
  const fs::path run_dir = arguments.target.run_dir();
  const bool on = swap::is_on(run_dir);
  Json status = on ? admin_call(swap::service_dir(run_dir), swap::kStatusVerb) : Json::object();
  status["on"] = on;
  if (arguments.json) return fmt::print("{}\n", to_text(status, 2));
  if (!on) return fmt::print("Swap is off.\n");
  const auto number = [](const Json& value) { return value.get<uint64_t>(); };
  fmt::print("Swap is on: {} holds {} of {}. Jobs that may use it: {}.\n",
             status["device"].get<std::string>(), format_size(status["used_bytes"]),
             format_size(status["size_bytes"]), number(status["jobs"]));
  fmt::print("Pages of 4 KiB: {} written, {} read from other nodes, {} from disk, {} lost.\n",
             number(status["written"]), number(status["read"]["remote"]),
             number(status["read"]["disk"]), number(status["lost"]));
}

}  // namespace

void add_swap_command(CLI::App& app) {
  CLI::App& swap = *app.add_subcommand("swap", "Let the kernel page what the agent cannot");
  swap.require_subcommand(1);
  const auto arguments = std::make_shared<Arguments>();
  const auto add = [&](const char* name, const char* help, void (*action)(const Arguments&)) {
    CLI::App* command = swap.add_subcommand(name, help);
    arguments->target.add_options(*command);
    command->callback([arguments, action] { action(*arguments); });
    return command;
  };
  CLI::App* on = add("on", "Make a node this machine's swap device, for its jobs alone", turn_on);
  on->add_option(
        "--size", arguments->size,
        "The device's size (default: 4 times the node's memory or 4G, if the store has room)")
      ->type_name("SIZE");
  on->add_flag("--foreground", arguments->foreground, "Stay until SIGTERM or SIGINT turns it off");
  add("off", "Turn it off again", turn_off)
      ->add_flag("--force", arguments->force, "End the jobs that are running");
  add("status", "Say whether it is on, and how much it is used", show_status)
      ->add_flag("--json", arguments->json, "Print JSON");
}

}  // namespace pagelend
