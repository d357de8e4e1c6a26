#pragma once

#include <functional>
#include <memory>
#include <set>
#include <string>

#include "abi/protocol.h"
#include "core/base/tally.h"
#include "core/kept/record.h"
#include "heap/paging/counters.h"
#include "heap/paging/refaults.h"

namespace pagelend::pager {

/// What a job's user is told: its counters, some notes, and why the job was ended.
class JobStatus {
 public:
  /// `fail` ends the job, and destroys nothing before it has returned.
  JobStatus(PagingCounters& node_counters, std::function<void(const std::string& reason)> fail,
            kept::Id record = kept::kNobody)
      : node_counters_(node_counters), fail_(std::move(fail)), record_(record) {}
  JobStatus(const JobStatus&) = delete;
  JobStatus& operator=(const JobStatus&) = delete;
  ~JobStatus() { count_touched_in(nullptr); }

  void fail(const std::string& reason) const { fail_(reason); }

  /// The owner of all that is kept of the job for the next daemon.
  kept::Id record() const { return record_; }
  /// For a state that the next daemon could not go on from. Should this one die while the result
  /// exists, the job is ended. `why` is a clause. An orderly restart waits for the result to go.
  kept::Record<kept::Doubt> doubt(std::string_view why) const {
    return {record_, {}, kept::tail_of(why)};
  }

  /// Applies `count` to the job's counters and to the node's.
  template <class Count>
  void count(Count count) {
    count(counters_);
    count(node_counters_);
  }
  const PagingCounters& counters() const { return counters_; }
  /// Goes on from what earlier daemons have counted for the job.
  void inherit(const PagingCounters& earlier) { counters_ = earlier; }

  /// Adds a line to the report, unless it is there already or there are too many.
  void note(std::string_view text) {
    constexpr size_t kMaxNotes = 24;
    constexpr size_t kMaxNoteBytes = 400;
    if (notes_.size() < kMaxNotes) notes_.emplace(text.substr(0, kMaxNoteBytes));
  }
  const std::set<std::string>& notes() const { return notes_; }
  /// Says a sentence on the job's standard error, at once.
  std::function<void(const std::string&)> warn = [](const std::string&) {};

  /// Touched pages are those that would be resident with unlimited memory, in each process that has
  /// them. What relatives by fork share is one distinct page.
  void add_touched(ptrdiff_t pages) {
    touched_ += static_cast<size_t>(pages);
    add_distinct(pages);
  }
  void add_distinct(ptrdiff_t pages) {
    distinct_.add(pages);
    if (joint_touched_) joint_touched_->add(pages);
  }
  size_t touched_pages() const { return touched_; }
  const Tally& distinct_pages() const { return distinct_; }
  /// The distinct ones also count in `joint` from now on, unless that is null.
  void count_touched_in(std::shared_ptr<Tally> joint) {
    const auto pages = static_cast<ptrdiff_t>(distinct_.now);
    if (joint_touched_) joint_touched_->add(-pages);
    joint_touched_ = std::move(joint);
    if (joint_touched_) joint_touched_->add(pages);
  }
  Refaults refaults;

  /// Stuck pages are those of processes that are resting because none could be evicted.
  void add_stuck(ptrdiff_t pages) { stuck_pages_ += static_cast<size_t>(pages); }
  size_t stuck_pages() const { return stuck_pages_; }
  /// Whether the node has too many, and this job is the one to go.
  std::function<bool()> crowds_node = [] { return false; };
  /// Whether its victims have taken all the memory that they may while the disk is full.
  std::function<bool()> must_await_disk = [] { return false; };

 private:
  PagingCounters& node_counters_;
  std::function<void(const std::string&)> fail_;
  kept::Id record_;
  PagingCounters counters_;
  std::set<std::string> notes_;
  size_t touched_ = 0;
  Tally distinct_;
  std::shared_ptr<Tally> joint_touched_;
  size_t stuck_pages_ = 0;
};

}  // namespace pagelend::pager
