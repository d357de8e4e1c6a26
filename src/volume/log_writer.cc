#include "volume/log_writer.h"

#include "core/base/check.h"

namespace pagelend::volume {
namespace {

constexpr Duration kMaxBatchAge = 20ms;
constexpr Duration kRetryAfter = 1s;

}  // namespace

LogWriter::LogWriter(Timers& timers, LogFile& file, Slot batch_slots, Events events)
    : file_(file),
      batch_slots_(batch_slots),
      events_(std::move(events)),
      close_(timers, [this] { close_batch(); }),
      retry_(timers, [this] { retry(); }) {}

void LogWriter::append(Slot slot, Frame frame) {
  if (slot != open_.first + open_.frames.size()) close_batch();
  if (open_.frames.empty()) {
    open_.first = slot;
    close_.start_in(kMaxBatchAge);
  }
  open_.frames.push_back(std::move(frame));
  ++buffered_;
  if (open_.frames.size() == batch_slots_) close_batch();
}

bool LogWriter::replace(Slot slot, const Frame& frame) {
  if (slot < open_.first || slot - open_.first >= open_.frames.size()) return false;
  open_.frames[slot - open_.first] = frame;
  return true;
}

void LogWriter::close_batch() {
  if (open_.frames.empty()) return;
  close_.cancel();
  closed_[++batches_] = std::exchange(open_, {});
  write_batch(batches_);
}

void LogWriter::write_batch(uint64_t number) {
  Batch& batch = closed_.at(number);
  file_.write(batch.first, batch.frames,
              [this, number, &batch, round = round_](std::error_code error) {
                if (error) {
                  if (!std::exchange(batch.failed, true)) ++failed_batches_;
                  batch.waits_for_retry = true;
                  write_failed(error, round);
                  return;
                }
                const Batch written = std::move(closed_.extract(number).mapped());
                if (written.failed) --failed_batches_;
                buffered_ -= written.frames.size();
                events_.written(written.first, static_cast<Slot>(written.frames.size()));
                if (step_ == Step::log) take(Step::log);
              });
}

void LogWriter::commit(Frame root) {
  PL_CHECK(step_ == Step::idle);
  append(kDraftRootSlot, root);
  close_batch();
  covered_ = batches_;
  root_ = std::move(root);
  take(Step::log);
}

// The main root is the one that counts. Neither is written before all that it points to is safe,
// and the spare is whole whenever the main one is being written. So neither a torn write nor damage
// to one of them can lose anything of the last commit.
void LogWriter::take(Step step) {
  step_ = step;
  switch (step) {
    case Step::log:
      if (!closed_.empty() && closed_.begin()->first <= covered_) break;
      step_ = Step::log_sync;
      sync(Step::spare_root);
      break;
    case Step::spare_root:
      write_root(kSpareRootSlot, Step::spare_sync);
      break;
    case Step::spare_sync:
      sync(Step::main_root);
      break;
    case Step::main_root:
      write_root(kMainRootSlot, Step::last_sync);
      break;
    case Step::last_sync:
      sync(Step::idle);
      break;
    case Step::idle:
      root_ = {};
      events_.committed();
      break;
    case Step::log_sync:
    case Step::given_up:
      break;
  }
}

void LogWriter::write_root(Slot slot, Step next) {
  file_.write(slot, {root_}, [this, next, round = round_](std::error_code error) {
    root_failed_ = root_waits_for_retry_ = static_cast<bool>(error);
    error ? write_failed(error, round) : take(next);
  });
}

void LogWriter::sync(Step next) {
  file_.sync([this, next](std::error_code error) {
    take(error ? Step::given_up : next);
    if (error) events_.failed(error);
  });
}

// Whoever has asked since the write began must not be told of a fault that may be over.
void LogWriter::write_failed(std::error_code error, uint64_t round) {
  if (round != round_) {
    write_again();
    return;
  }
  if (!retry_.running()) retry_.start_in(kRetryAfter);
  events_.failed(error);
}

void LogWriter::retry() {
  ++round_;
  write_again();
}

void LogWriter::write_again() {
  retry_.cancel();
  for (auto& [number, batch] : closed_) {
    if (std::exchange(batch.waits_for_retry, false)) write_batch(number);
  }
  if (std::exchange(root_waits_for_retry_, false)) take(step_);
}

}  // namespace pagelend::volume
