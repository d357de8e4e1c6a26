#include "config/config_file.h"

#include <fmt/format.h>
#include <grp.h>
#include <pwd.h>

#include <charconv>
#include <functional>
#include <map>
#include <set>

#include "config/host_list.h"
#include "config/rack_list.h"
#include "config/toml_file.h"
#include "core/epochs/epochs.h"
#include "os/units.h"

namespace pagelend {
namespace {

constexpr uint64_t kDefaultMemoryPercent = 85;
constexpr uint64_t kDefaultKeepFreePercent = 5;
/// It outlasts systemd's pause and a few failed starts.
constexpr Duration kDefaultRestartWait = 2min;
constexpr Duration kDefaultFullDiskWait = 5min;
/// The default epoch does not depend on the machine, since all nodes must have the same.
constexpr uint64_t kUsualMachineBytes = uint64_t{64} << 30U;

uint64_t size_of(const toml::node& value, uint64_t machine_bytes) {
  const std::string text = text_of(value, "48G");
  uint64_t percent = std::numeric_limits<uint64_t>::max();
  const char* end = text.data() + text.size();
  const std::string_view unit(std::from_chars(text.data(), end, percent).ptr, end);
  const bool relative = unit != text && (unit == "%" || unit == " %");
  const uint64_t bytes =
      relative ? machine_bytes / 100 * std::min<uint64_t>(percent, 200) : parse_size(text);
  if (unit.empty() && bytes != 0) reject("'{0}' needs a unit: write {0}M, {0}G or {0}%", text);
  if (bytes > machine_bytes) {
    reject("{} is more than this machine's {}: write less, or a share like \"80%\"", text,
           format_size(machine_bytes));
  }
  return bytes;
}

uint16_t port_of(std::optional<int64_t> number) {
  if (!number || *number < 1 || *number > 65535) reject("a port is a number from 1 to 65535");
  return static_cast<uint16_t>(*number);
}

uint16_t port_of(const toml::node& value) {
  if (value.is_string()) reject("write the number without quotes");
  return port_of(value.value_exact<int64_t>());
}

template <class Number>
Number number_of(const toml::node& value, Number least, Number most) {
  const std::optional<Number> number = value.is_number() ? value.value<Number>() : std::nullopt;
  if (number >= least && number <= most) return number.value_or(least);
  reject("write a {}number from {} to {}, without quotes or a unit",
         std::is_integral_v<Number> ? "whole " : "", least, most);
}

std::filesystem::path path_of(const toml::node& value, std::string_view example) {
  const std::filesystem::path path = text_of(value, example);
  if (!path.is_absolute()) reject("write an absolute path, like \"{}\"", example);
  return path.lexically_normal();
}

/// A host has port 0 unless it is written NAME:PORT.
std::vector<Host> hosts_of(const toml::node& value) {
  std::string list;
  if (const toml::array* lists = value.as_array()) {
    for (const toml::node& item : *lists) list += text_of(item, "n[001-800]") + ",";
  } else {
    list = text_of(value, "n[001-800],gpu7");
  }
  std::vector<Host> hosts;
  std::set<std::string> seen;
  for (const std::string& name : expand_host_list(list)) {
    if (!seen.insert(name).second) reject("{} is listed twice: remove one", name);
    Host& host = hosts.emplace_back(Host{.name = name});
    if (const size_t colon = name.find(':'); colon != std::string::npos) {
      int64_t port = 0;
      const char* end = name.data() + name.size();
      const bool whole = std::from_chars(name.data() + colon + 1, end, port).ptr == end;
      host.address.port = port_of(whole ? port : 0);
    }
  }
  if (hosts.empty()) reject("list the cluster's nodes, like \"n[001-800],gpu7\"");
  return hosts;
}

uint64_t memory_of(const toml::node& value, uint64_t machine_bytes) {
  const uint64_t bytes = size_of(value, machine_bytes);
  if (bytes < kMinMemoryBytes) reject("a node needs at least {}", format_size(kMinMemoryBytes));
  return bytes;
}

bool switch_of(const toml::node& value) {
  if (!value.is_boolean()) reject("write true or false, without quotes");
  return value.as_boolean()->get();
}

uid_t sealer_of(const toml::node& value) {
  const auto number = value.value_exact<int64_t>();
  return parse_sealer(number ? std::to_string(*number) : text_of(value, "refdata"));
}

gid_t group_of(const toml::node& value) {
  auto number = value.value_exact<int64_t>();
  if (!number) {
    const group* named = getgrnam(text_of(value, "paging").c_str());  // NOLINT(*-mt-unsafe)
    number = named != nullptr ? named->gr_gid : int64_t{-1};
  }
  if (*number < 0 || *number >= UINT32_MAX)
    reject("write the name of a group on this machine, or a number without quotes");
  return static_cast<gid_t>(*number);
}

IndexFolders indexes_of(const toml::node& value) {
  constexpr std::string_view kExample = "/data/indexes";
  const toml::array* list = value.as_array();
  if (list == nullptr) return {as_index_name(path_of(value, kExample))};
  IndexFolders folders;
  for (const toml::node& item : *list) folders.push_back(as_index_name(path_of(item, kExample)));
  return folders;
}

std::vector<std::string> servers_of(const toml::node& value) {
  const toml::array* list = value.as_array();
  if (list == nullptr) return {text_of(value, "nfs1")};
  std::vector<std::string> servers;
  for (const toml::node& item : *list) servers.push_back(text_of(item, "nfs1"));
  return servers;
}

std::vector<std::string> racks_of(const toml::node& value) {
  const toml::array* lists = value.as_array();
  if (lists == nullptr) return read_topology(path_of(value, "/etc/slurm/topology.conf"));
  std::vector<std::string> racks;
  for (const toml::node& item : *lists) racks.push_back(text_of(item, "n[001-064]"));
  return racks;
}

std::vector<std::string> cgroups_of(const toml::node& value) {
  constexpr std::string_view kExample = "/sys/fs/cgroup/memory/jobs/*";
  if (!value.is_array()) reject(R"(write a list, like ["slurm", "{}"], or [] for none)", kExample);
  std::vector<std::string> names;
  for (const toml::node& item : *value.as_array()) {
    const bool is_slurm = text_of(item, kExample) == "slurm";
    names.push_back(is_slurm ? "slurm" : (path_of(item, kExample) / "").parent_path().native());
  }
  return names;
}

std::filesystem::path run_dir_of(const toml::node& value) {
  std::filesystem::path path = path_of(value, kDefaultRunDir);
  if (path.native().size() > kMaxRunDirBytes) {
    reject("it holds sockets, so choose a path of at most {} bytes", kMaxRunDirBytes);
  }
  return path;
}

Config read_settings(const std::filesystem::path& file, uint64_t machine_bytes, bool is_node) {
  Config config{.memory_bytes = machine_bytes / 100 * kDefaultMemoryPercent,
                .keep_free_bytes = machine_bytes / 100 * kDefaultKeepFreePercent,
                .epoch = default_epoch(kUsualMachineBytes),
                .restart_wait = kDefaultRestartWait,
                .full_disk_wait = kDefaultFullDiskWait,
                .lift_cgroups = {"slurm"}};
  uint16_t port = kDefaultPort;
  using Value = const toml::node&;
  const std::map<std::string_view, std::function<void(Value)>> settings{
      {"hosts", [&](Value value) { config.hosts = hosts_of(value); }},
      // Settings are read in the order of their names, so the hosts are known.
      {"racks",
       [&](Value value) { is_node ? assign_racks(racks_of(value), config.hosts) : void(); }},
      {"port", [&](Value value) { port = port_of(value); }},
      {"max_gbps", [&](Value value) { config.max_gbps = number_of(value, 0.1, 800.0); }},
      {"dscp", [&](Value value) { config.dscp = number_of(value, 0, 63); }},
      {"mtu", [&](Value value) { config.mtu = number_of(value, 1280, 65535); }},
      {"memory", [&](Value value) { config.memory_bytes = memory_of(value, machine_bytes); }},
      {"keep_free", [&](Value value) { config.keep_free_bytes = size_of(value, machine_bytes); }},
      {"lend", [&](Value value) { config.lend = switch_of(value); }},
      {"always_borrow", [&](Value value) { config.always_borrow = switch_of(value); }},
      {"lend_when_busy", [&](Value value) { config.lend_when_busy = switch_of(value); }},
      {"page_on_old_kernel", [&](Value value) { config.page_on_old_kernel = switch_of(value); }},
      {"borrow", [&](Value value) { config.borrow_bytes = parse_borrow(text_of(value, "8G")); }},
      {"max_borrow",
       [&](Value value) { config.max_borrow_bytes = parse_borrow(text_of(value, "100G")); }},
      {"sealer", [&](Value value) { config.sealer = is_node ? sealer_of(value) : 0; }},
      {"userfaultfd_group",
       [&](Value value) { config.userfaultfd_group = is_node ? group_of(value) : 0; }},
      {"file_servers", [&](Value value) { config.file_servers = servers_of(value); }},
      {"indexes", [&](Value value) { config.indexes = indexes_of(value); }},
      {"epoch", [&](Value value) { config.epoch = parse_epoch(text_of(value, "5s")); }},
      {"restart_wait",
       [&](Value value) { config.restart_wait = parse_duration(text_of(value, "2m")); }},
      {"full_disk_wait",
       [&](Value value) { config.full_disk_wait = parse_duration(text_of(value, "5m")); }},
      {"lift_cgroups", [&](Value value) { config.lift_cgroups = cgroups_of(value); }},
      {"run_dir", [&](Value value) { config.run_dir = run_dir_of(value); }},
      {"store_dir", [&](Value value) { config.store_dir = path_of(value, kDefaultStoreDir); }},
      {"key_file", [&](Value value) { config.key_file = path_of(value, kDefaultKeyFile); }},
  };

  toml::table table = parse_file(file, "memory = \"48G\"");
  config.programs = take_programs(table, file, OptionSource::site);
  for (const auto& [key, value] : table) {
    try {
      const auto setting = settings.find(key.str());
      if (setting == settings.end()) {
        std::string known;
        for (const auto& [name, apply] : settings) known += fmt::format(" {}", name);
        reject("{}. The settings are:{}",
               value.is_table() ? "the file has no sections but [[program]]" : "no such setting",
               known);
      }
      setting->second(value);
    } catch (const std::invalid_argument& error) {
      reject("{}:{}: {}: {}", file.native(), key.source().begin.line, key.str(), error.what());
    }
  }
  if (config.hosts.empty()) {
    reject("{}: it names no nodes: add a line like hosts = \"n[001-800]\"", file.native());
  }
  for (Host& host : config.hosts) {
    if (host.address.port == 0) host.address.port = port;
  }
  return config;
}

}  // namespace

// A file server may give the files of every machine's root, and of unknown users, to nobody.
uint32_t parse_sealer(std::string_view text) {
  constexpr uid_t kNobody = 65534;
  int64_t number = -1;
  if (std::from_chars(text.begin(), text.end(), number).ptr != text.end()) {
    const passwd* account = getpwnam(std::string(text).c_str());  // NOLINT(concurrency-mt-unsafe)
    number = account != nullptr ? account->pw_uid : int64_t{-1};
  }
  if (number < 0 || number >= UINT32_MAX - 1)
    reject("write the name or number of an account on this machine");
  if (number == kNobody) reject("choose an account of its own: too many can act as nobody");
  return static_cast<uid_t>(number);
}

Config read_config_file(const std::filesystem::path& file, uint64_t machine_bytes) {
  return read_settings(file, machine_bytes, true);
}

Config read_config_as_client(const std::filesystem::path& file) {
  return read_settings(file, uint64_t{1} << 62U, false);
}

}  // namespace pagelend
