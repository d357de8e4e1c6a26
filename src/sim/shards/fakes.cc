#include "sim/shards/fakes.h"

#include "core/base/check.h"

namespace pagelend::sim {

using pager::KernelMessage;
using pager::Range;

const PageBytes* FakeLane::touch(uintptr_t address) {
  const auto found = present_.find(pager::round_down(address, kPageBytes));
  if (found != present_.end()) return &found->second;
  waiting_.push_back(address);
  messages_.push_back({.fault = {.address = address}});
  return nullptr;
}

void FakeLane::unmap(Range range) {
  present_.erase(present_.lower_bound(range.start), present_.lower_bound(range.end));
  messages_.push_back({.kind = KernelMessage::Kind::unmap, .range = range});
  ++unread_events_;
}

std::span<KernelMessage> FakeLane::read(std::span<KernelMessage> room) {
  PL_CHECK(!has_open_event_);
  size_t count = 0;
  for (; count < room.size() && !messages_.empty() && !has_open_event_; messages_.pop_front()) {
    room[count++] = messages_.front();
    has_open_event_ = messages_.front().kind != KernelMessage::Kind::fault;
  }
  if (has_open_event_) --unread_events_;
  return room.first(count);
}

pager::ProcessMemory::Filled FakeLane::install(Range range, Bytes bytes, bool /*is_writable*/) {
  PL_CHECK(!has_open_event_ && range.bytes() == kPageBytes && bytes.size() == kPageBytes);
  if (unread_events_ > 0) return {.status = pager::ProcessMemory::Status::busy};
  const bool is_new = present_.try_emplace(range.start, bytes.begin(), bytes.end()).second;
  return {.progress = is_new, .overlap = !is_new};
}

void FakeLane::wake(Range range) {
  std::erase_if(waiting_, [&](uintptr_t at) { return at >= range.start && at < range.end; });
}

void FakePages::offer(uint64_t key, const Locator& locator) {
  const std::scoped_lock lock(mutex_);
  Entry& entry = entries_[key];
  PL_CHECK(entry.state == State::loops || entry.state == State::resident);
  entry.state = State::offered;
  entry.locator = locator;
}

bool FakePages::take_back(uint64_t key) {
  const std::scoped_lock lock(mutex_);
  State& state = entries_[key].state;
  if (state == State::offered || state == State::claimed) state = State::loops;
  return state != State::installing;
}

bool FakePages::is_resident(uint64_t key) const {
  const std::scoped_lock lock(mutex_);
  const auto found = entries_.find(key);
  return found != entries_.end() && found->second.state == State::resident;
}

std::optional<pager::PageClaim> FakePages::claim(uintptr_t address) {
  const std::scoped_lock lock(mutex_);
  const uint64_t key = address / kPageBytes;
  Entry& entry = entries_[key];
  if (entry.state != State::offered) return {};
  entry.state = State::claimed;
  return pager::PageClaim{.key = key,
                          .serial = ++entry.serial,
                          .range = {key * kPageBytes, (key + 1) * kPageBytes},
                          .locator = entry.locator};
}

bool FakePages::commit(const pager::PageClaim& claim) {
  const std::scoped_lock lock(mutex_);
  Entry& entry = entries_.at(claim.key);
  if (entry.serial != claim.serial || entry.state != State::claimed) return false;
  entry.state = State::installing;
  return true;
}

void FakePages::finish(const pager::PageClaim& claim, bool was_installed) {
  const std::scoped_lock lock(mutex_);
  Entry& entry = entries_.at(claim.key);
  const bool is_current = entry.serial == claim.serial;
  PL_CHECK(!was_installed || (is_current && entry.state == State::installing));
  if (is_current && (entry.state == State::claimed || entry.state == State::installing))
    entry.state = was_installed ? State::resident : State::loops;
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
