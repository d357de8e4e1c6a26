#pragma once

#include <sys/types.h>

#include <cstddef>
#include <cstdint>

namespace pagelend::pager {

/// Decides whether a job's victims are to stay in the node, compressed. That saves waits, and takes
/// memory from resident pages. It pays only while a few threads wait for most misses one by one:
/// those that overlap cost less than the misses that it would add.
class CompressionChoice {
 public:
  bool pays() const { return pays_; }
  /// Whether the next victim is worth a try.
  bool would_try() const { return pays_ && failures_ < kMostFailures; }
  void tried(bool has_shrunk);

  void missed_by(pid_t thread) {
    period_.threads |= uint64_t{1} << static_cast<unsigned>(thread) % 64;
  }
  /// A thread has waited for a page of the heap. That `is_caused` if the memory of the compressed
  /// pages would have kept it resident.
  void faulted(bool was_compressed, bool is_caused);
  /// The job may have `limit` pages, and has fetched this many lines in all.
  void evicted(size_t limit, uint64_t lines);

 private:
  static constexpr int kMostFailures = 64;

  /// What has happened since the last review.
  struct Period {
    uint64_t lines_before = 0;
    uint64_t evictions = 0;
    uint64_t faults = 0;
    uint64_t hits = 0;
    uint64_t caused = 0;
    /// A bit for each that has missed, by its number.
    uint64_t threads = 0;
  };

  Period period_;
  bool pays_ = false;
  /// Pages that have not shrunk, less what the others make up for.
  int failures_ = 0;
};

}  // namespace pagelend::pager
