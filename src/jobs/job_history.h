#pragma once

#include <map>

#include "jobs/job_parts.h"

namespace pagelend::pager {

/// Carries a job's counts, peaks, notes and age from one daemon to the next. It copies them into
/// records a few times a second, so that a fault costs nothing more.
class JobHistory {
 public:
  /// Make it before the job has counted anything.
  JobHistory(Timers& timers, JobParts& job, const std::optional<kept::Estate::Node>& earlier);

  Time started() const { return Time(Duration(record_->started_ns)); }
  kept::History::Peaks peaks() const;
  void save();

 private:
  void inherit(const kept::Estate::Node& earlier);

  JobParts& job_;
  kept::Record<kept::History> record_;
  std::map<std::string, kept::Record<kept::Note>> notes_;
  Timer save_;
};

}  // namespace pagelend::pager
