#pragma once

#include "ahead/run_ahead.h"
#include "heap/options/process_options.h"
#include "heap/paging/job_status.h"
#include "heap/prefetch/predictor.h"
#include "heap/prefetch/runners.h"

namespace pagelend::pager {

/// Run-ahead as a predictor: scouts run a waiting thread's code to find the pages that come next.
class Scouts final : public Runners, public ahead::RunAhead, public Predictor {
 public:
  Scouts(ahead::ScoutPool& pool, ProcessHandle process, ahead::JobPages& pages,
         ahead::Counters& counters, JobStatus& status, ProcessOptions& options, Parts parts)
      : Runners(parts, pages, counters),
        RunAhead(
            pool, std::move(process), *this, pages, counters,
            {.setting = [&options] { return options.choices().options[Option::scouts].setting; },
             .tell = std::bind_front(&ProcessOptions::tell, &options, Option::scouts),
             .held =
                 [&status](Duration wait) {
                   status.count([wait](PagingCounters& all) { all.waits.add(wait); });
                 }}),
        options_(options) {}

  bool holds(const Miss& miss) override { return splits_at(miss.thread, miss.address); }
  void before_fetch(const Miss& miss) override {
    options_.stalled();
    stalled(miss.thread, {miss.address, miss.start, miss.under_way});
  }

 private:
  ProcessOptions& options_;
};

}  // namespace pagelend::pager
