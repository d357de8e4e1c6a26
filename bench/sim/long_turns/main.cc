// sim_long_turns GIB: the longest turn of any loop around a lender of that size. These are the
// product's own owner, lender and mirrors, with pages of 32 bytes on the simulator's network.
// A lender that is quiet for about 10 ms is passed over, and after about 50 it is lost.

#include <fmt/format.h>

#include <ctime>

#include "core/owner/owner.h"
#include "core/replicas/replicator.h"
#include "sim/world/cheap_cipher.h"
#include "sim/world/fake_backing.h"
#include "sim/world/host.h"

namespace pagelend {
namespace {

constexpr size_t kBytes = 32;
constexpr Duration kEpoch = 2s;

struct InTurn : Placement {
  bool would_place(Age /*age*/) override { return true; }
  std::optional<Peer> draw(size_t /*pages*/, Age /*age*/) override {
    return lenders[++turn % lenders.size()];
  }
  std::optional<Peer> draw_among(const std::function<bool(const Peer&)>& suits) override {
    for (size_t draws = 0; draws < lenders.size(); ++draws) {
      if (const Peer lender = lenders[++turn % lenders.size()]; suits(lender)) return lender;
    }
    return std::nullopt;
  }
  bool spend(const Peer& /*lender*/, Age /*age*/) override { return true; }
  void heard(const Peer& /*lender*/, size_t /*room*/, size_t /*refused*/) override {}
  void silent(const Peer& /*lender*/) override {}
  bool scarce() const override { return false; }

  std::vector<Peer> lenders;
  size_t turn = 0;
};

struct Node {
  Node(sim::World& world, sim::NodeIndex node, size_t pages)
      : host(world, node), memory(host.context().timers, pages, kBytes) {
    lender.set_terms({.intake = size_t{1} << 30U});
  }
  sim::Host host;
  Memory memory;
  Lender lender{host.context(), memory, kEpoch};
  InTurn others;
  Borrowing borrowing{host.context(), memory, others};
};

double cpu_ms() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) * 1e3 + static_cast<double>(time.tv_nsec) / 1e6;
}

class Trial {
 public:
  explicit Trial(size_t pages) : pages_(pages), large_(world_, 1, pages + pages / 16) {
    for (sim::NodeIndex node = 2; node < 11; ++node) {
      mirrors_.push_back(std::make_unique<Node>(world_, node, pages / 2));
      large_.others.lenders.push_back(mirrors_.back()->host.peer());
    }
    placement_.lenders = {large_.host.peer()};
  }

  void run() {
    const std::vector<std::byte> page(kBytes, std::byte{1});
    for (PageIndex index = 0; index < pages_;) {
      for (int batch = 0; batch < 1024; ++batch)
        set_->evicted(index++, memory_.copy_to_frame(page), 0);
      watch(1s, [&] { return owner_.counters().pushed >= index; });
    }
    watch(1h, [this] { return is_copied(); });
    tell("the lender fills");
    const auto fullest = std::ranges::max_element(
        mirrors_, {}, [](const auto& mirror) { return mirror->memory.replicas(); });
    std::erase(large_.others.lenders, (*fullest)->host.peer());
    fullest->reset();
    watch(1h, [this] { return is_copied(); });
    tell("a mirror dies, and others take its part");
    world_.network.isolate({0});
    watch(20s, [] { return false; });
    tell("the owner is cut off");
    world_.network.heal();
    watch(20s, [] { return false; });
    tell("it is back");
    set_.reset();
    watch(1h, [this] { return large_.memory.hosted() == 0; });
    tell("its job ends");
  }

 private:
  bool is_copied() const {
    size_t copies = 0;
    for (const auto& mirror : mirrors_) copies += mirror ? mirror->memory.replicas() : 0;
    return copies >= pages_ - pages_ / 100;
  }
  void watch(Duration limit, const std::function<bool()>& is_done) {
    double before = cpu_ms();
    const auto look = [&] {
      const double now = cpu_ms();
      longest_ms_ = std::max(longest_ms_, now - std::exchange(before, now));
      return is_done();
    };
    world_.run_until(look, limit);
  }
  void tell(std::string_view event) {
    fmt::print("{}: longest turn {:.1f} ms, with {} pages hosted, {}all copied\n", event,
               std::exchange(longest_ms_, 0), large_.memory.hosted(), is_copied() ? "" : "not ");
  }

  size_t pages_;
  sim::World world_{1, kBytes};
  Node large_;
  std::vector<std::unique_ptr<Node>> mirrors_;
  Replicator replicator_{large_.host.context(), large_.lender, large_.borrowing.links,
                         large_.others};
  sim::Host host_{world_, 0};
  Memory memory_{host_.context().timers, 8192, kBytes};
  ResidentSet resident_{host_.context(), memory_};
  InTurn placement_;
  sim::CheapCipher cipher_{7, sim::CheapCipher::Audit::none};
  Owner owner_{host_.context(), memory_, resident_, placement_, cipher_, kEpoch};
  sim::FakeDisk disk_{host_.context()};
  sim::FakeBacking backing_{disk_, 1};
  std::unique_ptr<PrivateSet> set_ = owner_.open(backing_);
  double longest_ms_ = 0;
};

}  // namespace
}  // namespace pagelend

// NOLINTNEXTLINE(bugprone-exception-escape): a trial that throws is to abort.
int main(int argc, char** argv) {
  const std::span arguments(argv, static_cast<size_t>(argc));
  const size_t gib = argc > 1 ? std::strtoul(arguments[1], nullptr, 10) : 16;
  pagelend::Trial((gib << 30U) / pagelend::kPageBytes).run();
}
