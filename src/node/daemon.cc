#include "node/daemon.h"

#include <malloc.h>
#include <spdlog/async.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/signalfd.h>

#include <csignal>

#include "ahead/launcher.h"
#include "cluster/faults.h"
#include "config/node_lock.h"
#include "config/resolve.h"
#include "node/controls.h"
#include "node/handover.h"
#include "node/headroom.h"
#include "node/own_cores.h"
#include "node/service_manager.h"
#include "os/descriptor_limit.h"
#include "os/time_slice.h"
#include "os/units.h"
#include "status/late_names.h"
#include "swap/node_share.h"

namespace pagelend {
namespace {

constexpr Duration kOrphanCheckInterval = 5s;
/// A window of replies passes through the heap, whose top would otherwise go to the kernel and back
/// for each. Footprint returns it once it is idle.
constexpr int kKeptHeapBytes = 2 << 20;
constexpr size_t kMostUnwrittenLogLines = 128;

/// Call it before any thread starts.
Fd prepare_process() {
  raise_descriptor_limit();
  mallopt(M_TRIM_THRESHOLD, kKeptHeapBytes);
  ask_for_short_time_slices();
  (void)std::signal(SIGPIPE, SIG_IGN);
  (void)std::signal(SIGHUP, SIG_IGN);
  (void)std::signal(SIGXFSZ, SIG_IGN);
  sigset_t ending;
  sigemptyset(&ending);
  sigaddset(&ending, SIGTERM);
  sigaddset(&ending, SIGINT);
  must(sigprocmask(SIG_BLOCK, &ending, nullptr), "sigprocmask");
  return Fd(must(signalfd(-1, &ending, SFD_CLOEXEC), "signalfd"));
}

// The log may be on a disk that is frozen, so a thread of its own writes it.
bool start_log() {
  spdlog::init_thread_pool(kMostUnwrittenLogLines, 1);
  spdlog::set_default_logger(spdlog::create_async_nb<spdlog::sinks::stderr_sink_mt>("node"));
  spdlog::set_pattern("%Y-%m-%d %T.%e %l: %v");
  return true;
}

bool start_launcher() try {
  ahead::start_launcher();
  return true;
} catch (const std::system_error& error) {
  spdlog::warn("jobs get no run-ahead until the node restarts: {}", error.what());
  return false;
}

// A destructor would give up a job's links or records halfway through a change. This frame
// passes for the stack's last, so an exception finds no handler, and aborts where it is thrown.
[[gnu::noinline]] void run_without_unwinding(const std::function<void()>& work) {
  asm volatile(".cfi_undefined rip");
  work();
  asm volatile(".cfi_restore rip");
}

/// What a site's node and a local cluster's have in common.
struct Daemon {
  explicit Daemon(const Config& config)
      : run_claim(claim_folder(config.run_dir, 0755)),
        store_claim(claim_folder(config.store_dir, 0700)),
        holder(config.run_dir, run_claim.get(), config.restart_wait),
        inheritance(std::make_unique<holder::Inheritance>(config.run_dir)),
        node(loop, config, inheritance->estate()),
        controls(node, swap_share),
        end_on_signal(loop, signals.get(), EPOLLIN, [this](uint32_t) {
          end_on_signal.set_events(0);
          node.volumes.shut_down([this] { handover.leave(); });
        }) {}

  /// `progressed` is called now and then, on another thread, while jobs are being taken over.
  void run(const std::function<void()>& progressed = {}) {
    const Config& config = node.config;
    spdlog::info("{} is node {} of {}, at {}:{}, with {}", config.hosts[config.self].name,
                 config.self, config.hosts.size(), dotted(config.address().host),
                 config.address().port, format_size(config.memory_bytes));
    run_without_unwinding([&] {
      handover.take_over(std::move(inheritance), progressed);
      loop.run();
    });
    spdlog::info("stopping");
  }

  Fd signals = prepare_process();
  Fd run_claim;
  Fd store_claim;
  holder::Holder holder;
  bool has_log = start_log();
  bool has_launcher = start_launcher();
  std::unique_ptr<holder::Inheritance> inheritance;
  EventLoop loop;
  Node node;
  Handover handover{node, holder};
  swap::NodeShare swap_share{loop, node.cache, node.disk, node.admin, node.config.run_dir};
  Controls controls;
  LateNames late_names{loop, node.config.hosts,
                       [this](size_t unknown) {
                         spdlog::info("more names resolve now; hosts with no address: {}", unknown);
                         node.cache.epochs.set_seeds(node.config.addresses());
                         node.cache.epochs.set_racks(node.config.racks());
                         node.volumes.set_seeds(node.config.addresses());
                       },
                       [this](const Address& address) {
                         // A local cluster's names are none that a name server should know.
                         return !node.config.injected && address != node.config.address() &&
                                std::ranges::count(node.cache.epochs.members(), address,
                                                   &Peer::address) == 0;
                       }};
  OwnCores own_cores{node};
  Watch end_on_signal;
};

}  // namespace

void serve_site_node(const Config& config) {
  Daemon daemon(config);
  Timers& timers = daemon.loop.timers();
  Headroom headroom(timers, daemon.node.cache.memory,
                    std::bind_front(&Lender::shed, &daemon.node.cache.lender), MachineMemory(),
                    config.keep_free_bytes);
  headroom.growing = [&](size_t pages) { daemon.node.cache.epochs.expect_growth(pages); };
  const ServiceManager service_manager(timers);
  daemon.run([&] { service_manager.feed(); });
}

void serve_local_node(const ClusterLayout& layout, size_t number) {
  Daemon daemon(layout.config(number));
  Node& node = daemon.node;
  const auto apply_faults = [&] {
    const NodeFaults faults = load_faults(layout, number);
    node.transport.set_faults(faults.network);
    node.disk.inject(faults.disk);
  };
  apply_faults();
  node.admin.on(kLoadFaultsVerb, [&](const Json&, const Caller& caller) {
    caller.require_admin();
    apply_faults();
    return Json::object();
  });
  node.admin.on(kPowerLossVerb, [&](const Json& request, const Caller& caller) {
    caller.require_admin();
    node.disk.lose_power(request.at("seed"));
    (void)raise(SIGKILL);
    return Json::object();
  });

  // Without its folder, `cluster down` could never find this process.
  Timer end_if_orphaned(daemon.loop.timers(), [&] {
    if (access(layout.dir().c_str(), F_OK) != 0) daemon.loop.stop();
    end_if_orphaned.start_in(kOrphanCheckInterval);
  });
  end_if_orphaned.start_in(kOrphanCheckInterval);
  daemon.run();
}

}  // namespace pagelend
