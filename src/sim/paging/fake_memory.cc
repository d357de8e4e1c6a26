#include "sim/paging/fake_memory.h"

#include <ranges>

#include "sim/world/dice.h"

namespace pagelend::sim {

using pager::KernelMessage;
using Status = FakeMemory::Status;

namespace {

/// A shard can also lose its core before a gate, and after it.
class PausingLane final : public pager::Lane {
 public:
  PausingLane(FakeProcess& process, std::shared_ptr<Lane> lane)
      : process_(process), lane_(std::move(lane)) {}

  Read read(std::span<pager::Fault> room) override {
    return pausing([&] { return lane_->read(room); });
  }
  FakeMemory::Filled install(Range range, Bytes bytes, bool is_writable) override {
    process_.dwell_on(range.start);
    return pausing([&] { return lane_->install(range, bytes, is_writable); });
  }
  FakeMemory::Filled map_image(Range range) override { return lane_->map_image(range); }
  void wake(Range range) override { lane_->wake(range); }
  int fd() const override { return lane_->fd(); }

 private:
  template <class Call>
  static std::invoke_result_t<Call> pausing(Call call) {
    Fiber::may_pause();
    auto result = call();
    Fiber::may_pause();
    return result;
  }

  FakeProcess& process_;
  std::shared_ptr<Lane> lane_;
};

}  // namespace

FakeMemory::FakeMemory(Host& host, Verdict& verdict, FakeProcess& process, Pace pace, double queued,
                       std::function<void(const char*)> fail)
    : host_(host),
      verdict_(verdict),
      process_(process),
      pace_(pace),
      queued_(queued),
      inboxes_(host.context().timers, userfault_, std::move(fail)) {
  if (process.stripes.lanes == 0) return;
  std::vector<pager::BlockingUserfault> lanes;
  for (const FakeUserfault& lane : process.userfaults | std::views::drop(1))
    lanes.emplace_back(Fd(lane.number()));
  calls().add_lanes(std::move(lanes));
  FakePoll::next = &poll_;
  inboxes_.add_lanes();
  FakePoll::next = nullptr;
  calls().set_stripes(process.stripes);
}

bool FakeMemory::is_readable() const { return FakeFile::find(inboxes_.fd())->is_readable(); }

bool FakeMemory::hides_event() const {
  return is_mid_fork() || std::ranges::any_of(calls().lanes(), [](const auto& lane) {
           return lane.gate().has_unheard() || lane.gate().is_being_read();
         });
}

std::vector<std::shared_ptr<pager::Lane>> FakeMemory::lanes() {
  std::vector<std::shared_ptr<pager::Lane>> lanes = inboxes_.lanes();
  for (auto& lane : lanes) lane = std::make_shared<PausingLane>(process_, lane);
  return lanes;
}

template <class Call>
FakeMemory::Filled FakeMemory::attempt(const Call& call) {
  if (is_stalled_) return {.status = Status::busy};
  World& world = host_.world();
  if (!chance(world.random, 0.01)) return call();
  verdict_.probe("kernel: call met the mapping lock");
  is_stalled_ = true;
  const auto result = std::make_shared<Filled>();
  const Duration wait = pace_.draw(world.random) + (chance(world.random, 0.05) ? 5ms : 0ms);
  world.scheduler.in(wait, lifetime_.guard([this, call, result] {
    *result = call();
    is_stalled_ = false;
    wake_all();
  }));
  return {.status = Status::late, .late = result};
}

FakeMemory::Filled FakeMemory::fill(Range range, Bytes bytes) {
  return attempt([this, range, kept = std::vector(bytes.begin(), bytes.end())] {
    return calls().fill(range, kept.data(), true);
  });
}

FakeMemory::Filled FakeMemory::zero(Range range) {
  return attempt([this, range] { return calls().fill_with_zeros(range); });
}

std::span<const KernelMessage> FakeMemory::read(Client& client) {
  inboxes_.clear();
  if (is_stalled_ || (!queue_.empty() && chance(host_.world().random, 0.2))) return {};
  report(client);
  if (inboxes_.gather()) withdraw(client);
  return inboxes_.messages();
}

void FakeMemory::install(Client& client, const Install& install, Bytes page) {
  World& world = host_.world();
  if (!chance(world.random, queued_)) {
    return client.installed(install, carry_out(install, page), page);
  }
  queue_.push_back({++installs_, install, {page.begin(), page.end()}});
  world.scheduler.in(pace_.draw(world.random), lifetime_.guard([this, &client, number = installs_] {
    work_on(client, number);
  }));
}

void FakeMemory::work_on(Client& client, uint64_t number) {
  const auto queued = std::ranges::find(queue_, number, &Queued::number);
  if (queued == queue_.end()) return;
  queued->filled = carry_out(queued->install, queued->page);
  World& world = host_.world();
  world.scheduler.in(pace_.draw(world.random),
                     lifetime_.guard([this, &client] { host_.turn([&] { report(client); }); }));
}

void FakeMemory::withdraw(Client& client) {
  for (Queued& queued : queue_) {
    if (queued.filled) continue;
    verdict_.probe("kernel: install withdrawn");
    queued.filled = {.status = Status::busy};
  }
  report(client);
}

void FakeMemory::report(Client& client) {
  for (auto at = queue_.begin(); at != queue_.end();) {
    if (at->filled) client.installed(at->install, *at->filled, at->page);
    at = at->filled ? queue_.erase(at) : std::next(at);
  }
}

FakeMemory::Filled FakeMemory::carry_out(const Install& install, Bytes page) {
  const Filled filled = attempt([this, install, kept = std::vector(page.begin(), page.end())] {
    return calls().fill(install.range, &kept[install.offset], install.writable, false);
  });
  if (install.waiters > 0 && filled.status == Status::done) wake(install.range);
  return filled;
}

Status FakeMemory::unprotect(Range range) {
  return attempt([this, range] { return Filled{calls().make_writable(range)}; }).status;
}

std::optional<bool> FakeMemory::watch(Range range) {
  const auto call = [this, range] {
    return Filled{calls().watch(range) ? Status::done : Status::failed};
  };
  const Status status = attempt(call).status;
  if (status == Status::late || status == Status::busy) return std::nullopt;
  return status == Status::done;
}

std::optional<bool> FakeMemory::watches_as_one(Range range) {
  const Status status = status_at(range);
  return status != Status::busy ? std::optional(status != Status::unmapped) : std::nullopt;
}

Status FakeMemory::status_at(Range range) {
  const Status status = attempt([this, range] { return Filled{calls().status_at(range)}; }).status;
  return status == Status::late ? Status::busy : status;
}

}  // namespace pagelend::sim
