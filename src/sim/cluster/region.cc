#include "sim/cluster/region.h"

#include <fmt/format.h>

#include "sim/world/dice.h"

namespace pagelend::sim {

Region::Region(Node& node, PageIndex pages, bool is_jobs)
    : node_(node),
      pages_(pages),
      own_tenant_(is_jobs ? std::make_unique<Tenant>(node.cache.resident, SIZE_MAX) : nullptr),
      tenant_(is_jobs ? *own_tenant_ : node.cache.resident.common()),
      id_(tenant_.attach(*this)) {
  if (!is_jobs) return;
  tenant_.touched = [this] { return pages_.size(); };
  tenant_.sleep.worked = [this] { return worked; };
}

Region::~Region() {
  for (Page& page : pages_) {
    if (page.state == State::resident) drop(page);
    if (page.state == State::fetching) node_.cache.memory.release(1);
  }
  tenant_.detach(id_);
}

void Region::fault(PageIndex index, Done done) {
  Page& page = pages_[index];
  if (page.state == State::resident) {
    if (done) done();
    return;
  }
  waiters_.emplace(index, std::move(done));
  if (page.state == State::fetching) return set().hurry(page.slot);
  if (page.state != State::charging) charge(index, Urgency::fault);
}

void Region::prefetch(PageIndex index, Urgency urgency) {
  if (pages_[index].state == State::away) charge(index, urgency);
}

void Region::charge(PageIndex index, Urgency urgency) {
  Memory& memory = node_.cache.memory;
  if (memory.try_charge(1)) return load(index, urgency);
  pages_[index].state = State::charging;
  const auto charged = [this, index, urgency] {
    load(index, waiters_.contains(index) ? Urgency::fault : urgency);
  };
  memory.charge(1, lifetime_.guard(charged, [&memory] { memory.release(1); }));
}

void Region::load(PageIndex index, Urgency urgency) {
  Page& page = pages_[index];
  if (page.slot == kNoSlot) {
    create(index, page);
    install(index, urgency);
    return;
  }
  page.state = State::fetching;
  set().fetch(page.slot, urgency,
              [this, index, urgency](const Fetched& result) { fetched(index, result, urgency); });
}

void Region::fetched(PageIndex index, const Fetched& fetched, Urgency urgency) {
  Page& page = pages_[index];
  if (page.state != State::fetching) {
    node_.broken(Promise::newest_version, fmt::format("page {} was answered twice", index));
    return;
  }
  if (fetched.bytes.empty()) {
    page.state = State::away;
    if (fetched.outcome == Outcome::damaged) fail("a read");
    if (fetched.outcome == Outcome::skipped && urgency != Urgency::guess) {
      node_.broken(Promise::saved_survives, fmt::format("a fault on page {} was skipped", index));
    }
    if (fetched.outcome == Outcome::superseded) {
      node_.verdict.probe("fetch superseded");
      page.state = State::untouched;
      page.slot = kNoSlot;
    }
    if (!failed_ && waiters_.contains(index)) {
      load(index, Urgency::fault);
    } else {
      node_.cache.memory.release(1);
    }
    return;
  }
  if (const auto content = content_of(fetched.bytes); content != page.content) {
    node_.broken(Promise::newest_version,
                 fmt::format("page {} should hold {:x}, but holds {:x} (outcome {})", index,
                             page.content, content.value_or(0), static_cast<int>(fetched.outcome)));
  }
  ++(fetched.outcome == Outcome::remote ? counters_.remote
     : fetched.outcome == Outcome::disk ? counters_.disk
                                        : counters_.local);
  install(index, urgency);
}

void Region::install(PageIndex index, Urgency urgency) {
  using Arrival = ResidentSet::Arrival;
  pages_[index].state = State::resident;
  tenant_.add(id_, index, pages_[index].use,
              urgency == Urgency::fault ? Arrival::demanded : Arrival::prefetched);
  while (resident(index)) {
    const auto waiter = waiters_.extract(index);
    if (waiter.empty()) break;
    if (waiter.mapped()) waiter.mapped()();
  }
}

void Region::drop(Page& page) {
  tenant_.remove(id_, &page - pages_.data(), page.use);
  node_.cache.memory.release(1);
  page.state = State::away;
}

void Region::fail(std::string_view reason) {
  failed_ = true;
  node_.verdict.probe("job ended by its disk");
  if (!node_.disk_has_failed) {
    node_.broken(Promise::saved_survives, fmt::format("{} failed on a sound disk", reason));
  }
}

PageUse* Region::use_of(uint64_t key) { return key < pages_.size() ? &pages_[key].use : nullptr; }

void Region::evict(std::span<const uint64_t> keys) {
  Cache& cache = node_.cache;
  for (const uint64_t key : keys) {
    Page& page = pages_[key];
    if (chance(cache.context.random, keeps_victims)) {
      tenant_.keep(id_, key, page.use);
      continue;
    }
    ++counters_.evicted;
    const Age age = tenant_.age(page.use);
    drop(page);
    Frame frame;
    if (page.slot == kNoSlot || set().wants_bytes(page.slot)) {
      frame = cache.memory.take_frame();
      fill_page(frame.bytes(), page.content);
    }
    if (page.slot == kNoSlot) {
      write_back(page, std::move(frame), age);
    } else {
      set().evicted(page.slot, std::move(frame), age);
    }
  }
}

}  // namespace pagelend::sim
