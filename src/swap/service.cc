#include "swap/service.h"

#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/signalfd.h>
#include <sys/sysinfo.h>

#include <csignal>
#include <fstream>

#include "admin/client.h"
#include "config/node_lock.h"
#include "os/descriptor_limit.h"
#include "os/units.h"
#include "store/scratch.h"
#include "swap/device.h"
#include "swap/jobs.h"
#include "swap/protocol.h"

namespace pagelend::swap {
namespace {

namespace fs = std::filesystem;

/// By default jobs can swap out four times the node's memory, and at least this much.
constexpr uint64_t kMinDefaultBytes = uint64_t{4} << 30U;
constexpr Duration kCheckInterval = 200ms;
constexpr const char* kTurnedOff = "kernel swap was turned off on its node";

NodeFacts facts_of(const fs::path& run_dir) {
  const Json facts = admin_call(run_dir, kFactsVerb);
  return {facts.at("memory_bytes"), run_dir, facts.at("store_dir").get<std::string>(),
          DiskModel{facts.at("simulated"), Duration(facts.at("latency_ns").get<int64_t>()),
                    facts.at("at_once"), facts.at("bytes_per_second")}};
}

// A full device ends only the job that needs more, and a full disk ends them all.
uint64_t default_bytes(const NodeFacts& node) {
  const uint64_t free = fs::space(node.store_dir).available;
  const uint64_t fitting = (free - std::min(free, Scratch::kAllowanceBytes)) / 2;
  return std::clamp(std::min(std::max(4 * node.memory_bytes, kMinDefaultBytes), fitting),
                    Device::kMinBytes, Device::kMaxBytes);
}

void check_machine(const MemoryCgroup& root) {
  if (geteuid() != 0) throw std::runtime_error("only root can turn swap on");
  if (const auto areas = areas_in_use(); !areas.empty()) {
    throw std::runtime_error(fmt::format(
        "this machine swaps to {0} already, and the kernel cannot keep two areas apart. If that is "
        "not pagelend's, turn it off first: swapoff {0}",
        areas.front()));
  }
  if (!fs::exists(root.path / "memory.stat")) {
    throw std::runtime_error(fmt::format("{} has no memory controller", root.path.native()));
  }
}

Fd catch_stop_signals() {
  (void)std::signal(SIGPIPE, SIG_IGN);
  (void)std::signal(SIGHUP, SIG_IGN);
  sigset_t stopping;
  sigemptyset(&stopping);
  sigaddset(&stopping, SIGTERM);
  sigaddset(&stopping, SIGINT);
  sigprocmask(SIG_BLOCK, &stopping, nullptr);
  return Fd(must(signalfd(-1, &stopping, SFD_CLOEXEC), "signalfd"));
}

/// Lives while jobs may enter and ask for their reports.
class Service {
 public:
  Service(const NodeFacts& node, Device& device, Fence& fence, int signals)
      : run_dir_(node.run_dir),
        device_(device),
        jobs_(loop_.timers(), node, device, fence),
        admin_(loop_, service_dir(run_dir_)),
        on_signal_(loop_, signals, EPOLLIN,
                   [this](uint32_t) {
                     on_signal_.set_events(0);
                     stop(kTurnedOff);
                   }),
        check_(loop_.timers(), [this] { check(); }) {
    admin_.on(kEnterVerb, [this](const Json& request, const Caller& caller) {
      jobs_.enter(request, caller);
      return Json::object();
    });
    admin_.on(kReportVerb, [this](const Json& request, const Caller& caller) {
      check();
      return jobs_.report(request, caller);
    });
    admin_.on(kStatusVerb, [this](const Json&, const Caller&) { return status(); });
    admin_.on(kOffVerb, [this](const Json& request, const Caller& caller) {
      caller.require_admin();
      if (jobs_.running() > 0 && !request.value("force", false)) {
        throw std::runtime_error(fmt::format(
            "jobs that may need it are running: {}. --force ends them", jobs_.running()));
      }
      stop(kTurnedOff);
      return status();
    });
    check_.soon();
  }

  EventLoop& loop() { return loop_; }

 private:
  void stop(const std::string& reason) {
    stopping_ = true;
    jobs_.end_all(reason);
    device_.let_reads_fail();
  }

  void check() {
    if (const std::string failure = device_.failure_for_jobs(); !failure.empty()) stop(failure);
    // The device does not know whose page it was.
    if (const uint64_t lost = device_.counters().lost; lost > device_.counters().lost_and_settled) {
      jobs_.end_running("its node's disk lost or damaged a page of the swap device");
      device_.settle_losses(lost);
    }
    if (!device_.is_on()) stop(kTurnedOff);
    // Nobody could reach us any more, as when a local cluster's folder has been deleted.
    if (access(service_dir(run_dir_).c_str(), F_OK) != 0) stop("its node's run_dir was deleted");
    // The last answer goes out in the turn after it was given.
    if (stopping_ && jobs_.are_reported() && std::exchange(is_done_, true)) loop_.stop();
    check_.start_in(kCheckInterval);
  }

  Json status() const {
    struct sysinfo machine = {};
    sysinfo(&machine);
    const ServerCounters& counters = device_.counters();
    return {
        {"pid", getpid()},
        {"device", device_.name()},
        {"size_bytes", device_.bytes()},
        {"used_bytes", (machine.totalswap - machine.freeswap) * machine.mem_unit},
        {"jobs", jobs_.running()},
        {"written", counters.written},
        {"read", {{"local", counters.local}, {"remote", counters.remote}, {"disk", counters.disk}}},
        {"lost", counters.lost}};
  }

  fs::path run_dir_;
  Device& device_;
  EventLoop loop_;
  Jobs jobs_;
  AdminServer admin_;
  Watch on_signal_;
  Timer check_;
  bool stopping_ = false;
  bool is_done_ = false;
};

}  // namespace

void run_service(const fs::path& run_dir, uint64_t device_bytes,
                 const std::function<void(Timers&)>& ready) {
  const MemoryCgroup root = MachineMemory().cgroups().front();
  check_machine(root);
  const NodeFacts node = facts_of(run_dir);
  if (device_bytes == 0) device_bytes = default_bytes(node);
  const Fd claim = claim_folder(service_dir(run_dir), 0755);
  const Fd signals = catch_stop_signals();
  raise_descriptor_limit();
  Device device(device_bytes, node);
  // We must be able to end jobs when the device has failed, or the machine is out of memory.
  must(mlockall(MCL_CURRENT | MCL_FUTURE | MCL_ONFAULT), "cannot lock memory");
  std::ofstream("/proc/self/oom_score_adj") << -1000;
  Fence fence(root);
  try {
    Service service(node, device, fence, signals.get());
    device.turn_on();
    spdlog::info("jobs swap to {}, of {}", device.name(), format_size(device.bytes()));
    ready(service.loop().timers());
    service.loop().run();
  } catch (const std::exception&) {
    if (!device.is_on()) fence.lift();
    throw;
  }
  const std::string failure = device.failure();
  device.turn_off();
  fence.lift();
  spdlog::info("swap is off");
  if (!failure.empty()) throw std::runtime_error("the swap device failed: " + failure);
}

}  // namespace pagelend::swap
