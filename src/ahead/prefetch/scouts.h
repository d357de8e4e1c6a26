#pragma once

#include "abi/late_heir.h"
#include "ahead/prefetch/runners.h"
#include "ahead/run_ahead.h"
#include "heap/options/process_options.h"
#include "heap/paging/job_status.h"
#include "heap/prefetch/predictor.h"

namespace pagelend::pager {

/// Run-ahead as a predictor: scouts run a waiting thread's code to find the pages that come next.
class Scouts final : public Runners, public ahead::RunAhead, public Predictor {
 public:
  Scouts(ahead::ScoutPool& pool, ProcessHandle process, ahead::JobPages& pages,
         ahead::Counters& counters, JobStatus& status, ProcessOptions& options, Parts parts)
      : Runners(parts, pages, counters),
        RunAhead(pool, std::move(process), *this, pages, counters,
                 {.setting =
                      [&options, &status] {
                        static const std::string barred = job::kLateHeirNote;
                        return status.notes().contains(barred)
                                   ? Setting::off
                                   : options.choices().options[Option::scouts].setting;
                      },
                  .tell = std::bind_front(&ProcessOptions::tell, &options, Option::scouts),
                  .held =
                      [&status, &space = parts.space](Duration wait) {
                        space.waited += wait;
                        status.count([wait](PagingCounters& all) { all.waits.add(wait); });
                      }}),
        options_(options),
        status_(status) {}

  bool holds(const Miss& miss) override { return splits_at(miss.thread, miss.address); }
  bool must_hear_first(pid_t thread) const override { return would_run(thread); }
  void before_fetch(const Miss& miss) override {
    options_.stalled();
    if (stalls_++ % kStallsForMedian == 0) usual_wait_ = status_.counters().waits.quantile(0.5);
    stalled(miss.thread, {miss.address, miss.start, miss.under_way, std::nullopt, usual_wait_});
  }

 private:
  static constexpr uint64_t kStallsForMedian = 64;

  ProcessOptions& options_;
  const JobStatus& status_;
  uint64_t stalls_ = 0;
  Duration usual_wait_{};
};

}  // namespace pagelend::pager
