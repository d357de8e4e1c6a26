#include "lines/trial.h"

#include <algorithm>
#include <utility>

namespace pagelend::lines {
namespace {

/// A thread that does nothing but wait for pages gets through more than this, even on a busy
/// machine.
constexpr uint64_t kLeastPagesASecond = 1000;
/// It takes several threads to stall this often. With fewer the pager keeps up, and a page takes
/// little longer than a line, and stays. Lines then pay only if scouts multiply the pace.
constexpr uint64_t kBusyStallsASecond = 12000;
/// A process that writes more of its pages gains nothing until its stores are patched too.
constexpr uint64_t kPagesForEachWritten = 4;
constexpr Duration kJudgedOver = 200ms;
/// That is time to ride out a lender's death.
constexpr int kMaxStrikes = 4;
/// Lines pay while they are this many times the pages that are still fetched, and the process gets
/// through its misses at nearly its earlier pace. That counted wrong guesses too, and took more
/// CPU.
constexpr uint64_t kLinesForEachPage = 2;
constexpr double kLeastPace = 0.75;
constexpr double kLeastPaceIfCalm = 2;
/// The pace follows about this many reviews.
constexpr double kMemory = 4;
/// Once loads are patched, so many faults a second are worth a look for more.
constexpr uint64_t kStallsForMore = 1000;
constexpr Duration kLongestRest = 60s;

bool reaches(uint64_t count, uint64_t a_second, Duration time) {
  return count * (1s / 1us) >= a_second * static_cast<uint64_t>(time / 1us);
}

}  // namespace

Trial::Step Trial::review(Time now, const Activity& activity, bool has_patches) {
  const bool may_survey = now >= next_survey_;
  if (has_patches) {
    sum_.pages += activity.pages;
    sum_.lines += activity.lines;
    if (now - since_ >= kJudgedOver && !judge(now)) return Step::end;
    const bool still_faults = reaches(activity.stalls, kStallsForMore, kReviewInterval);
    const bool writes = activity.written_pages * kPagesForEachWritten > activity.pages;
    return still_faults && (insists || was_busy() || has_paid_ || writes) && may_survey
               ? Step::survey
               : Step::wait;
  }
  const uint64_t scattered =
      std::min({activity.pages, activity.remote_pages, activity.stalls + activity.scouted_pages});
  pace_ += (static_cast<double>(scattered) - pace_) / kMemory;
  stall_pace_ += (static_cast<double>(activity.stalls) - stall_pace_) / kMemory;
  const bool misses_often = reaches(std::min(scattered, static_cast<uint64_t>(pace_)),
                                    kLeastPagesASecond, kReviewInterval);
  const bool is_promising = insists ? scattered > 0 : misses_often;
  return is_promising && may_survey ? Step::survey : Step::wait;
}

bool Trial::judge(Time now) {
  const Activity sum = std::exchange(sum_, {});
  const double reviews = 1.0 * (now - std::exchange(since_, now)) / kReviewInterval;
  const double least = (was_busy() ? kLeastPace : kLeastPaceIfCalm) * pace_ * reviews;
  const bool pays = sum.lines >= kLinesForEachPage * sum.pages &&
                    static_cast<double>(sum.lines + sum.pages) >= least;
  has_paid_ |= pays;
  strikes_ = (insists ? sum.lines + sum.pages > 0 : pays) ? 0 : strikes_ + 1;
  return strikes_ < (has_paid_ || was_busy() ? kMaxStrikes : kMaxStrikes - 1);
}

bool Trial::was_busy() const {
  return reaches(static_cast<uint64_t>(stall_pace_), kBusyStallsASecond, kReviewInterval);
}

void Trial::patched(Time now) {
  sum_ = {};
  since_ = next_survey_ = now;
  rest_ = kFirstRest;
  strikes_ = 0;
}

void Trial::rest(Time now) {
  next_survey_ = now + rest_;
  rest_ = std::min(2 * rest_, insists ? kJudgedOver : kLongestRest);
}

void Trial::ended(Time now) {
  if (!std::exchange(has_paid_, false) && !insists) rest_after_end_ *= 4;
  next_survey_ = now + rest_after_end_;
  rest_after_end_ = std::min(4 * rest_after_end_, kLongestRest);
}

}  // namespace pagelend::lines
