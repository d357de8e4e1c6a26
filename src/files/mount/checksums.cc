#include "files/mount/checksums.h"

#include <algorithm>

#include "files/mount/errors.h"

namespace pagelend::mount {

using Run = Ledger::Run;

std::map<uint64_t, std::shared_ptr<Given>> Checksums::take_over(const Openings& openings) {
  std::map<uint64_t, std::shared_ptr<Given>> by_id;
  std::map<uint64_t, std::shared_ptr<Given>> by_handle;
  for (const Ledger::Opening* opening : openings.all()) {
    std::shared_ptr<Given>& given = by_id[opening->given];
    if (!given) given = std::make_shared<Given>(*this, opening->given);
    by_handle.emplace(opening->handle, given);
  }
  for (Run& run : std::span(ledger_.runs).first(ledger_.used_runs)) {
    if (const auto owner = by_id.find(run.owner); owner != by_id.end()) {
      owner->second->runs_.emplace(run.number, &run);
    } else {
      free(run);
    }
  }
  return by_handle;
}

std::shared_ptr<Given> Checksums::begin() {
  return std::make_shared<Given>(*this, ++ledger_.last_given);
}

bool Checksums::is_half_full() {
  const std::scoped_lock lock(mutex_);
  return ledger_.used_runs - free_.size() >= ledger_.runs.size() / 2;
}

Run& Checksums::reserve(uint64_t owner, uint64_t number) {
  const std::scoped_lock lock(mutex_);
  if (free_.empty()) {
    require(ledger_.used_runs < ledger_.runs.size(), ENOMEM);
    free_.push_back(&ledger_.runs.at(ledger_.used_runs++));
  }
  Run& run = *free_.back();
  free_.pop_back();
  run.number = number;
  run.sums = {};
  // A kill must not leave it with another file's checksums.
  std::atomic_ref(run.owner) = owner;
  return run;
}

void Checksums::free(Run& run) {
  const std::scoped_lock lock(mutex_);
  free_.push_back(&run);
}

Given::~Given() {
  for (const auto& [number, run] : runs_) places_.free(*run);
}

bool Given::has(uint64_t first_page, std::span<const uint64_t> sums) const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::all_of(sums, [this, page = first_page](uint64_t sum) mutable {
    const auto run = runs_.find(page / Run::kPages);
    return run != runs_.end() && run->second->sums.at(page++ % Run::kPages) == sum;
  });
}

void Given::add(uint64_t first_page, std::span<const uint64_t> sums) {
  const std::scoped_lock lock(mutex_);
  for (uint64_t page = first_page; const uint64_t sum : sums) {
    const uint64_t number = page / Run::kPages;
    auto run = runs_.find(number);
    if (run == runs_.end()) run = runs_.emplace(number, &places_.reserve(id_, number)).first;
    run->second->sums.at(page++ % Run::kPages) = sum;
  }
}

}  // namespace pagelend::mount
