#include "heap/linux/installer.h"

#include <immintrin.h>

#include <algorithm>

namespace pagelend::pager {
namespace {

using Install = Installer::Install;
using Status = Userfault::Status;

/// A copy takes 3 µs. A worker that needs longer has lost its core, and the loop has other work.
constexpr Duration kLongestWaitToRead = 10us;
/// Each read holds the workers up, so faults are left to gather for this long while they work.
constexpr Duration kBetweenReads = 20us;
/// The buffers count among a node's tables, which get 0.5% of its memory.
constexpr size_t kPagesForEachBuffer = 512;

Time now() { return std::chrono::steady_clock::now(); }

Userfault::Filled copy(Userfault& userfault, const Install& install, Bytes page) {
  if (install.image != nullptr) {
    if (!page.empty() && !install.image->write(install.image_page, page))
      return {.status = Status::failed};
    for (const auto& other : install.also) other.memory->map_image(other.range);
    return userfault.map_image(install.range);
  }
  return userfault.fill(install.range, &page[install.offset], install.writable, false);
}

bool wakes(const Install& install, Userfault::Filled filled) {
  return install.waiters > 0 && filled.status == Status::done;
}

}  // namespace

Installer::Installer(WorkerPool& workers, size_t memory_pages)
    : workers_(workers),
      buffers_(std::clamp<size_t>(memory_pages / kPagesForEachBuffer, 1, kMostWaiting)) {
  workers_.add(*this);
}

Installer::~Installer() { workers_.remove(*this); }

void Installer::install(Client& client, Userfault& userfault, const Install& install, Bytes page) {
  workers_.progressed(page.size());
  if (Task* task = workers_.on_duty() && !buffers_.empty() ? ring_.vacancy() : nullptr) {
    task->client = &client;
    task->userfault = userfault;
    task->install = install;
    task->page = std::move(buffers_.back());
    buffers_.pop_back();
    task->page.assign(page.begin(), page.end());
    return ring_.post();
  }
  Userfault::Filled filled;
  workers_.carry([&] {
    filled = copy(userfault, install, page);
    if (wakes(install, filled)) userfault.wake(install.range);
  });
  client.installed(install, filled, page);
}

std::span<uffd_msg> Installer::read(Client& client, Userfault& userfault,
                                    std::span<uffd_msg> room) {
  if (ring_.empty()) return userfault.read(room);
  if (now() < next_read_ || !close_gate(now() + kLongestWaitToRead)) return {};
  report(&client);
  const std::span<uffd_msg> messages = userfault.read(room);
  const auto is_event = [](const uffd_msg& each) { return each.event != UFFD_EVENT_PAGEFAULT; };
  if (std::ranges::any_of(messages, is_event)) refuse_waiting(client);
  open_gate();
  next_read_ = now() + kBetweenReads;
  return messages;
}

void Installer::withdraw(Client& client) {
  if (ring_.empty()) return;
  while (!close_gate(now() + kLongestWaitToRead)) std::this_thread::yield();
  report(&client);
  refuse_waiting(client);
  open_gate();
}

bool Installer::has_work() const {
  return ring_.has_waiting() && (gate_.load(std::memory_order_relaxed) & kClosed) == 0;
}

bool Installer::run_one() {
  const bool passed = (gate_.fetch_add(1, std::memory_order_acquire) & kClosed) == 0;
  Task* task = passed ? ring_.take() : nullptr;
  std::optional<Userfault> to_wake;
  Range range;
  if (task != nullptr) {
    task->filled = copy(*task->userfault, task->install, task->page);
    if (wakes(task->install, task->filled)) to_wake = task->userfault;
    range = task->install.range;
    ring_.finish(*task);
  }
  gate_.fetch_sub(1, std::memory_order_release);
  if (to_wake) to_wake->wake(range);
  return task != nullptr;
}

// A gate that a read had to leave closed is opened here if that read is never repeated.
bool Installer::collect() {
  if (ring_.empty()) return false;
  if (gate_.load(std::memory_order_relaxed) == kClosed) open_gate();
  report(nullptr);
  return !ring_.empty();
}

bool Installer::close_gate(Time give_up) {
  gate_.fetch_or(kClosed, std::memory_order_acq_rel);
  while (gate_.load(std::memory_order_acquire) != kClosed) {
    if (now() > give_up) return false;
    _mm_pause();
  }
  return true;
}

void Installer::report(const Client* client) {
  ring_.collect([this, client](Task& task) {
    if (client != nullptr && task.client != client) return false;
    task.client->installed(task.install, task.filled, task.page);
    task.userfault.reset();
    buffers_.push_back(std::move(task.page));
    return true;
  });
}

// Tasks can be taken only in order, so the loop carries out those of other clients.
void Installer::refuse_waiting(const Client& client) {
  while (Task* task = ring_.take()) {
    std::erase_if(task->install.also, [&](const auto& other) { return other.client == &client; });
    task->filled = task->client == &client ? Userfault::Filled{.status = Status::busy}
                                           : copy(*task->userfault, task->install, task->page);
    if (wakes(task->install, task->filled)) task->userfault->wake(task->install.range);
    ring_.finish(*task);
  }
  report(&client);
}

}  // namespace pagelend::pager
