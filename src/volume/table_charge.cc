#include "volume/table_charge.h"

namespace pagelend::volume {
namespace {

/// Dropping this many hosted pages to make room takes about a millisecond.
constexpr size_t kMostChargedAtOnce = 2048;

}  // namespace

TableCharge::~TableCharge() {
  waiters_.clear();
  set(0);
}

void TableCharge::set(size_t pages) {
  wanted_ = pages;
  settle();
}

void TableCharge::add_page(std::function<void()> charged) {
  waiters_.push_back(std::move(charged));
  set(wanted_ + 1);
}

void TableCharge::settle() {
  Memory& memory = resources_.memory;
  const size_t most = memory.limit() / 2;
  const size_t due = std::min(wanted_, most - std::min(most, resources_.table_pages - charged_));
  memory.overlook(static_cast<ptrdiff_t>(wanted_ - due - overlooked_));
  overlooked_ = wanted_ - due;
  if (due < charged_) {
    memory.release(charged_ - due);
    count(-static_cast<ptrdiff_t>(charged_ - due));
  } else if (const size_t more = std::min({due - charged_, kMostChargedAtOnce, memory.room()})) {
    memory.force_charge(more);
    count(static_cast<ptrdiff_t>(more));
  }
  if (charged_ == due) {
    for (const auto& charged : std::exchange(waiters_, {})) charged();
  } else if (memory.room() > 0) {
    charge_more_.next_turn();
  } else if (!std::exchange(awaits_room_, true)) {
    const size_t run = std::min<size_t>(due - charged_, kRunPages);
    const auto charged = [this, run] {
      awaits_room_ = false;
      count(static_cast<ptrdiff_t>(run));
      settle();
    };
    memory.charge(run, lifetime_.guard(charged, [&memory, run] { memory.release(run); }));
  }
}

void TableCharge::count(ptrdiff_t pages) {
  charged_ += static_cast<size_t>(pages);
  resources_.table_pages += static_cast<size_t>(pages);
  resident_.add_fixed(pages);
}

}  // namespace pagelend::volume
