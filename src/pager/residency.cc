#include "pager/residency.h"

namespace pagelend::pager {

Residency::Residency(JobContext& job, PageTable& table)
    : job_(job), set_(job.node.cache.resident), table_(table), id_(set_.attach(*this)) {}

Residency::~Residency() {
  PL_CHECK(size_ == 0);
  set_.detach(id_);
}

void Residency::arrive(PageRef page, Page::State state, Arrival arrival, Charge& charge) {
  PL_CHECK(!page->resident());
  charge.spend_one();
  page->state = state;
  page->surprises = 0;
  if (!page->touched) job_.add_touched(1);
  page->touched = true;
  ++size_;
  parked_ ? count_parked() : set_.add(id_, page.key(), page->use, arrival);
}

void Residency::adopt(PageRef page, Page::State state) {
  if (parked_) {
    ++forgiven_;
    ++parked_limit_;
  } else {
    job_.quota.force_charge(1);
  }
  Charge charge(job_.quota, 1);
  arrive(page, state, Arrival::prefetched, charge);
}

void Residency::touch(PageRef page) {
  if (!parked_) set_.touch(page->use);
}

Age Residency::leave(PageRef page) {
  PL_CHECK(page->resident() && !page->ordered);
  const Age age = set_.age(page->use);
  if (!parked_) set_.remove(page->use);
  page->state = Page::State::absent;
  leaving_ -= page->leaving ? 1 : 0;
  page->leaving = false;
  --size_;
  forgiven_ > 0 ? void(--forgiven_) : job_.quota.release(1);
  count_parked();
  return age;
}

void Residency::choose(PageRef page) {
  if (page->leaving) return;
  page->leaving = true;
  ++leaving_;
  on_victim(page);
}

void Residency::keep(PageRef page) {
  if (!page->leaving) return;
  page->leaving = false;
  --leaving_;
  if (page->use.leaving != 0) set_.keep(id_, page.key(), page->use);
}

void Residency::park() {
  if (parked_) return;
  each_resident([&](PageRef page) { set_.remove(page->use); });
  parked_ = true;
  const size_t limit = job_.node.cache.memory.limit();
  parked_limit_ = size_ + job_.quota.limit() / 8;
  const size_t allowed = limit / 2 - std::min(limit / 2, job_.node.parked_pages);
  forgiven_ = size_ - std::min(size_, allowed);
  job_.quota.release(forgiven_);
  count_parked();
}

void Residency::charge_forgiven() {
  job_.quota.force_charge(std::exchange(forgiven_, 0));
  count_parked();
}

void Residency::unpark() {
  if (!std::exchange(parked_, false)) return;
  charge_forgiven();
  each_resident([&](PageRef page) { set_.add(id_, page.key(), page->use, Arrival::prefetched); });
}

PageUse* Residency::use_of(uint64_t key) {
  const PageRef page = table_.at_key(key);
  return page ? &page->use : nullptr;
}

void Residency::evict(std::span<const uint64_t> keys) {
  for (const uint64_t key : keys) choose(table_.at_key(key));
}

template <class Visit>
void Residency::each_resident(Visit visit) {
  for (Chunk* chunk : table_.overlapping(job::kEverywhere)) {
    for (PageRef page{chunk}; page; page = page.next()) {
      if (page->resident()) visit(page);
    }
  }
}

void Residency::count_parked() {
  job_.node.set_fixed(job_.node.parked_pages, counted_parked_, parked_ ? size_ - forgiven_ : 0);
}

}  // namespace pagelend::pager
