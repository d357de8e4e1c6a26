#include "sim/shards/fakes.h"

#include "core/base/check.h"

namespace pagelend::sim {

using pager::Fault;
using pager::Range;
using Filled = pager::ProcessMemory::Filled;
using Status = pager::ProcessMemory::Status;

std::optional<FakeLane::Present> FakeLane::touch(const Fault& access) {
  const std::scoped_lock lock(mutex_);
  const auto found = present_.find(pager::round_down(access.address, kPageBytes));
  if (found != present_.end()) return found->second;
  waiting_.push_back(access.address);
  unread_.push_back(access);
  return std::nullopt;
}

void FakeLane::evict(uintptr_t page) {
  const std::scoped_lock lock(mutex_);
  present_.erase(page);
}

size_t FakeLane::waiting_threads() const {
  const std::scoped_lock lock(mutex_);
  return waiting_.size();
}

pager::Lane::Read FakeLane::read(std::span<Fault> room) {
  const std::scoped_lock lock(mutex_);
  if (has_event) return {Found::event};
  size_t count = 0;
  for (; count < room.size() && !unread_.empty(); unread_.pop_front())
    room[count++] = unread_.front();
  return {Found::faults, room.first(count)};
}

Filled FakeLane::install(Range range, Bytes bytes, bool is_writable) {
  const std::scoped_lock lock(mutex_);
  PL_CHECK(range.bytes() == kPageBytes && bytes.size() == kPageBytes);
  if (has_event) return {.status = Status::busy};
  const bool is_new =
      present_.try_emplace(range.start, Present{{bytes.begin(), bytes.end()}, is_writable}).second;
  return {.progress = is_new, .overlap = !is_new};
}

Filled FakeLane::map_image(Range range) { return install(range, read_image(range.start), false); }

void FakeLane::wake(Range range) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(waiting_, [&](uintptr_t at) { return range.contains(at); });
  std::erase_if(unread_, [&](const Fault& fault) { return range.contains(fault.address); });
}

void FakeShardLink::host(const PageName& name, PageBytes page) {
  hosted_[{name.set, name.index}] = {name.version, std::move(page)};
}

void FakeShardLink::answer_all() {
  for (const Ticket ticket : std::exchange(sent_, {})) {
    const PageName& name = open_.at(ticket);
    const auto found = hosted_.find({name.set, name.index});
    const bool is_right = found != hosted_.end() && found->second.first == name.version;
    answers_[ticket] = is_right ? found->second.second : PageBytes();
  }
}

bool FakeShardLink::ask(Ticket ticket, const Locator& locator, bool /*is_awaited*/) {
  if (open_.size() == window_) return false;
  PL_CHECK(open_.emplace(ticket, locator.name).second);
  batch_.push_back(ticket);
  return true;
}

void FakeShardLink::flush() {
  for (const Ticket ticket : std::exchange(batch_, {})) sent_.push_back(ticket);
}

void FakeShardLink::receive(const Answered& answered) {
  while (!answers_.empty()) {
    const auto answer = answers_.extract(answers_.begin());
    const PageName name = open_.extract(answer.key()).mapped();
    const auto end = answer.mapped().empty() ? ShardFetch::End::missing : ShardFetch::End::found;
    answered(answer.key(), answer.mapped(), {end, name.index, name.version});
  }
}

void FakeShardLink::forget(Ticket ticket) {
  open_.erase(ticket);
  answers_.erase(ticket);
  std::erase(batch_, ticket);
  std::erase(sent_, ticket);
}

}  // namespace pagelend::sim
