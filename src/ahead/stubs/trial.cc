#include "ahead/stubs/trial.h"

#include <algorithm>
#include <utility>

namespace pagelend::lines {
namespace {

/// A thread that does nothing but wait for pages gets through more than this, even on a busy
/// machine.
constexpr uint64_t kLeastPagesASecond = 1000;
/// It takes several threads to stall this often. With fewer the pager keeps up, and a page takes
/// little longer than a line, and stays. Lines then pay only if scouts raise the pace.
constexpr uint64_t kBusyStallsASecond = 12000;
/// So many threads keep it busy even if scouts spare them most stalls.
constexpr double kBusyThreads = 5;
/// Lines from lenders beat a quick disk only where its pages keep the pager full.
constexpr uint64_t kPagesASecondToLeaveDisk = 40'000;
/// A process that writes more of its pages than this is often sorting or copying, and lines would
/// multiply its misses. It is tried only if scouts find most of its pages, as in a hash table.
constexpr uint64_t kPagesForEachWritten = 4;
constexpr Duration kJudgedOver = 200ms;
/// That is time to ride out a lender's death.
constexpr int kMaxStrikes = 4;
/// A calm process gains nothing until its scout has translated the program and found where to
/// split. So in its first try a failure counts this little, if lines serve most misses.
constexpr double kStrikeWhileScoutsLearn = 0.25;
/// Lines pay while they are this many times the pages that are still fetched, and the process gets
/// through its misses at nearly its earlier pace. That counted wrong guesses too, and took more
/// CPU.
constexpr uint64_t kLinesForEachPage = 2;
constexpr double kLeastPace = 0.75;
constexpr double kLeastPaceIfCalm = 1.25;
/// A calm process that waits for more of its misses owes a higher pace to something else, such as
/// the end of a phase in which its victims were dirty.
constexpr double kMostWaitsIfCalm = 0.8;
/// The pace also changes with the program's phases and the machine's load. So lines pay too if a
/// miss makes a thread wait at most this part as often as before, unless the misses have dwindled.
constexpr double kMostWaits = 0.6;
constexpr double kLeastPaceIfFewWaits = 0.25;
/// The pace follows about this many reviews.
constexpr double kMemory = 4;
/// Once loads are patched, so many faults a second are worth a look for more.
constexpr uint64_t kStallsForMore = 1000;
/// That is unless they are fewer than one for so many lines: each new patch starts the scouts
/// afresh.
constexpr uint64_t kLinesForStall = 64;
/// A rest ends early if pages come this many times as quickly as before the last try.
constexpr double kPaceOfNewPhase = 4;
constexpr Duration kLongestRest = 60s;

bool reaches(uint64_t count, uint64_t a_second, Duration time) {
  return count * (1s / 1us) >= a_second * static_cast<uint64_t>(time / 1us);
}

}  // namespace

Trial::Step Trial::review(Time now, const Activity& activity, bool has_patches) {
  const bool may_survey = now >= next_survey_;
  if (has_patches) {
    // While a slow disk sets the pace, as in a shortage, neither lines nor pages could do better.
    const bool awaits_disk =
        activity.disk_pages > 0 &&
        !reaches(activity.remote_pages + activity.disk_pages, kLeastPagesASecond, kReviewInterval);
    if (awaits_disk || (activity.has_room && activity.pages > 0)) {
      sum_ = {};
      since_ = now;
      strikes_ = 0;
      return Step::wait;
    }
    sum_.pages += activity.pages;
    sum_.lines += activity.lines;
    sum_.stalls += activity.stalls;
    sum_.line_waits += activity.line_waits;
    if (now - since_ >= kJudgedOver && !judge(now)) return Step::end;
    const bool still_faults = reaches(activity.stalls, kStallsForMore, kReviewInterval) &&
                              activity.stalls * kLinesForStall > activity.lines;
    return still_faults && may_survey ? Step::survey : Step::wait;
  }
  const uint64_t all = activity.remote_pages + activity.borrowable_pages;
  const bool counts_disk = insists || reaches(all, kPagesASecondToLeaveDisk, kReviewInterval);
  const uint64_t scattered = std::min({activity.pages, counts_disk ? all : activity.remote_pages,
                                       activity.stalls + activity.scouted_pages});
  const bool suits_lines = activity.written_pages * kPagesForEachWritten < scattered ||
                           2 * activity.scouted_pages > activity.pages;
  const bool misses_often = time_pace(scattered, activity);
  // What one thread did while it built the tables, which are still dirty, says nothing of this.
  if (misses_often && was_busy() && !std::exchange(has_been_busy_, true)) {
    rest_ = kFirstRest;
    rest_after_end_ = kFirstRestAfterEnd;
    return Step::survey;
  }
  if (misses_often && pace_at_end_ > 0 && pace_ > kPaceOfNewPhase * pace_at_end_) {
    pace_at_end_ = 0;
    return Step::survey;
  }
  const bool is_worth_a_try =
      insists ? scattered > 0 : misses_often && (suits_lines || (was_busy() && !has_ended_busy_));
  return is_worth_a_try && may_survey ? Step::survey : Step::wait;
}

// The first review of a spell of misses may cover only its start, and quieter ones say nothing of
// how quickly the process can get through pages.
bool Trial::time_pace(uint64_t scattered, const Activity& activity) {
  spell_ = reaches(scattered, kLeastPagesASecond, kReviewInterval) ? spell_ + 1 : 0;
  if (spell_ < 2) return false;
  const double recalled = std::min(static_cast<double>(spell_ - 1), kMemory);
  const auto follow = [recalled](double& mean, uint64_t count) {
    mean += (static_cast<double>(count) - mean) / recalled;
  };
  follow(pace_, scattered);
  follow(stall_pace_, activity.stalls);
  follow(node_threads_, activity.node_threads);
  return true;
}

bool Trial::judge(Time now) {
  const Activity sum = std::exchange(sum_, {});
  const double reviews = 1.0 * (now - std::exchange(since_, now)) / kReviewInterval;
  const double least = (was_busy() ? kLeastPace : kLeastPaceIfCalm) * pace_ * reviews;
  const auto misses = static_cast<double>(sum.lines + sum.pages);
  const auto waits = static_cast<double>(sum.stalls + sum.line_waits);
  const bool waits_less = waits * pace_ < kMostWaits * stall_pace_ * misses &&
                          misses >= kLeastPaceIfFewWaits * pace_ * reviews;
  const bool may_gain = was_busy() || waits < kMostWaitsIfCalm * misses;
  const bool pays =
      sum.lines >= kLinesForEachPage * sum.pages && may_gain && (misses >= least || waits_less);
  has_paid_ |= pays;
  const bool may_yet_pay = sum.lines > sum.pages && !has_paid_ && !was_busy() && pace_at_end_ == 0;
  strikes_ += may_yet_pay ? kStrikeWhileScoutsLearn : 1;
  if (insists ? sum.lines + sum.pages > 0 : pays) strikes_ = 0;
  return strikes_ < (has_paid_ || was_busy() ? kMaxStrikes : kMaxStrikes - 1);
}

bool Trial::was_busy() const {
  return node_threads_ >= kBusyThreads ||
         reaches(static_cast<uint64_t>(stall_pace_), kBusyStallsASecond, kReviewInterval);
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
  spell_ = 0;
  pace_at_end_ = pace_;
  has_ended_busy_ |= was_busy();
  if (std::exchange(has_paid_, false) || insists) {
    rest_after_end_ = kFirstRestAfterEnd;
  } else if (!was_busy()) {
    // It had little to gain, and each trial costs it its scouts for a second.
    rest_after_end_ = std::min(8 * rest_after_end_, kLongestRest);
  }
  next_survey_ = now + rest_after_end_;
  // A calm process has less to gain, and loses a sixth of its speed during each try.
  rest_after_end_ = std::min((was_busy() ? 2 : 6) * rest_after_end_, kLongestRest);
}

}  // namespace pagelend::lines
