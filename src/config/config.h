#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "abi/names.h"
#include "core/epochs/racks.h"
#include "heap/options/job_options.h"
#include "seal/index_folders.h"

namespace pagelend {

inline constexpr const char* kDefaultConfigFile = "/etc/pagelend/pagelend.toml";
inline constexpr const char* kDefaultKeyFile = "/etc/pagelend/key";
inline constexpr const char* kDefaultRunDir = "/run/pagelend";
inline constexpr const char* kDefaultStoreDir = "/var/lib/pagelend";
inline constexpr uint16_t kDefaultPort = 7468;

/// The file in run_dir that says which volumes have answered writes that are not saved yet.
inline constexpr const char* kPromisesFile = "promises";
/// The folder in run_dir that has those writes.
inline constexpr const char* kUnsavedFolder = "unsaved";

/// No run_dir is longer, which leaves 46 bytes for the name of a unix socket in it.
inline constexpr size_t kMaxRunDirBytes = 60;
inline constexpr size_t kMaxHosts = 20000;
inline constexpr uint64_t kMinMemoryBytes = uint64_t{4} << 20U;

/// A member of the cluster. Its number is its position in Config::hosts.
struct Host {
  std::string name;
  /// Zero if the name does not resolve.
  Address address;
  std::optional<uint32_t> rack;
};

/// What a local cluster puts between its nodes and their network and disks.
struct Injected {
  enum class Disk : uint8_t { none, nvme, hdd };
  static constexpr unsigned kMaxLinkGbps = 800;

  /// The shortest round trip. Zero also lifts the link's limit.
  Duration net_delay = 150us;
  Disk disk = Disk::hdd;
  unsigned link_gbps = 10;
  /// Unless it is zero, so many threads always serve pages. That lets small tests reach them.
  unsigned workers = 0;
  /// Zero if the nodes are in none.
  size_t racks = 0;
  /// Of each rack, each way. Zero is no limit.
  double uplink_gbps = 0;
  std::filesystem::path uplinks_file;
};

/// All that one node is told. Whoever makes one has checked it.
struct Config {
  std::vector<Host> hosts;
  /// This node's number.
  size_t self = 0;

  /// Bounds all page data on the node.
  uint64_t memory_bytes = 0;
  /// Hosted pages are dropped to leave this much to programs outside the node.
  uint64_t keep_free_bytes = 0;
  /// False: evictions go to disk only, and nothing is hosted.
  bool lend = true;
  /// True: pages go to lenders even if the node's own disk is quicker, which spares that disk the
  /// reads. That gain was not measured. It is off because jobs are then slower: kraken2 on `nvme`
  /// took 7.1 to 7.9 s against 3.9 to 4.4. Turn it on where other work needs the disk, or to test
  /// lenders. See journal/decisions/quick-disks.md.
  bool always_borrow = false;
  /// True: it hosts as much while its own work keeps all cores busy as when they are idle. That
  /// gain was not measured. It is off because serving then slows that work by more than 3%. Turn it
  /// on where most spare memory is on busy nodes with few cores. See
  /// journal/decisions/scheduler.md.
  bool lend_when_busy = false;
  /// The most that a job may keep on lenders unless it asks for an amount.
  std::optional<uint64_t> borrow_bytes;
  /// The most that one user's jobs on this node keep there together, whatever they ask for.
  std::optional<uint64_t> max_borrow_bytes;
  /// The account whose seals all users share, as they do root's.
  uint32_t sealer = 0;
  /// The files in these are indexes for all users, and need no seal.
  IndexFolders indexes;
  /// These, and those in /etc/fstab, tell a seal's true owner even where they are mounted nosuid.
  std::vector<std::string> file_servers;
  /// The longest that an epoch lasts. The same on all nodes.
  Duration epoch{};
  /// How long jobs wait for the next daemon when theirs has gone. With zero they end at once.
  Duration restart_wait{};
  /// How long jobs wait for room in a full backing store, before one of them is ended.
  Duration full_disk_wait{};
  /// The cgroups of v1 whose limits the node may lift: patterns of paths, or "slurm".
  std::vector<std::string> lift_cgroups;
  /// If there is one, only root and its members may start jobs that get a userfaultfd.
  std::optional<uint32_t> userfaultfd_group;
  /// True: the agent pages jobs on a kernel without UFFDIO_MOVE, such as 6.1, where they otherwise
  /// need kernel swap. It is off because a correct program can get a wrong byte that way. Turn it
  /// on to try programs whose results you can check. See
  /// journal/bugs/old-kernels-give-wrong-bytes.md.
  bool page_on_old_kernel = false;

  /// The most Gb/s of pages that the node fetches, and that it pushes. Zero for no cap.
  double max_gbps = 0;
  /// The class of service in its packets.
  int dscp = 0;
  /// No packet is longer, whatever the routes say.
  std::optional<int> mtu;

  /// For sockets. It exists when the node is built, and every user can enter it.
  std::filesystem::path run_dir = kDefaultRunDir;
  /// The backing store. It exists when the node is built, and only the daemon's user can enter it.
  std::filesystem::path store_dir = kDefaultStoreDir;
  /// Has what must not be restored with an old copy of the store. If it is empty, run_dir has.
  std::filesystem::path state_dir;
  std::filesystem::path key_file = kDefaultKeyFile;

  /// The site's entries. Each `pagelend run` reads them, and brings them with its job.
  OptionRules programs;

  /// Set on the nodes of a local cluster, and never from a configuration file.
  std::optional<Injected> injected;

  Address address() const { return hosts.at(self).address; }
  /// The addresses of all hosts that have one, this node's included.
  std::vector<Address> addresses() const;
  Racks racks() const;
  std::vector<std::string> names() const;
  std::optional<size_t> number_of(Address address) const;
};

}  // namespace pagelend
