#include "store/disk.h"

#include <algorithm>
#include <numeric>

#include "core/base/check.h"

namespace pagelend {
namespace {

using Kind = Transfer::Kind;

// Three full batches keep an hdd busy. A fault's read can find this much ahead of it.
constexpr size_t kMaxBulkBytes = size_t{3} << 20U;
// A promotion sends no signal, so it is polled for while a slot is free and a read waits.
constexpr Duration kPromotionPoll = 1ms;
// A hard disk with all its slots taken is quicker.
constexpr Duration kOverdue = 1s;

bool moves_no_head(Kind kind) { return kind == Kind::discard || kind == Kind::allot; }

void corrupt(const Transfer& transfer) {
  for (const Transfer::Piece& piece : transfer.pieces) {
    if (piece.data != nullptr) piece.data[piece.bytes / 2] ^= std::byte{1};
  }
}

}  // namespace

void Transfer::add_gap(size_t bytes) {
  if (bytes == 0) return;
  if (pieces.empty() || pieces.back().data != nullptr) pieces.emplace_back();
  pieces.back().bytes += bytes;
}

size_t Transfer::bytes() const {
  return std::accumulate(pieces.begin(), pieces.end(), size_t{0},
                         [](size_t sum, const Piece& piece) { return sum + piece.bytes; });
}

std::optional<DiskModel> DiskModel::named(std::string_view name) {
  if (name == "real") return DiskModel{};
  if (name == "hdd") return DiskModel{true, 8ms, 4, 200'000'000};
  if (name == "nvme") return DiskModel{true, 100us, 64, 2'000'000'000};
  if (name == "none") return DiskModel{true, 0us, 64, 0};
  return std::nullopt;
}

size_t Disk::Request::payload() const {
  return moves_no_head(transfer.kind) ? 0 : transfer.bytes();
}

Disk::Disk(Timers& timers, const DiskModel& model)
    : timers_(timers),
      model_(model),
      finish_(timers, [this] { finish_due(); }),
      look_for_promoted_(timers, [this] { start_waiting(); }),
      look_for_overdue_(timers, [this] { look_for_overdue(); }) {}

void Disk::submit(std::shared_ptr<DiskFile> file, Transfer transfer,
                  std::shared_ptr<const Precedence> precedence, DiskDone done) {
  PL_CHECK(transfer.pieces.size() <= Transfer::kMaxPieces);
  Disk& disk = file->elsewhere != nullptr ? *file->elsewhere : *this;
  Request request{std::move(file), std::move(transfer), std::move(precedence), std::move(done),
                  timers_.now()};
  (request.urgent_read() ? disk.faults_waiting_ : disk.waiting_).push_back(std::move(request));
  disk.start_waiting();
}

void Disk::start_waiting() {
  while (taken_slots_ < model_.at_once) {
    if (start_next()) continue;
    if (std::ranges::any_of(waiting_, [](const Request& request) {
          return request.precedence && request.transfer.kind == Kind::read;
        })) {
      look_for_promoted_.no_later_than(timers_.now() + kPromotionPoll);
    }
    break;
  }
  if (!waiting_.empty() || !faults_waiting_.empty())
    look_for_overdue_.no_later_than(timers_.now() + kOverdue);
}

bool Disk::start_next() {
  const bool room = has_room_for_bulk();
  const auto turn = [room](const Request& request) {
    return (room ? request.urgent() : request.urgent_read()) ? request.waits_since() : kNever;
  };
  const auto urgent = std::ranges::min_element(waiting_, {}, turn);
  if (urgent != waiting_.end() &&
      turn(*urgent) < (faults_waiting_.empty() ? kNever : faults_waiting_.front().submitted)) {
    start(waiting_, urgent);
  } else if (!faults_waiting_.empty()) {
    start(faults_waiting_, faults_waiting_.begin());
  } else if (room && !waiting_.empty()) {
    start(waiting_, waiting_.begin());
  } else {
    return false;
  }
  return true;
}

bool Disk::has_room_for_bulk() const {
  return bulk_requests_ < model_.at_once - model_.at_once / 4 && bulk_bytes_ < kMaxBulkBytes;
}

// Requests wait out their latency side by side, and then move their bytes one after another.
void Disk::start(Queue& from, Queue::iterator request) {
  running_.splice(running_.end(), from, request);
  ++taken_slots_;
  request->started = timers_.now();
  if (request->precedence && request->precedence->withdrawn) {
    request->transferred = true;
    request->error = std::make_error_code(std::errc::operation_canceled);
    finish_.soon();
    return;
  }
  count(*request);
  request->bulk = !request->urgent_read();
  if (request->bulk) {
    ++bulk_requests_;
    bulk_bytes_ += request->payload();
  }
  request->due = timers_.now();
  if (!moves_no_head(request->transfer.kind)) {
    head_free_ = std::max(head_free_, timers_.now() + model_.latency);
    if (model_.bytes_per_second != 0) {
      head_free_ += Duration(request->payload() * 1'000'000'000 / model_.bytes_per_second);
    }
    request->due = head_free_;
  }
  if (request->file->may_wait_for_job) {
    if (overdue_ > 0) free_slot(*request);
    look_for_overdue_.no_later_than(request->due + kOverdue);
  }
  const auto transferred = [this, request](std::error_code error) {
    request->transferred = true;
    request->error = error;
    if (faults_.corrupt_reads && request->transfer.kind == Kind::read) corrupt(request->transfer);
    finish_.no_later_than(request->due);
  };
  if (const std::error_code error = injected_error(request->transfer.kind)) {
    transferred(error);
  } else {
    request->file->start(request->transfer, transferred);
  }
}

void Disk::count(const Request& request) {
  const Duration wait = timers_.now() - request.waits_since();
  if (request.urgent_read()) {
    ++counters_.urgent_reads;
    counters_.urgent_queue_wait += wait;
    counters_.max_urgent_queue_wait = std::max(counters_.max_urgent_queue_wait, wait);
  } else {
    counters_.background_queue_wait += wait;
  }
  if (request.transfer.kind == Kind::read) {
    ++counters_.reads;
    counters_.read_bytes += request.payload();
  } else if (request.transfer.kind == Kind::write) {
    ++counters_.writes;
    counters_.written_bytes += request.payload();
  } else if (request.transfer.kind == Kind::sync) {
    ++counters_.syncs;
  }
}

std::error_code Disk::injected_error(Kind kind) const {
  if (kind == Kind::write && faults_.full) {
    return std::make_error_code(std::errc::no_space_on_device);
  }
  if ((kind == Kind::read && faults_.fail_reads) || (kind == Kind::write && faults_.fail_writes) ||
      (kind == Kind::sync && faults_.fail_syncs)) {
    return std::make_error_code(std::errc::io_error);
  }
  return {};
}

Duration Disk::without_write_for() const {
  const auto oldest = std::ranges::find_if(running_, [](const Request& request) {
    return request.transfer.kind == Kind::write || request.transfer.kind == Kind::discard;
  });
  return oldest == running_.end() ? 0s : timers_.now() - std::max(oldest->due, wrote_at_);
}

void Disk::free_slot(Request& request) {
  if (!std::exchange(request.has_slot, false)) return;
  --taken_slots_;
  if (!request.bulk) return;
  --bulk_requests_;
  bulk_bytes_ -= request.payload();
}

void Disk::look_for_overdue() {
  for (Request& request : running_) {
    if (!request.file->may_wait_for_job || request.transferred || request.overdue) continue;
    if (timers_.now() < request.due + kOverdue) {
      look_for_overdue_.no_later_than(request.due + kOverdue);
      continue;
    }
    request.overdue = true;
    ++overdue_;
    free_slot(request);
  }
  // Behind requests that hang, those that nobody wants would keep their frames and files.
  for (Queue* queue : {&waiting_, &faults_waiting_}) {
    for (auto next = queue->begin(); next != queue->end();) {
      const auto request = next++;
      if (request->precedence && request->precedence->withdrawn) start(*queue, request);
    }
  }
  start_waiting();
}

void Disk::finish_due() {
  Queue finished;
  for (auto next = running_.begin(); next != running_.end();) {
    const auto request = next++;
    if (!request->transferred) continue;
    if (request->due > timers_.now()) {
      finish_.no_later_than(request->due);
      continue;
    }
    free_slot(*request);
    if (request->overdue) --overdue_;
    if (request->transfer.kind == Kind::write) {
      counters_.writing += timers_.now() - std::max(request->started, wrote_at_);
      wrote_at_ = timers_.now();
    }
    if (request->error && request->error != std::errc::operation_canceled) ++counters_.errors;
    finished.splice(finished.end(), running_, request);
  }
  start_waiting();
  for (; !finished.empty(); finished.pop_front()) finished.front().done(finished.front().error);
}

}  // namespace pagelend
