#include "heap/shards/creditor.h"

namespace pagelend::pager {

// While memory is short, little is asked for beyond the faults that wait. Any other fault of the
// job would queue behind it.
void Creditor::grant(size_t pages) {
  is_wanted_ = true;
  pages = std::min(pages, quota_.tuning().shard_credit);
  const size_t block = std::clamp<size_t>(pages / 4, 1, quota_.longest_run());
  while (credit_.left() + block <= pages) {
    Charge more = quota_.try_charge(block);
    if (more.pages() == 0) break;
    add(std::move(more));
  }
  const size_t awaited = credit_.awaited();
  for (size_t asked = asked_urgently_; asked < awaited; asked += block) ask(block, asked_urgently_);
  if (asked_ahead_ == 0 && credit_.left() + block <= pages) ask(block, asked_ahead_);
}

void Creditor::ask(size_t pages, size_t& asked) {
  asked += pages;
  const auto charged = [this, &asked](Charge more) {
    asked -= more.pages();
    if (is_wanted_) add(std::move(more));
  };
  quota_.charge(pages, lifetime_.guard(charged), &asked == &asked_urgently_);
}

void Creditor::add(Charge more) {
  credit_.add(more.pages());
  charge_.add(std::move(more));
}

void Creditor::recall(bool is_all_unused) {
  is_wanted_ = false;
  if (is_all_unused) credit_.reset();
  charge_.split_off(is_all_unused ? charge_.pages() : credit_.recall());
}

}  // namespace pagelend::pager
