#include "swap/server.h"

#include <malloc.h>
#include <sched.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/prctl.h>

#include <csignal>
#include <fstream>
#include <map>

#include "os/machine_memory.h"
#include "swap/area.h"
#include "swap/blocks.h"
#include "swap/daemon_set.h"
#include "swap/fuse_file.h"
#include "swap/protocol.h"

namespace pagelend::swap {
namespace {

using Request = FuseFile::Request;

constexpr size_t kRequestPages = FuseFile::kMaxRequestBytes / kPageBytes;
/// So that answers are not held up by a long queue of requests.
constexpr int kRequestsPerTurn = 32;
constexpr Duration kLookInterval = 10ms;

// The kernel waits for this process when memory is short, so it must never wait for the kernel.
void become_independent_of_reclaim() {
  // Code that had to be read later would need its file system.
  must(mlockall(MCL_CURRENT), "cannot lock the swap server's memory");
  must(mlockall(MCL_CURRENT | MCL_FUTURE | MCL_ONFAULT), "cannot lock the swap server's memory");
  std::ofstream("/proc/self/oom_score_adj") << -1000;
  mallopt(M_TRIM_THRESHOLD, -1);
  mallopt(M_MMAP_MAX, 0);
  // The kernel's allocations for such a task never wait for swap.
  const bool never_swaps = prctl(PR_SET_IO_FLUSHER, 1, 0, 0, 0) == 0;
  // Those for a real-time task take from a reserve that other programs cannot reach, before they
  // reclaim anything. That is no help against a cgroup's limit.
  const sched_param lowest{.sched_priority = 1};
  const bool has_reserve = sched_setscheduler(0, SCHED_RR, &lowest) == 0;
  const MachineMemory machine;
  if (!never_swaps && (!has_reserve || machine.read().total < machine.installed())) {
    throw std::runtime_error(
        "it could deadlock when memory is short. It needs CAP_SYS_RESOURCE, or else real-time "
        "priority and a cgroup without a memory limit");
  }
  if (!never_swaps) spdlog::warn("the swap server lacks CAP_SYS_RESOURCE, and relies on priority");
  if (!has_reserve) spdlog::warn("the swap server has no real-time priority");
}

class Server : SetOpener {
 public:
  Server(Fd fuse_connection, uint64_t device_bytes, const NodeFacts& node, ServerCounters& counters)
      : counters_(counters),
        socket_(node.run_dir / kPageSocket),
        memory_(loop_.timers(), node.memory_bytes / kPageBytes, kPageBytes),
        store_(node.store_dir),
        area_(loop_, node.store_dir, node.disk,
              {store_.device(), store_.number(),
               [this](uint64_t bytes) { return store_.reserve(bytes); }},
              [this] { watch_.set_events(EPOLLIN); }),
        scratch_(loop_.timers(), memory_, area_, *this,
                 [this](const std::string& reason) { fail(reason); }),
        blocks_(memory_, scratch_),
        file_(std::move(fuse_connection), device_bytes),
        watch_(loop_, file_.fd(), EPOLLIN, [this](uint32_t events) { take_requests(events); }) {
    // The scratch file sizes its writes by the whole node's memory, of which little is ours.
    memory_.force_charge(memory_.usable() - transit_bytes(node.memory_bytes) / 2 / kPageBytes);
  }

  void run() { loop_.run(); }

 private:
  struct Read {
    Request request;
    Time began;
    std::vector<std::byte> data;
    size_t awaited = 0;
    bool lost = false;
    bool is_damaged = false;
    bool waited = false;
  };

  std::unique_ptr<PrivateSet> open(Backing& backing) override {
    return std::make_unique<DaemonSet>(loop_, memory_, backing, socket_);
  }

  bool has_failed() const { return counters_.failure[0] != 0; }

  bool is_full() const { return memory_.room() < kRequestPages; }
  // The file system may be waiting for a task that is waiting for us. The kernel keeps a page whose
  // write fails, and tries again later.
  bool refuses_writes() const { return has_failed() || (is_full() && area_.is_starved()); }

  // What has been written stays readable.
  void fail(const std::string& reason) {
    reason.copy(counters_.failure.data(), counters_.failure.size() - 1);
    watch_.set_events(EPOLLIN);
  }

  void take_requests(uint32_t events) {
    if ((events & EPOLLERR) != 0) return loop_.stop();
    for (int taken = 0; taken < kRequestsPerTurn; ++taken) {
      if (is_full() && !refuses_writes()) return await_room();
      const std::optional<Request> request = file_.take();
      if (!request) break;
      start(*request);
    }
  }

  void await_room() {
    watch_.set_events(0);
    memory_.charge(kRequestPages, [this] {
      memory_.release(kRequestPages);
      watch_.set_events(EPOLLIN);
    });
  }

  void start(const Request& request) {
    if ((request.offset | request.bytes) % kBlockBytes != 0) return file_.fail(request.id, EINVAL);
    const auto first = static_cast<Block>(request.offset / kBlockBytes);
    const auto count = static_cast<Block>(request.bytes / kBlockBytes);
    if (request.kind == Request::Kind::read) return read(request, first, count);
    if (request.kind == Request::Kind::discard) {
      blocks_.discard(first, count);
      return file_.succeed(request);
    }
    if (refuses_writes()) return file_.fail(request.id, EIO);
    for (Block i = 0; i < count; ++i) {
      blocks_.write(first + i, request.data.subspan(i * kBlockBytes, kBlockBytes));
    }
    if (first != 0) counters_.written += count;
    file_.succeed(request);
  }

  void read(const Request& request, Block first, Block count) {
    const auto read = std::make_shared<Read>(
        Read{request, loop_.timers().now(), std::vector<std::byte>(request.bytes), count});
    for (Block i = 0; i < count; ++i) {
      blocks_.read(first + i, [this, read, i](const Fetched& block) { arrived(*read, i, block); });
    }
  }

  void arrived(Read& read, Block position, const Fetched& block) {
    std::copy(block.bytes.begin(), block.bytes.end(), &read.data[position * kBlockBytes]);
    if (block.outcome == Outcome::local) ++counters_.local;
    if (block.outcome == Outcome::remote) ++counters_.remote;
    if (block.outcome == Outcome::disk) ++counters_.disk;
    read.waited = read.waited || block.outcome != Outcome::local;
    // udev probes a new device, and nothing can be lost before anything has been swapped out.
    if (block.bytes.empty() && counters_.written > 0) {
      read.lost = true;
      read.is_damaged |= block.outcome == Outcome::damaged;
    }
    if (--read.awaited > 0) return;
    if (read.is_damaged) {
      damaged_.emplace(++counters_.lost, read.request.id);
      return fail_damaged_.soon();
    }
    if (read.lost) return file_.fail(read.request.id, EIO);
    file_.succeed(read.request, read.data);
    if (read.waited) counters_.waits.add(loop_.timers().now() - read.began);
  }

  // The error gives one process SIGBUS, so it waits until the service has ended the jobs.
  void fail_damaged() {
    const uint64_t settled = getppid() == service_ ? counters_.lost_and_settled : UINT64_MAX;
    for (; !damaged_.empty() && damaged_.begin()->first <= settled;
         damaged_.erase(damaged_.begin()))
      file_.fail(damaged_.begin()->second, EIO);
    if (!damaged_.empty()) fail_damaged_.start_in(kLookInterval);
  }

  ServerCounters& counters_;
  std::filesystem::path socket_;
  EventLoop loop_;
  Memory memory_;
  RawStore store_;
  Area area_;
  Scratch scratch_;
  Blocks blocks_;
  FuseFile file_;
  Watch watch_;
  pid_t service_ = getppid();
  /// Requests, by their place among the lost.
  std::map<uint64_t, uint64_t> damaged_;
  Timer fail_damaged_{loop_.timers(), [this] { fail_damaged(); }};
};

}  // namespace

void serve(Fd fuse_connection, uint64_t device_bytes, const NodeFacts& node,
           ServerCounters& counters) {
  sigset_t all;
  sigfillset(&all);
  sigprocmask(SIG_BLOCK, &all, nullptr);
  prctl(PR_SET_NAME, "page-swap");
  try {
    become_independent_of_reclaim();
    Server server(std::move(fuse_connection), device_bytes, node, counters);
    server.run();
    _exit(0);
  } catch (const std::exception& error) {
    std::string_view(error.what()).copy(counters.failure.data(), counters.failure.size() - 1);
    _exit(1);
  }
}

}  // namespace pagelend::swap
