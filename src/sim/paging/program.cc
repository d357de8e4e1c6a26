#include "sim/paging/program.h"

#include <fmt/format.h>

#include "sim/world/dice.h"

namespace pagelend::sim {
namespace {

constexpr Words kZeros{};

}  // namespace

void Program::start(bool is_forked) {
  steps_left_ = is_forked ? habits_.steps / one_of(world_.random, {4, 10, 40}) : habits_.steps;
  process_.running_threads = 1;
  process_.refuses_raw_growth = habits_.refuses_raw_growth;
  process_.threads.start(main(is_forked));
}

std::optional<std::pair<Duration, std::string_view>> Program::longest_step() const {
  std::optional<std::pair<Duration, std::string_view>> longest;
  for (const Thread& thread : threads_) {
    if (!thread.doing.empty() && (!longest || thread.began < longest->first))
      longest = {thread.began, thread.doing};
  }
  return longest;
}

Task Program::main(bool is_forked) {
  Thread& first = threads_.emplace_back(Thread{.id = 1});
  begin(first, "program: start");
  co_await agent_.attach(is_forked);
  for (size_t left = is_forked ? 0 : habits_.heap_os_pages; left > 0;) {
    const size_t os_pages = between(world_.random, 1, left);
    co_await map(first, os_pages);
    left -= os_pages;
  }
  const size_t threads = is_forked ? between(world_.random, 1, habits_.threads) : habits_.threads;
  for (; process_.running_threads < threads; ++process_.running_threads) {
    process_.threads.start(run(threads_.emplace_back(Thread{.id = threads_.back().id + 1})));
  }
  co_await run(first);
}

Task Program::run(Thread& thread) {
  while (steps_left_ > 0) {
    --steps_left_;
    co_await step(thread);
    thread.doing = {};
    co_await process_.threads.sleep(between(world_.random, 0ns, habits_.think));
  }
  thread.doing = {};
  if (--process_.running_threads == 0 || (habits_.exits_abruptly && forking_ == 0))
    job_.exited(number_);
}

Task Program::step(Thread& thread) {
  // Changes are most likely to go wrong beside a fork.
  if (chance(world_.random, process_.latch_has_event() ? 0.7 : habits_.changes))
    return change(thread, draw_address());
  if (process_.contested != 0 && chance(world_.random, habits_.meddling))
    return meddle(thread, std::exchange(process_.contested, 0));
  if (chance(world_.random, habits_.pins)) return lend_to_kernel(thread);
  if (chance(world_.random, forking_ > 0 ? 0.3 : habits_.forks) && job_.admit_fork())
    return fork(thread);
  return walk(thread);
}

void Program::begin(Thread& thread, std::string_view doing) {
  verdict_.probe(doing);
  thread.began = world_.now();
  thread.doing = doing;
}

Task Program::meddle(Thread& thread, uintptr_t address) {
  last_changed_ = address;
  const bool is_mapped = process_.at(address).is_mapped;
  Task step = is_mapped ? change(thread, address) : map(thread, 2);
  co_await step;
  co_await access(thread, address, !is_mapped);
}

// A walk enters each page at its edge, as the pager expects of one.
Task Program::walk(Thread& thread) {
  Random& random = world_.random;
  const bool down = chance(random, 0.2);
  const double writes = chance(random, 0.5)              ? habits_.writes
                        : chance(random, habits_.writes) ? 1
                                                         : 0;
  uintptr_t address = draw_address() + (down ? kOsPageBytes - 1 : 0);
  for (uint64_t left = chance(random, 0.9) ? 1 : between(random, 2, 100); left > 0; --left) {
    co_await access(thread, address, chance(random, writes));
    address += down ? -kOsPageBytes : kOsPageBytes;
  }
}

Task Program::access(Thread& thread, uintptr_t address, bool write) {
  OsPage& page = process_.at(address);
  if (!page.is_usable || (write && page.is_being_discarded)) co_return;
  begin(thread, write ? "program: write" : "program: read");
  ++page.users;
  co_await process_.fault_in(address, write, thread.id);
  check(address);
  if (write) this->write(page);
  --page.users;
}

void Program::check(uintptr_t address) {
  const OsPage& page = process_.at(address);
  const Words& expected = page.expected ? *page.expected : kZeros;
  const Words& seen = page.frame->words;
  if (seen == expected || (page.is_being_discarded && seen == kZeros)) return;
  const auto [got, wanted] = std::ranges::mismatch(seen, expected);
  verdict_.broken(
      Promise::newest_version, node_,
      fmt::format("process {} read {:#x} for {:#x} in word {} of the page at {:#x}", number_, *got,
                  *wanted, got - seen.begin(), job::round_down(address, kOsPageBytes)));
}

// A single word becomes a patch, and a page of zeros is not stored at all.
void Program::write(OsPage& page) {
  Random& random = world_.random;
  Words& words = page.frame->words;
  const uint64_t how = below(random, 10);
  if (how < 6) {
    words[below(random, words.size())] = random();
  } else {
    const uint64_t factor = how < 9 ? random() : 0;
    for (size_t i = 0; i < words.size(); ++i) words[i] = factor * (i + 1);
  }
  page.expected = std::make_shared<Words>(words);
}

// As direct I/O pins a page, and as vmsplice refers to one.
Task Program::lend_to_kernel(Thread& thread) {
  const uintptr_t address = draw_address();
  OsPage& page = process_.at(address);
  if (!page.is_usable || page.is_being_discarded) co_return;
  ++page.users;
  co_await access(thread, address, chance(world_.random, 0.5));
  process_.unshare(page);
  const std::weak_ptr<PageFrame> frame = page.frame;
  int PageFrame::* count = chance(world_.random, 0.5) ? &PageFrame::pins : &PageFrame::references;
  ++(*page.frame.*count);
  co_await process_.threads.sleep(between(world_.random, 0ns, 200 * habits_.think));
  if (const auto held = frame.lock()) --(*held.*count);
  --page.users;
}

Task Program::fork(Thread& thread) {
  begin(thread, "program: fork");
  ++forking_;
  co_await agent_.before_fork(thread.id);
  co_await process_.threads.sleep(between(world_.random, 0ns, 2 * habits_.think));
  Program& child = job_.add_process();
  co_await process_.fork(child.process_);
  child.last_changed_ = last_changed_;
  child.start(true);
  co_await agent_.after_fork(thread.id);
  --forking_;
}

uintptr_t Program::draw_address() {
  const Range all = process_.addresses();
  uintptr_t address = 0;
  for (int tries = 0; tries < 8 && !process_.at(address).is_usable; ++tries) {
    address = chance(world_.random, 0.3)
                  ? last_changed_ + (below(world_.random, 24) - 8) * kOsPageBytes
                  : all.start + below(world_.random, all.bytes() / kOsPageBytes) * kOsPageBytes;
  }
  return address;
}

}  // namespace pagelend::sim
