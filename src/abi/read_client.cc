#include "abi/read_client.h"

#include <linux/futex.h>

#include <algorithm>
#include <bit>

#include "abi/system_call.h"

namespace pagelend::reads {
namespace {

using agent::sys;
using Status = Client::Status;

constexpr int kWaitsASecond = 10;

}  // namespace

bool Connection::is_served() const {
  return lanes != nullptr && lanes->id != 0 && (page->listener & FUTEX_OWNER_DIED) == 0 &&
         page->daemons == lanes->daemon;
}

void Connection::ring(uint64_t pending) const {
  lanes->pending |= pending;
  page->bell = 1;
  sys(SYS_futex, &page->bell, FUTEX_WAKE, INT32_MAX);
}

void Connection::close(Handle handle) const {
  for (std::atomic<Handle>& place : lanes->closed) {
    if (Handle none = 0; place.compare_exchange_strong(none, handle)) break;
  }
  ring(Lanes::kHasClosed);
}

void Client::write(const Request& request) {
  number_ = (lane().asked | 1U) + 1;
  taken_ = unread_ = 0;
  lane().asked = number_ - 1;
  lane().request = request;
  lane().taken = 0;
  lane().asked = number_;
}

void Client::ask(const Request& request) {
  write(request);
  ring();
}

// The node puts a request off while it is busy with an earlier one, so the bell is rung again.
template <class Condition>
bool Client::await(Waiter* waiter, Condition holds) const {
  constexpr timespec kWait{.tv_nsec = 1'000'000'000 / kWaitsASecond};
  for (int waits = 0; waits < kSilenceSeconds * kWaitsASecond && is_served();) {
    const uint32_t news = lane().news;
    if (holds()) return true;
    if (sys(SYS_futex, &lane().news, FUTEX_WAIT, news, &kWait) == -ETIMEDOUT) {
      ++waits;
      if (waiter != nullptr) waiter->waits();
      ring();
    }
    if (lane().news != news) waits = 0;
  }
  return false;
}

Status Client::await_answer(Answer& answer, Waiter* waiter) const {
  if (!await(waiter, [this] { return lane().answered == number_; })) return Status::lost;
  answer = lane().answer;
  if (!is_served()) return Status::lost;
  if (answer.kind == Answer::Kind::refused) return Status::refused;
  return answer.kind == Answer::Kind::damaged ? Status::damaged : Status::ok;
}

Status Client::take(std::span<std::byte>& buffer, Waiter* waiter) {
  Lane& own = lane();
  const auto has_bytes = [&] { return own.begun == number_ && own.given > taken_; };
  const auto is_withdrawn = [&] { return own.withdrawn == number_; };
  if (!await(waiter, [&] { return has_bytes() || is_withdrawn() || own.answered == number_; }))
    return Status::lost;
  if (is_withdrawn()) return Status::ok;
  if (Answer answer; !has_bytes()) return await_answer(answer, waiter);
  const uint64_t ring_bytes = own.ring_bytes;
  const uint64_t given = own.given;
  if (!is_served()) return Status::lost;
  const uint64_t place = taken_ % ring_bytes;
  const uint64_t count = std::min({buffer.size(), given - taken_, ring_bytes - place});
  __builtin_memcpy(buffer.data(), &connection_.lanes->rings[index_][place], count);
  // The bytes count only if the ring has not been freed or replaced meanwhile.
  std::atomic_thread_fence(std::memory_order_acquire);
  if (!is_served()) return Status::lost;
  if (is_withdrawn()) return Status::ok;
  buffer = buffer.subspan(count);
  own.taken = taken_ += count;
  if (own.wants_room && own.given - taken_ <= ring_bytes / 2 && own.wants_room.exchange(false))
    ring();
  return Status::ok;
}

job::Message Client::show(Request request) {
  write(request);
  const Showing showing{static_cast<uint32_t>(index_), number_};
  return {.kind = job::Kind::show_file, .process = id_, .number = std::bit_cast<uint64_t>(showing)};
}

Status Client::opened(Handle& handle, uint64_t file_bytes, Waiter* waiter) {
  Answer answer;
  const Status status = await_answer(answer, waiter);
  refusal_ = status == Status::refused ? answer.bytes : 0;
  if (status != Status::ok) return status;
  if (answer.offset != file_bytes) {
    close(answer.handle);
    return Status::refused;
  }
  handle = answer.handle;
  fingerprint_ = answer.fingerprint;
  return Status::ok;
}

Status Client::judge(Handle handle, Waiter* waiter) {
  ask({Request::Verb::judge, handle});
  Answer answer;
  return await_answer(answer, waiter);
}

Status Client::digests(Handle handle, uint64_t group, std::span<std::byte> buffer, Waiter* waiter) {
  Status status = Status::ok;
  for (std::span<std::byte> rest = buffer; status == Status::ok && !rest.empty();) {
    ask({Request::Verb::digests, handle, group, buffer.size()});
    status = take(rest = buffer, waiter);
  }
  return status;
}

Status Client::read(Handle handle, uint64_t offset, std::span<std::byte> buffer, uint64_t more,
                    Waiter* waiter) {
  if (!is_at(handle, offset)) {
    handle_ = handle;
    first_ = next_ = offset;
    unread_ = 0;
  }
  Status status = Status::ok;
  while (status == Status::ok && !buffer.empty()) {
    if (unread_ == 0) {
      ask({Request::Verb::read, handle, next_, buffer.size() + more});
      unread_ = buffer.size() + more;
    }
    const uint64_t before = taken_;
    status = take(buffer, waiter);
    next_ += taken_ - before;
    unread_ = taken_ > before ? unread_ - (taken_ - before) : 0;
  }
  return status;
}

}  // namespace pagelend::reads
