#include "cluster/layout.h"

#include <netinet/in.h>
#include <sys/stat.h>

#include <algorithm>
#include <numeric>

#include "admin/protocol.h"
#include "config/host_list.h"
#include "config/node_lock.h"
#include "core/epochs/epochs.h"
#include "os/text_file.h"
#include "wire/key_file.h"

namespace pagelend {

NLOHMANN_JSON_SERIALIZE_ENUM(Injected::Disk, {{Injected::Disk::hdd, "hdd"},
                                              {Injected::Disk::nvme, "nvme"},
                                              {Injected::Disk::none, "none"}})

namespace {

namespace fs = std::filesystem;

constexpr const char* kDescription = "cluster.json";
constexpr const char* kKey = "key";
constexpr const char* kUplinks = "uplinks";
constexpr std::string_view kLongestRunDir = "/node9999/run";

fs::path short_path_to(const fs::path& dir) {
  if (dir.native().size() + kLongestRunDir.size() <= kMaxRunDirBytes) return dir;
  uint64_t hash = 0;
  for (const char letter : dir.native()) hash = mix(hash + static_cast<uint8_t>(letter));
  return fmt::format("/tmp/pagelend-{:016x}", hash);
}

/// A host of 0 stands for all.
bool is_free(Address address) {
  const Fd probe(must(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "cannot open a socket"));
  const sockaddr_in name{
      .sin_family = AF_INET, .sin_port = htons(address.port), .sin_addr = {htonl(address.host)}};
  if (bind(probe.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name) == 0) return true;
  if (errno != EADDRINUSE) must(-1, "cannot find a free port");
  return false;
}

/// Each cluster draws its own 127.X.0.0/16 and its own port, below the ephemeral ones.
Address draw_first_address() {
  std::random_device random;
  while (true) {
    const Address first{.host = (127U << 24U) | ((1 + random() % 254) << 16U) | 1U,
                        .port = static_cast<uint16_t>(10000 + random() % 22000)};
    if (is_free({.port = first.port})) return first;
  }
}

/// Volumes know their witnesses by address, so a folder's next cluster gets those of its last.
Address choose_first_address(const fs::path& dir) {
  if (!exists(dir / kDescription)) return draw_first_address();
  const Address last = ClusterLayout::open(dir).address(0);
  return is_free(last) ? last : draw_first_address();
}

/// Other users run jobs on the cluster, whatever the umask of whoever starts it.
void make_open_folder(const fs::path& folder) {
  if (exists(folder)) return;
  make_open_folder(folder.parent_path());
  fs::create_directory(folder);
  permissions(folder, fs::perms{0755});
}

void check_vacant(const fs::path& dir) {
  if (!exists(dir) || is_empty(dir)) return;
  if (!exists(dir / kDescription)) {
    throw std::runtime_error(
        fmt::format("{} holds other files: choose a new or empty folder", dir.native()));
  }
  const ClusterLayout old = ClusterLayout::open(dir);
  if (std::ranges::any_of(old.all_nodes(),
                          [&](size_t node) { return old.pid(node).has_value(); })) {
    throw std::runtime_error(
        fmt::format("a cluster is running in {0}: end it with 'pagelend cluster down --dir {0}'",
                    dir.native()));
  }
}

}  // namespace

ClusterLayout::ClusterLayout(const fs::path& dir, ClusterOptions options, Address first)
    : dir_(canonical(dir)),
      short_dir_(short_path_to(dir_)),
      options_(std::move(options)),
      first_(first) {}

ClusterLayout ClusterLayout::create(const fs::path& dir, const ClusterOptions& options) {
  check_vacant(dir);
  make_open_folder(absolute(dir));
  ClusterLayout layout(dir, options, choose_first_address(dir));
  const Json description{{"nodes", options.nodes},
                         {"memory_bytes", options.memory_bytes},
                         {"lend", options.lend},
                         {"always_borrow", options.always_borrow},
                         {"sealer", options.sealer},
                         {"indexes", options.indexes},
                         {"epoch_ns", options.epoch.count()},
                         {"restart_wait_ns", options.restart_wait.count()},
                         {"full_disk_wait_ns", options.full_disk_wait.count()},
                         {"net_delay_ns", options.injected.net_delay.count()},
                         {"disk", options.injected.disk},
                         {"link_gbps", options.injected.link_gbps},
                         {"workers", options.injected.workers},
                         {"racks", options.injected.racks},
                         {"uplink_gbps", options.injected.uplink_gbps},
                         {"first_host", layout.first_.host},
                         {"port", layout.first_.port}};
  replace_text_file(dir / kDescription, to_text(description, 2) + '\n', 0644);
  fs::remove(dir / kUplinks);
  fs::remove(dir / kKey);
  generate_key_file(dir / kKey);
  for (const size_t node : layout.all_nodes()) {
    make_open_folder(layout.node_dir(node));
    fs::remove(layout.faults_file(node));
  }
  return layout;
}

ClusterLayout ClusterLayout::open(const fs::path& dir) {
  if (!exists(dir / kDescription)) {
    throw std::runtime_error(
        fmt::format("{} holds no cluster: start one with 'pagelend cluster up'", dir.native()));
  }
  try {
    const Json description = Json::parse(read_text_file(dir / kDescription));
    const auto time = [&](const char* key) { return Duration(description.at(key).get<int64_t>()); };
    return {dir,
            {.nodes = description.at("nodes"),
             .memory_bytes = description.at("memory_bytes"),
             .lend = description.at("lend"),
             .always_borrow = description.value("always_borrow", false),
             .epoch = time("epoch_ns"),
             .restart_wait = Duration(description.value("restart_wait_ns", int64_t{0})),
             .full_disk_wait = Duration(description.value("full_disk_wait_ns", int64_t{0})),
             .sealer = description.value("sealer", 0U),
             .indexes = description.value("indexes", IndexFolders()),
             .injected = {.net_delay = time("net_delay_ns"),
                          .disk = description.at("disk"),
                          .link_gbps = description.value("link_gbps", Injected().link_gbps),
                          .workers = description.value("workers", 0U),
                          .racks = description.value("racks", size_t{0}),
                          .uplink_gbps = description.value("uplink_gbps", 0.0)}},
            {.host = description.at("first_host"), .port = description.at("port")}};
  } catch (const Json::exception& error) {
    throw std::runtime_error(
        fmt::format("{} is damaged: {}", (dir / kDescription).native(), error.what()));
  }
}

std::vector<size_t> ClusterLayout::all_nodes() const {
  std::vector<size_t> nodes(size());
  std::iota(nodes.begin(), nodes.end(), 0);
  return nodes;
}

std::vector<size_t> ClusterLayout::parse_nodes(const std::vector<std::string>& lists) const {
  std::vector<size_t> nodes;
  for (const std::string& list : lists) {
    std::ranges::copy(expand_numbers(list), std::back_inserter(nodes));
  }
  for (const size_t node : nodes) check(node);
  std::ranges::sort(nodes);
  nodes.erase(std::unique(nodes.begin(), nodes.end()), nodes.end());
  return nodes;
}

Config ClusterLayout::config(size_t node) const {
  Config config{
      .self = node,
      .memory_bytes = options_.memory_bytes,
      .lend = options_.lend,
      // This model is for taking the disk out of a test of lending.
      .always_borrow = options_.always_borrow || options_.injected.disk == Injected::Disk::none,
      .sealer = options_.sealer,
      .indexes = options_.indexes,
      .epoch = options_.epoch > 0s ? options_.epoch : default_epoch(options_.memory_bytes),
      .restart_wait = options_.restart_wait,
      .full_disk_wait = options_.full_disk_wait,
      .run_dir = run_dir(node),
      .store_dir = store_dir(node),
      .state_dir = node_dir(node) / "state",
      .key_file = dir_ / kKey,
      .injected = options_.injected};
  for (const size_t other : all_nodes()) {
    config.hosts.push_back({fmt::format("node{}", other), address(other)});
    if (const size_t racks = options_.injected.racks; racks > 0)
      config.hosts.back().rack = static_cast<uint32_t>(other * racks / size());
  }
  config.injected.value().uplinks_file = dir_ / kUplinks;
  return config;
}

Address ClusterLayout::address(size_t node) const {
  return {static_cast<uint32_t>(first_.host + node), first_.port};
}

fs::path ClusterLayout::run_dir(size_t node) const {
  return short_dir_ / node_dir(node).filename() / "run";
}

std::vector<AdminRequest> ClusterLayout::requests(const std::vector<size_t>& nodes,
                                                  const std::string& verb,
                                                  const Json& arguments) const {
  std::vector<AdminRequest> all;
  all.reserve(nodes.size());
  for (const size_t node : nodes) all.push_back({run_dir(node), verb, arguments});
  return all;
}

std::optional<pid_t> ClusterLayout::pid(size_t node) const {
  return claimant_of(node_dir(node) / "run");
}

void ClusterLayout::link() const {
  if (short_dir_ == dir_ || symlink(dir_.c_str(), short_dir_.c_str()) == 0) return;
  struct stat status{};
  must(lstat(short_dir_.c_str(), &status), "cannot create {}", short_dir_.native());
  if (!S_ISLNK(status.st_mode) || status.st_uid != geteuid() || read_symlink(short_dir_) != dir_) {
    throw std::runtime_error(
        fmt::format("{} is in the way: remove it, or choose a shorter --dir", short_dir_.native()));
  }
}

void ClusterLayout::remove_sockets() const {
  for (const size_t node : all_nodes()) fs::remove_all(node_dir(node) / "run");
  if (short_dir_ != dir_) fs::remove(short_dir_);
}

void ClusterLayout::check(size_t node) const {
  if (node < size()) return;
  throw std::runtime_error(
      fmt::format("there is no node {}: this cluster has nodes 0 to {}", node, size() - 1));
}

fs::path ClusterLayout::node_dir(size_t node) const {
  check(node);
  return dir_ / fmt::format("node{}", node);
}

}  // namespace pagelend
