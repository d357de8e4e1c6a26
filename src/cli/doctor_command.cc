#include <fmt/core.h>

#include "cli/options.h"
#include "config/config_file.h"
#include "config/name_lookups.h"
#include "config/resolve.h"
#include "doctor/checks.h"
#include "os/machine_memory.h"

namespace pagelend {
namespace {

struct Arguments {
  std::string config_file;
  std::string host;
};

// A later check reports what is wrong with the file.
bool pages_on_old_kernel(const Arguments& arguments) try {
  return read_config_as_client(arguments.config_file).page_on_old_kernel;
} catch (const std::exception&) {
  return false;
}

/// Returns whether there is no problem. A check is left out if one that it rests on has failed.
bool examine(const Arguments& arguments) {
  bool healthy = true;
  const auto check = [&](std::string_view subject, const std::function<Finding()>& look) {
    Finding finding;
    try {
      finding = look();
    } catch (const std::exception& error) {
      finding = problem(error.what());
    }
    constexpr std::array kLabels{"ok", "WARNING", "PROBLEM"};
    fmt::print("{:<8}{:<16}{}\n", kLabels.at(static_cast<size_t>(finding.level)), subject,
               finding.text);
    (void)std::fflush(stdout);
    const bool passed = finding.level != Finding::Level::problem;
    healthy &= passed;
    return passed;
  };

  check("kernel", [&] { return check_kernel(pages_on_old_kernel(arguments)); });
  check("permissions", check_permissions);
  check("run-ahead", check_run_ahead);
  check("socket buffers", check_socket_buffers);
  Config config;
  const bool configured = check("configuration", [&] {
    config = read_config_file(arguments.config_file, MachineMemory().read().total);
    return fine(fmt::format("{} hosts; {} for pages here", config.hosts.size(),
                            format_size(config.memory_bytes)));
  });
  if (!configured) return false;
  check("users", [&] { return check_users(arguments.config_file, config); });
  const bool listed = check("address", [&] {
    NameLookups(config.hosts).fill(config.hosts);
    config.self = find_self(config, arguments.host);
    return fine(fmt::format("this machine is {}, at {}", config.hosts[config.self].name,
                            dotted(config.address().host)));
  });
  const bool has_key = check("key", [&] { return check_key(config); });
  check("backing store", [&] { return check_store(config); });
  if (check("node", [&] { return check_node(config); }))
    check("volumes", [&] { return check_volumes(config); });
  if (listed && has_key && check("peers", [&] { return check_peers(config); })) {
    check("MTU", [&] { return check_mtu(config); });
  }
  return healthy;
}

}  // namespace

void add_doctor_command(CLI::App& app) {
  CLI::App& doctor =
      *app.add_subcommand("doctor", "Check this machine and its peers, and say what to fix");
  const auto arguments = std::make_shared<Arguments>();
  add_config_option(doctor, arguments->config_file);
  add_host_option(doctor, arguments->host);
  doctor.callback([arguments] {
    if (!examine(*arguments)) throw CLI::RuntimeError(1);
  });
}

}  // namespace pagelend
