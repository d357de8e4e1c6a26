#include "swap/device.h"

#include <fcntl.h>
#include <linux/loop.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/swap.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <fstream>
#include <thread>

#include "os/processes.h"
#include "os/socket_pair.h"
#include "swap/blocks.h"
#include "swap/fuse_file.h"

namespace pagelend::swap {
namespace {

/// The kernel then discards each cluster of slots as it becomes free, which frees lenders' memory.
constexpr int kDiscardFreedPages = SWAP_FLAG_DISCARD | 0x40000;
constexpr int kServerExitMilliseconds = 5000;
constexpr int kTimeToEndJobsMilliseconds = 10'000;

/// The first block of a swap area, as mkswap(8) writes it.
struct Header {
  std::array<char, 1024> boot_block{};
  uint32_t version = 1;
  uint32_t last_block = 0;
  uint32_t bad_blocks = 0;
  std::array<char, 16> uuid{};
  std::array<char, 16> label{"pagelend"};
  std::array<char, 3018> unused{};
  std::array<char, 10> magic{'S', 'W', 'A', 'P', 'S', 'P', 'A', 'C', 'E', '2'};
};
static_assert(sizeof(Header) == kBlockBytes);

}  // namespace

std::vector<std::string> areas_in_use() {
  std::vector<std::string> names;
  std::ifstream table("/proc/swaps");
  for (std::string line; std::getline(table, line);) {
    if (line.starts_with('/')) names.push_back(line.substr(0, line.find_first_of(" \t")));
  }
  return names;
}

Device::Device(uint64_t bytes, const NodeFacts& node) : bytes_(bytes / kBlockBytes * kBlockBytes) {
  void* shared = mmap(nullptr, sizeof(ServerCounters), PROT_READ | PROT_WRITE,
                      MAP_SHARED | MAP_ANONYMOUS | MAP_LOCKED, -1, 0);
  must(shared == MAP_FAILED ? -1 : 0, "cannot lock memory for the swap server");
  counters_ = new (shared) ServerCounters;
  FuseMount mount;
  start_server(std::move(mount.connection), node);
  const std::string path = fmt::format("/proc/self/fd/{}", mount.root.get());
  struct stat status = {};
  // The kernel learns the file's size by this.
  if (stat(path.c_str(), &status) != 0) {
    throw std::runtime_error("the swap server did not start: " + failure());
  }
  attach_loop(Fd(must(open(path.c_str(), O_RDWR | O_DIRECT | O_CLOEXEC), "cannot open its file")));
  write_header();
}

void Device::start_server(Fd fuse_connection, const NodeFacts& node) {
  servers_connection_ = fuse_connection.get();
  server_ = must(fork(), "cannot start the swap server");
  if (server_ == 0) {
    // The file system must end with its last user, and signals for our group must miss the server.
    const auto kept = static_cast<unsigned>(fuse_connection.get());
    close_range(STDERR_FILENO + 1, kept - 1, 0);
    close_range(kept + 1, ~0U, 0);
    setsid();
    serve(std::move(fuse_connection), bytes_, node, *counters_);
  }
}

void Device::attach_loop(const Fd& file) {
  const Fd control(must(open("/dev/loop-control", O_RDWR | O_CLOEXEC), "there is no loop device"));
  const loop_config config{.fd = static_cast<uint32_t>(file.get()),
                           .block_size = kBlockBytes,
                           .info = {.lo_flags = LO_FLAGS_AUTOCLEAR | LO_FLAGS_DIRECT_IO}};
  for (;;) {
    const int number = must(ioctl(control.get(), LOOP_CTL_GET_FREE), "no loop device is free");
    name_ = fmt::format("/dev/loop{}", number);
    loop_ = Fd(must(open(name_.c_str(), O_RDWR | O_CLOEXEC), "cannot open {}", name_));
    if (ioctl(loop_.get(), LOOP_CONFIGURE, &config) == 0) break;
    if (errno != EBUSY) must(-1, "cannot set up {}", name_);
  }
  must(fchmod(loop_.get(), S_IRUSR | S_IWUSR), "cannot keep users out of {}", name_);
  // The kernel discards, and reads ahead by address, only on a device that does not seek. Its
  // throttling of writes would take a lender's delay for congestion.
  const auto queue = std::filesystem::path("/sys/block") / name_.substr(5) / "queue";
  std::ofstream(queue / "rotational") << 0;
  std::ofstream(queue / "scheduler") << "none";
  std::ofstream(queue / "wbt_lat_usec") << 0;
}

void Device::write_header() const {
  const Header header{.last_block = static_cast<uint32_t>(bytes_ / kBlockBytes - 1)};
  must(pwrite(loop_.get(), &header, sizeof header, 0), "cannot write to {}", name_);
  must(fsync(loop_.get()), "cannot write to {}", name_);
}

std::string Device::failure() const {
  if (counters_->failure[0] != 0) return counters_->failure.data();
  // No job can see an error of the server's death before we know of it.
  return stat_of(server_).is_exiting() ? "its server was killed" : "";
}

std::string Device::failure_for_jobs() const {
  const std::string cause = failure();
  return cause.empty() ? cause : "its node's swap device has failed: " + cause;
}

bool Device::is_on() const { return std::ranges::count(areas_in_use(), name_) > 0; }

void Device::turn_on() {
  must(swapon(name_.c_str(), kDiscardFreedPages), "cannot swap to {}", name_);
  hold_connection();
}

// A read that failed would give one process SIGBUS. But the service itself may be waiting for the
// dead device, as it lowers a limit, so another thread gives the connection up in the end.
void Device::hold_connection() {
  Fd server = open_process(server_);
  Fd connection(static_cast<int>(syscall(SYS_pidfd_getfd, server.get(), servers_connection_, 0)));
  if (!connection) spdlog::warn("cannot hold the server's connection, so its death gives SIGBUS");
  Fd release;
  std::tie(release, holds_connection_) = make_socket_pair();
  std::thread([server = std::move(server), connection = std::move(connection),
               release = std::move(release)] {
    std::array<pollfd, 2> ends{{{release.get(), POLLIN}, {server.get(), POLLIN}}};
    while (poll(ends.data(), ends.size(), -1) < 1) continue;
    poll(ends.data(), 1, kTimeToEndJobsMilliseconds);
  }).detach();
}

void Device::let_reads_fail() {
  settle_losses(UINT64_MAX);
  holds_connection_ = {};
}

void Device::turn_off() {
  let_reads_fail();
  if (is_on()) must(swapoff(name_.c_str()), "cannot stop swapping to {}", name_);
  loop_ = {};
  await_server();
}

// It stays for as long as somebody else has the loop device open.
void Device::await_server() const {
  const Fd server = open_process(server_);
  pollfd exit{.fd = server.get(), .events = POLLIN};
  if (poll(&exit, 1, kServerExitMilliseconds) == 1) waitpid(server_, nullptr, 0);
}

}  // namespace pagelend::swap
