#include "heap/images/image_pages.h"

#include "core/base/check.h"

namespace pagelend::pager {

ImagePages::ImagePages(std::shared_ptr<const ImageFiles> files)
    : files_(std::move(files)),
      // NOLINTNEXTLINE(*-no-malloc): `new` would touch all of them.
      states_(static_cast<std::atomic<uint8_t>*>(std::calloc(files_->bytes() / kPageBytes, 1)),
              &std::free) {
  if (!states_) throw std::bad_alloc();
}

bool ImagePages::begin_fetch(PageIndex index) {
  uint8_t hole = 0;
  return states_[index].compare_exchange_strong(hole, kFetched);
}

// Two that fill one hole write the same bytes, and each publishes only after its own write.
ImagePages::Pin ImagePages::pin(PageIndex index, Bytes bytes) {
  const auto admits = [&](uint8_t state) {
    return (state & kLeaving) == 0 && state <= UINT8_MAX - kOnePin &&
           ((state & kThere) != 0 || !bytes.empty());
  };
  uint8_t seen = states_[index];
  while (admits(seen) && !states_[index].compare_exchange_weak(seen, seen + kOnePin)) continue;
  if (!admits(seen)) return Pin::refused;
  if ((seen & kThere) != 0) return Pin::there;
  if (!files_->write(index, bytes)) return Pin::failed;
  publish(index);
  return Pin::there;
}

void ImagePages::unpin(PageIndex index) { PL_CHECK(states_[index].fetch_sub(kOnePin) >= kOnePin); }

bool ImagePages::publish(PageIndex index) {
  const uint8_t before = states_[index].fetch_or(kThere);
  PL_CHECK((before & kLeaving) == 0);
  return (before & kThere) == 0;
}

bool ImagePages::begin_punch(PageIndex index, bool is_there) {
  if (is_there) end_fetch(index);
  uint8_t idle = is_there ? kThere : 0;
  return states_[index].compare_exchange_strong(idle, idle | kLeaving);
}

}  // namespace pagelend::pager
