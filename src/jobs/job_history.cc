#include "jobs/job_history.h"

#include <bit>

namespace pagelend::pager {
namespace {

constexpr Duration kSaveInterval = 250ms;

/// Their places are part of the records' format, so add only at the end.
template <class Paging, class RunAhead>
auto counts_of(Paging& paging, RunAhead& run_ahead) {
  return std::array{&paging.local,           &paging.remote,        &paging.disk,
                    &paging.prefetched,      &paging.first_reads,   &paging.write_faults,
                    &paging.lines,           &paging.lines_awaited, &paging.patched_loads,
                    &paging.evicted_clean,   &paging.evicted_dirty, &paging.evicted_zero,
                    &run_ahead.runs,         &run_ahead.prefetched, &run_ahead.audits,
                    &run_ahead.audits_right, &run_ahead.lines,      &run_ahead.followed,
                    &run_ahead.held_us,      &run_ahead.runners,    &run_ahead.runner_faults,
                    &paging.by_shards};
}

}  // namespace

JobHistory::JobHistory(Timers& timers, JobParts& job,
                       const std::optional<kept::Estate::Node>& earlier)
    : job_(job),
      record_(job.status.record(), {.started_ns = timers.now().time_since_epoch() / 1ns}),
      save_(timers, [this] { save(); }) {
  if (earlier) inherit(*earlier);
  save();
}

void JobHistory::inherit(const kept::Estate::Node& earlier) {
  const auto history = earlier.newest<kept::History>();
  if (!history) return job_.status.note("this report counts only from the last daemon's start");
  *record_ = **history;
  PagingCounters paging{
      .waits = std::bit_cast<WaitHistogram>(record_->waits),
      .waits_before_disk = std::bit_cast<WaitHistogram>(record_->waits_before_disk)};
  for (size_t i = 0; uint64_t* count : counts_of(paging, job_.run_ahead))
    *count = record_->counts.at(i++);
  job_.status.inherit(paging);
  job_.allowance.peak = record_->counts.back();
  job_.run_ahead.scout_time = Duration(record_->scout_ns);
  for (const auto& note : earlier.all<kept::Note>()) job_.status.note(note.text());
}

kept::History::Peaks JobHistory::peaks() const {
  const kept::History::Peaks& before = record_->peaks;
  return {.limit_pages = std::max(before.limit_pages, job_.quota.highest_limit()),
          .resident_pages = std::max(before.resident_pages, job_.quota.peak()),
          .touched_pages = std::max(before.touched_pages, job_.status.distinct_pages().peak),
          .excess_pages = std::max(
              {size_t{before.excess_pages}, job_.quota.peak_excess(), job_.unpaged.peak_excess()}),
          .unpaged_bytes = std::max(before.unpaged_bytes, job_.unpaged.peak_bytes())};
}

void JobHistory::save() {
  const PagingCounters& paging = job_.status.counters();
  record_->peaks = peaks();
  for (size_t i = 0; const uint64_t* count : counts_of(paging, std::as_const(job_.run_ahead)))
    record_->counts.at(i++) = *count;
  record_->counts.back() = job_.allowance.peak;
  record_->scout_ns = job_.run_ahead.scout_time / 1ns;
  record_->waits = std::bit_cast<kept::History::Waits>(paging.waits);
  record_->waits_before_disk = std::bit_cast<kept::History::Waits>(paging.waits_before_disk);
  for (const std::string& note : job_.status.notes())
    notes_.try_emplace(note, job_.status.record(), kept::Note{}, kept::tail_of(note));
  save_.start_in(kSaveInterval);
}

}  // namespace pagelend::pager
