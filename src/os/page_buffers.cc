#include "os/page_buffers.h"

#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <utility>

#include "core/base/check.h"

namespace pagelend {
namespace {

constexpr Duration kTrimInterval = 200ms;

MutableBytes map_memory(size_t bytes) {
  void* start = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (start == MAP_FAILED) throw std::bad_alloc();
  madvise(start, bytes, MADV_NOHUGEPAGE);
  return {static_cast<std::byte*>(start), bytes};
}

}  // namespace

PageBuffers::PageBuffers(Timers& timers)
    : memory_(map_memory(kMost * kPageBytes)), trim_(timers, [this] { trim(); }) {}

PageBuffers::~PageBuffers() { munmap(memory_.data(), memory_.size()); }

PageBuffers::Buffer PageBuffers::take() {
  const std::span rest = std::span(users_).subspan(first_free_);
  first_free_ += static_cast<size_t>(std::find(rest.begin(), rest.end(), 0) - rest.begin());
  if (first_free_ >= limit_) return {nullptr, {this}};
  users_.at(first_free_) = 1;
  reached_ = std::max(reached_, first_free_ + 1);
  if (!trim_.running()) trim_.start_in(kTrimInterval);
  return {&memory_[first_free_ * kPageBytes], {this}};
}

PageBuffers::Buffer PageBuffers::hold(Bytes page) {
  if (const size_t number = number_of(page.data());
      number < kMost && page.data() == &memory_[number * kPageBytes]) {
    PL_CHECK(users_.at(number) > 0);
    ++users_.at(number);
    return {&memory_[number * kPageBytes], {this}};
  }
  Buffer copy = take();
  if (copy) std::ranges::copy(page, copy.get());
  return copy;
}

size_t PageBuffers::number_of(const std::byte* page) const {
  return (std::bit_cast<uintptr_t>(page) - std::bit_cast<uintptr_t>(memory_.data())) / kPageBytes;
}

void PageBuffers::release(const std::byte* page) {
  const size_t number = number_of(page);
  if (--users_.at(number) == 0) first_free_ = std::min(first_free_, number);
}

void PageBuffers::trim() {
  size_t kept = kMost;
  while (kept > reached_ && users_.at(kept - 1) == 0) --kept;
  const MutableBytes rest = memory_.subspan(kept * kPageBytes);
  madvise(rest.data(), rest.size(), MADV_DONTNEED);
  reached_ = 0;
  if (kept > 0) trim_.start_in(kTrimInterval);
}

}  // namespace pagelend
