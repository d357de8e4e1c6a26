#include "heap/linux/installer.h"

#include <immintrin.h>

#include <algorithm>

#include "heap/linux/local_wakers.h"

namespace pagelend::pager {
namespace {

using Install = Installer::Install;
using Status = Userfault::Status;

constexpr Duration kCostOfCopy = 3us;
/// A worker takes this many of a stream's installs through the turnstile at once, and others
/// singly.
constexpr size_t kMostAtOnce = 8;
/// A worker that needs longer for those has lost its core, and the loop has other work.
constexpr Duration kLongestWaitToRead = 30us;
/// Each read holds the workers up, so faults are left to gather for this long while they work.
constexpr Duration kBetweenReads = 20us;
/// The kernel wakes a process's threads under one lock, on which more workers would only spin.
constexpr uint32_t kMostWaking = 2;

Time now() { return std::chrono::steady_clock::now(); }

Userfault::Filled copy(Userfault& userfault, const Install& install, Bytes page) {
  if (install.image != nullptr) {
    if (!page.empty() && !install.image->write(install.image_page, page))
      return {.status = Status::failed};
    return userfault.map_image(install.range);
  }
  return userfault.fill(install.range, &page[install.offset], install.writable, false);
}

bool wakes(const Install& install, const Userfault::Filled& filled) {
  return install.waiters > 0 && filled.status == Status::done;
}

}  // namespace

Installer::Installer(EventLoop& loop)
    : workers_(loop.workers()),
      buffers_(loop.buffers()),
      local_wakers_(std::make_unique<LocalWakers>(loop)) {
  workers_.add(*this);
}

Installer::~Installer() { workers_.remove(*this); }

void Installer::expect_wait(const Userfault& userfault, pid_t process, const Fault& fault) {
  if (!fault.protection && local_wakers_->pay()) local_wakers_->expect(userfault, process, fault);
}

void Installer::wake(const Userfault& userfault, Range range) {
  local_wakers_->wake(userfault, range);
}

// A client that hears of an install without waiters has them woken itself.
void Installer::install(Client& client, Userfault& userfault, const Install& install, Bytes page) {
  const bool awaited = install.waiters > 0;
  const bool is_woken_locally = local_wakers_->take(userfault, install);
  const Duration cost = kCostOfCopy + (awaited ? WorkerPool::kCostOfWaking : 0us);
  if (Task* task = workers_.takes(cost, awaited) ? ring_.vacancy() : nullptr) {
    if (!page.empty()) task->buffer = buffers_.hold(page);
    if (page.empty() || task->buffer) {
      task->client = &client;
      task->userfault = &userfault;
      task->install = install;
      if (is_woken_locally) task->install.waiters = 0;
      task->page = {task->buffer.get(), page.size()};
      const bool follows = std::exchange(last_end_, install.range.end) == install.range.start;
      if (is_stream_.load(std::memory_order_relaxed) != follows) is_stream_ = follows;
      return ring_.post();
    }
  }
  const Userfault::Filled filled = copy(userfault, install, page);
  if (wakes(install, filled)) userfault.wake(install.range);
  client.installed(install, filled, page);
}

void Installer::read(Client& client, const std::function<bool()>& read) {
  if (ring_.empty()) return void(read());
  if (now() < next_read_) return;
  report(&client);
  if (!close_turnstile(now() + kLongestWaitToRead)) return;
  report(&client);
  if (read()) refuse_waiting(client);
  open_turnstile();
  next_read_ = now() + kBetweenReads;
}

void Installer::withdraw(Client& client) {
  if (ring_.empty()) return;
  while (!close_turnstile(now() + kLongestWaitToRead)) std::this_thread::yield();
  report(&client);
  refuse_waiting(client);
  open_turnstile();
}

bool Installer::is_staffed() const { return waking_ >= kMostWaking; }

// A read is over much sooner than a nap.
bool Installer::pass_turnstile() {
  uint32_t turnstile = turnstile_.load(std::memory_order_relaxed);
  for (Time give_up = kNever;; turnstile = turnstile_.load(std::memory_order_relaxed)) {
    if (turnstile < kClosed &&
        turnstile_.compare_exchange_weak(turnstile, turnstile + 1, std::memory_order_acquire))
      return true;
    give_up = std::min(give_up, now() + kLongestWaitToRead);
    if (now() > give_up) return false;
    _mm_pause();
  }
}

// Neighbours in neighbouring buffers take one call. What that leaves out goes by itself. If it is
// late, each may have come, and the next try finds out.
void Installer::copy_all(std::span<Task* const> tasks) {
  const auto is_plain = [](const Task* task) {
    return task->install.image == nullptr && task->install.range.bytes() == kPageBytes;
  };
  const auto are_apart = [&](const Task* one, const Task* next) {
    return !is_plain(one) || !is_plain(next) || one->client != next->client ||
           one->install.range.end != next->install.range.start ||
           one->install.writable != next->install.writable ||
           std::to_address(one->page.end()) != next->page.data();
  };
  while (!tasks.empty()) {
    const auto last = std::ranges::adjacent_find(tasks, are_apart);
    const std::span run(tasks.begin(), last == tasks.end() ? last : last + 1);
    tasks = tasks.subspan(run.size());
    Userfault::Filled whole{.status = Status::failed};
    if (const Task& first = *run.front(); run.size() > 1) {
      whole = first.userfault->fill({first.install.range.start, run.back()->install.range.end},
                                    first.page.data(), first.install.writable, false);
    }
    constexpr uint64_t kBoth = 3;
    for (Task* task : run) {
      const uint64_t halves = std::exchange(whole.halves, whole.halves >> 2U) & kBoth;
      task->filled = whole.late        ? Userfault::Filled{.status = Status::busy, .progress = true}
                     : halves == kBoth ? Userfault::Filled{}
                                       : copy(*task->userfault, task->install, task->page);
      task->filled.halves |= halves;
      task->filled.progress |= halves != 0;
    }
  }
}

bool Installer::run_one() {
  if (!pass_turnstile()) return false;
  std::array<Task*, kMostAtOnce> room{};
  const std::span<Task*> tasks = ring_.take(std::span(room).first(is_stream_ ? kMostAtOnce : 1));
  copy_all(tasks);
  std::array<std::optional<std::pair<Userfault, Range>>, kMostAtOnce> to_wake;
  for (size_t next = 0; Task * task : tasks) {
    if (wakes(task->install, task->filled))
      to_wake.at(next++).emplace(*task->userfault, task->install.range);
    ring_.finish(*task);
  }
  turnstile_.fetch_sub(1, std::memory_order_release);
  for (auto& sleeper : to_wake) {
    if (!sleeper) break;
    ++waking_;
    sleeper->first.wake(sleeper->second);
    --waking_;
  }
  return !tasks.empty();
}

// A turnstile that a read had to leave closed is opened here if that read is never repeated.
bool Installer::collect() {
  if (ring_.empty()) return false;
  if (turnstile_.load(std::memory_order_relaxed) == kClosed) open_turnstile();
  report(nullptr);
  return !ring_.empty();
}

bool Installer::close_turnstile(Time give_up) {
  turnstile_.fetch_or(kClosed, std::memory_order_acq_rel);
  while (turnstile_.load(std::memory_order_acquire) != kClosed) {
    if (now() > give_up) return false;
    _mm_pause();
  }
  return true;
}

void Installer::report(const Client* client) {
  ring_.collect([this, client](Task& task) {
    if (client != nullptr && task.client != client) return false;
    task.client->installed(task.install, task.filled, task.page);
    task.buffer.reset();
    return true;
  });
}

// Tasks can be taken only in order, so the loop carries out those of other clients.
void Installer::refuse_waiting(const Client& client) {
  while (Task* task = ring_.take()) {
    task->filled = task->client == &client ? Userfault::Filled{.status = Status::busy}
                                           : copy(*task->userfault, task->install, task->page);
    if (wakes(task->install, task->filled)) task->userfault->wake(task->install.range);
    ring_.finish(*task);
  }
  report(&client);
}

}  // namespace pagelend::pager
