#include "files/reads/staged_pages.h"

#include <bit>

namespace pagelend::reads {
namespace {

uint32_t bit_of(PageIndex page) { return 1U << (page % kRunPages); }

/// The pages of `run` that lie before `end`.
uint32_t before(PageIndex run, PageIndex end) {
  const PageIndex count = std::min(end - std::min(end, run * kRunPages), kRunPages);
  return static_cast<uint32_t>((uint64_t{1} << count) - 1);
}

template <class Visit>
void each_page(PageIndex run, uint32_t mask, Visit visit) {
  for (; mask != 0; mask &= mask - 1)
    visit(run * kRunPages + static_cast<PageIndex>(std::countr_zero(mask)));
}

}  // namespace

StagedPages::~StagedPages() {
  for (const auto& [number, run] : runs_) total_ -= static_cast<size_t>(std::popcount(run.asked));
  runs_.clear();
  memory_.release(charged_);
}

void StagedPages::ask(PageIndex first, PageIndex end, Urgency urgency) {
  for (PageIndex number = first / kRunPages; first < end && number * kRunPages < end; ++number) {
    Run& run = runs_[number];
    run.is_wanted = true;
    const Mask fresh = before(number, end) & ~before(number, first) & ~run.asked;
    if (fresh == 0) continue;
    run.asked |= fresh;
    const auto count = static_cast<size_t>(std::popcount(fresh));
    total_ += count;
    memory_.charge(count, lifetime_.guard([=, this] { fetch(number, fresh, urgency); },
                                          [&memory = memory_, count] { memory.release(count); }));
  }
}

void StagedPages::fetch(PageIndex run, Mask pages, Urgency urgency) {
  charged_ += static_cast<size_t>(std::popcount(pages));
  each_page(run, pages, [&](PageIndex page) {
    pages_->fetch(page, urgency,
                  lifetime_.guard([this, page](const Fetched& fetched) { arrive(page, fetched); }));
  });
}

void StagedPages::arrive(PageIndex page, const Fetched& fetched) {
  Run& run = runs_.at(page / kRunPages);
  run.arrived |= bit_of(page);
  run.pages.at(page % kRunPages).assign(fetched.bytes.begin(), fetched.bytes.end());
  arrived_();
}

void StagedPages::hurry(PageIndex first, PageIndex end) {
  for (PageIndex page = first; page < end; ++page) {
    if (find(page) == nullptr) pages_->hurry(page);
  }
}

const StagedPages::Page* StagedPages::find(PageIndex page) const {
  const auto run = runs_.find(page / kRunPages);
  const bool has_arrived = run != runs_.end() && (run->second.arrived & bit_of(page)) != 0;
  return has_arrived ? &run->second.pages.at(page % kRunPages) : nullptr;
}

void StagedPages::drop(PageIndex page) {
  const auto found = runs_.find(page / kRunPages);
  Run& run = found->second;
  run.pages.at(page % kRunPages) = Page();
  run.arrived &= ~bit_of(page);
  run.asked &= ~bit_of(page);
  if (run.asked == 0) runs_.erase(found);
  --total_;
  --charged_;
  memory_.release(1);
}

void StagedPages::drop_unwanted() {
  std::vector<PageIndex> unwanted;
  for (auto& [number, run] : runs_) {
    if (std::exchange(run.is_wanted, false)) continue;
    each_page(number, run.arrived, [&](PageIndex page) { unwanted.push_back(page); });
  }
  for (const PageIndex page : unwanted) drop(page);
}

}  // namespace pagelend::reads
