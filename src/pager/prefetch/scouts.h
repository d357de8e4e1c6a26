#pragma once

#include "ahead/run_ahead.h"
#include "pager/prefetch/predictor.h"

namespace pagelend::pager {

/// Run-ahead as a predictor: scouts run a waiting thread's code to find the pages that come next.
class Scouts final : public ahead::RunAhead, public Predictor {
 public:
  using RunAhead::RunAhead;

  void before_fetch(const Miss& miss) override {
    stalled(miss.thread, {miss.address, miss.start, miss.under_way});
  }
};

}  // namespace pagelend::pager
