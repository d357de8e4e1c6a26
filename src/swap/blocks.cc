#include "swap/blocks.h"

namespace pagelend::swap {

static_assert(kPageBytes == 2 * kBlockBytes);

void Blocks::write(Block block, Bytes bytes) {
  forget(block);
  if (!unpaired_page_) unpaired_page_ = memory_.take_frame();
  std::copy(bytes.begin(), bytes.end(),
            unpaired_page_.bytes().subspan(unpaired_ ? kBlockBytes : 0).begin());
  if (!unpaired_) {
    unpaired_ = block;
    return;
  }
  const Scratch::Slot slot = scratch_.store(std::exchange(unpaired_page_, {}), 0);
  scratch_.retain(slot);
  places_[*unpaired_] = 2 * slot + 1;
  places_[block] = 2 * slot + 2;
  unpaired_.reset();
}

void Blocks::read(Block block, FetchDone done) {
  if (block == unpaired_) return done({Outcome::local, unpaired_page_.bytes().first(kBlockBytes)});
  const uint32_t* place = places_.find(block);
  if (place == nullptr || *place == 0) return done({Outcome::skipped});
  const Scratch::Slot slot = (*place - 1) / 2;
  const size_t offset = (*place - 1) % 2 * kBlockBytes;
  scratch_.retain(slot);
  scratch_.pages().fetch(slot, Urgency::fault,
                         [this, slot, offset, done = std::move(done)](const Fetched& page) {
                           if (page.bytes.empty()) {
                             done({Outcome::damaged});
                           } else {
                             done({page.outcome, page.bytes.subspan(offset, kBlockBytes)});
                             scratch_.pages().evicted(slot, {}, 0);
                           }
                           scratch_.release(slot);
                         });
}

void Blocks::discard(Block first, Block count) {
  for (Block block = first; block < first + count; ++block) forget(block);
  // The kernel walks through the whole device in time, so the map must shrink behind it.
  for (uint32_t number = first / Places::kChunk; number * Places::kChunk < first + count;
       ++number) {
    const Places::Chunk* chunk = places_.chunk(number);
    if (chunk != nullptr && *chunk == Places::Chunk{}) places_.drop_chunk(number);
  }
}

void Blocks::forget(Block block) {
  if (block == unpaired_) unpaired_.reset();
  uint32_t* place = places_.find(block);
  if (place != nullptr && *place != 0) scratch_.release((std::exchange(*place, 0) - 1) / 2);
}

}  // namespace pagelend::swap
