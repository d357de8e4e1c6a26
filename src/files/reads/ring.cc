#include "files/reads/ring.h"

#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstring>

namespace pagelend::reads {

std::optional<Request> Ring::take_request(bool has_file) {
  using enum Request::Verb;
  const uint32_t number = lane_.asked;
  const Request request = lane_.request;
  std::atomic_thread_fence(std::memory_order_acquire);
  const bool needs_file =
      request.verb == open || request.verb == open_named || request.verb == open_for;
  if (number % 2 == 1 || number == number_ || number != lane_.asked || needs_file != has_file)
    return std::nullopt;
  number_ = number;
  given_ = told_ = 0;
  return request;
}

void Ring::answer(const Answer& answer) {
  tell();
  lane_.answer = answer;
  lane_.answered = number_;
  wake_reader();
}

void Ring::begin(size_t pages, const std::function<void()>& ready) {
  if (pages_ < pages) {
    const size_t more = std::min<size_t>(pages - pages_, kRunPages);
    const auto charged = [=, this] {
      pages_ += more;
      all_pages_ += more;
      begin(pages, ready);
    };
    return memory_.charge(
        more, lifetime_.guard(charged, [&memory = memory_, more] { memory.release(more); }));
  }
  lane_.ring_bytes = static_cast<uint32_t>(size());
  lane_.given = 0;
  lane_.wants_room = false;
  lane_.begun = number_;
  ready();
}

size_t Ring::room() const {
  return size() - std::min(given_ - std::min(lane_.taken.load(), given_), size());
}

void Ring::give(Bytes bytes) {
  const size_t place = given_ % size();
  const size_t first = std::min(bytes.size(), size() - place);
  // GCC's std::ranges::copy goes byte by byte here.
  std::memcpy(&bytes_[place], bytes.data(), first);
  std::memcpy(bytes_.data(), bytes.data() + first, bytes.size() - first);
  given_ += bytes.size();
  idle_room_.reset();
}

void Ring::tell() {
  if (std::exchange(told_, given_) == given_) return;
  lane_.given = given_;
  wake_reader();
}

bool Ring::await_room() {
  lane_.wants_room = true;
  return !is_half_free();
}

void Ring::wake_reader() {
  ++lane_.news;
  syscall(SYS_futex, &lane_.news, FUTEX_WAKE, 1);
}

bool Ring::free_if_idle() {
  if (pages_ == 0 || std::exchange(idle_room_, room()) != room()) return false;
  lane_.withdrawn = number_;
  wake_reader();
  free();
  return true;
}

void Ring::free() {
  madvise(bytes_.data(), size(), MADV_REMOVE);
  all_pages_ -= pages_;
  memory_.release(std::exchange(pages_, 0));
}

}  // namespace pagelend::reads
