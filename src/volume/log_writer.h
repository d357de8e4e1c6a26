#pragma once

#include <map>

#include "volume/log_file.h"

namespace pagelend::volume {

/// Writes slots in batches, and commits roots. A write that fails is kept and tried again, so a
/// disk that was full loses nothing. After a sync that fails, no root is written ever again: what
/// the sync covered may be gone, and a second sync would not say so.
class LogWriter {
 public:
  struct Events {
    /// These slots have been written, though not synced.
    std::function<void(Slot first, Slot count)> written;
    /// The root and everything appended before it are saved.
    std::function<void()> committed;
    std::function<void(std::error_code)> failed;
  };

  LogWriter(Timers& timers, LogFile& file, Slot batch_slots, Events events);

  void append(Slot slot, Frame frame);
  /// Changes what was appended, unless that is on its way to the disk or a commit covers it.
  bool replace(Slot slot, const Frame& frame);
  /// One at a time.
  void commit(Frame root);

  bool committing() const { return step_ != Step::idle; }
  /// Frames that are not written yet.
  size_t buffered() const { return buffered_; }
  /// Whether a write has failed and has not succeeded since.
  bool behind() const { return failed_batches_ > 0 || root_failed_; }
  bool sync_failed() const { return step_ == Step::given_up; }
  /// Tries failed writes again now, instead of in a second.
  void retry();

 private:
  enum class Step : uint8_t {
    idle,
    log,
    log_sync,
    spare_root,
    spare_sync,
    main_root,
    last_sync,
    given_up
  };
  struct Batch {
    Slot first = 0;
    std::vector<Frame> frames;
    bool failed = false;
    bool waits_for_retry = false;
  };

  void close_batch();
  void write_batch(uint64_t number);
  void take(Step step);
  void write_root(Slot slot, Step next);
  void sync(Step next);
  void write_failed(std::error_code error, uint64_t round);
  void write_again();

  LogFile& file_;
  Slot batch_slots_;
  Events events_;
  Batch open_;
  std::map<uint64_t, Batch> closed_;
  uint64_t batches_ = 0;
  size_t buffered_ = 0;
  size_t failed_batches_ = 0;
  /// Counts the calls of `retry`.
  uint64_t round_ = 0;

  Step step_ = Step::idle;
  Frame root_;
  /// The last batch that the commit covers.
  uint64_t covered_ = 0;
  bool root_failed_ = false;
  bool root_waits_for_retry_ = false;

  Timer close_;
  Timer retry_;
};

}  // namespace pagelend::volume
