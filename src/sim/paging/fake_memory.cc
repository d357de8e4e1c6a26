#include "sim/paging/fake_memory.h"

#include <cstring>

#include "sim/world/dice.h"

namespace pagelend::sim {

using pager::KernelMessage;
using Status = FakeMemory::Status;

Status FakeMemory::begin_call() {
  process_.threads.overlap();
  if (process_.is_dead()) return Status::dead;
  return process_.is_changing() ? Status::busy : Status::done;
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
    return copy(range, kept.data(), true, true);
  });
}

FakeMemory::Filled FakeMemory::zero(Range range) {
  return attempt([this, range] { return copy(range, nullptr, true, true); });
}

std::span<const KernelMessage> FakeMemory::read(Client& client) {
  if (is_stalled_ || (!queue_.empty() && chance(host_.world().random, 0.2))) return {};
  report(client);
  messages_.clear();
  while (const auto message = process_.read()) {
    messages_.push_back(*message);
    process_.threads.overlap();
  }
  const auto is_event = [](const KernelMessage& each) {
    return each.kind != KernelMessage::Kind::fault;
  };
  if (std::ranges::any_of(messages_, is_event)) withdraw(client);
  return messages_;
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
    return copy(install.range, &kept[install.offset], install.writable, false);
  });
  if (install.waiters > 0 && filled.status == Status::done) wake(install.range);
  return filled;
}

// One request to the kernel ends at a page that is present, and at the end of a mapping.
FakeMemory::Filled FakeMemory::copy(Range range, const std::byte* bytes, bool writable,
                                    bool wakes) {
  Filled filled;
  bool asks_again = true;
  for (size_t index = 0; index < range.bytes() / kOsPageBytes; ++index) {
    const uintptr_t address = range.start + index * kOsPageBytes;
    if (asks_again) filled.status = begin_call();
    OsPage& page = process_.at(address);
    if (filled.status == Status::done && !page.is_watched) filled.status = Status::unmapped;
    if (filled.status != Status::done) break;
    asks_again = page.frame || process_.at(address + kOsPageBytes).mapping != page.mapping;
    if (page.frame) {
      filled.overlap = true;
      continue;
    }
    page.frame = process_.new_frame();
    page.is_protected = !writable;
    if (bytes != nullptr)
      std::memcpy(page.frame->words.data(), bytes + index * kOsPageBytes, kOsPageBytes);
    filled.progress = true;
    if (index < 64) filled.halves |= uint64_t{1} << index;
    if (wakes) wake({address, address + kOsPageBytes});
  }
  if (filled.overlap || filled.status == Status::unmapped) wake(range);
  if (filled.overlap) verdict_.probe("kernel: install met a present page");
  if (filled.status == Status::busy) verdict_.probe("kernel: install refused for an event");
  process_.threads.overlap();
  return filled;
}

Status FakeMemory::unprotect(Range range) {
  return attempt([this, range] { return Filled{lift_protection(range)}; }).status;
}

Status FakeMemory::lift_protection(Range range) {
  Status status = begin_call();
  if (status != Status::done) return status;
  for (uintptr_t address = range.start; address < range.end; address += kOsPageBytes) {
    OsPage& page = process_.at(address);
    page.is_protected = false;
    if (!page.is_watched) status = Status::unmapped;
  }
  wake(range);
  process_.threads.overlap();
  return status;
}

std::optional<bool> FakeMemory::watch(Range range) {
  const Status status = attempt([this, range] {
                          if (begin_call() == Status::dead) return Filled{Status::dead};
                          for (OsPage& page : process_.pages(range))
                            page.is_watched = page.is_mapped;
                          return Filled{};
                        }).status;
  if (status == Status::late || status == Status::busy) return std::nullopt;
  return status == Status::done;
}

std::optional<bool> FakeMemory::watches_as_one(Range range) {
  const Status status = status_at(range);
  return status != Status::busy ? std::optional(status != Status::unmapped) : std::nullopt;
}

Status FakeMemory::status_at(Range range) {
  const Status status = attempt([this] { return Filled{begin_call()}; }).status;
  if (status == Status::late) return Status::busy;
  if (status != Status::done) return status;
  for (uintptr_t address = range.start; address < range.end; address += kOsPageBytes) {
    const OsPage& page = process_.at(address);
    if (!page.is_watched || page.mapping != process_.at(range.start).mapping)
      return Status::unmapped;
  }
  return Status::done;
}

}  // namespace pagelend::sim
