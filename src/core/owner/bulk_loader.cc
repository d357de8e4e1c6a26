#include "core/owner/bulk_loader.h"

namespace pagelend {
namespace {

constexpr size_t kMaxWanted = 32;
constexpr size_t kMaxSearchedInTurn = 8192;
/// With this many buffers' worth of pages waiting for lenders, the link is what limits the loads.
constexpr size_t kMaxBacklogBuffers = 4;
/// This many faults fill a hard disk. A load behind them would only keep its claim from others.
constexpr size_t kFaultsThatFillDisk = 4;

}  // namespace

BulkLoader::~BulkLoader() {
  refill_.leave(*this);
  while (!loads_.empty()) release(loads_.begin()->first, loads_.begin()->second.charged_pages);
}

void BulkLoader::earn(size_t pages, std::optional<PageIndex> near) {
  if (earned_ == 0 && near) cursor_ = stretch_of(*near);
  earned_ = std::min<size_t>(earned_ + pages, source_.pages());
  unsearched_ = source_.pages();
  refill_.wake(*this);
}

void BulkLoader::owe(size_t pages) {
  owed_ = std::min<size_t>(owed_ + pages, source_.pages());
  earn(pages);
}

void BulkLoader::resume() {
  if (owed_ > earned_) earn(owed_ - earned_);
}

bool BulkLoader::want(PageIndex index) {
  if (std::ranges::count(wanted_, stretch_of(index)) != 0) return true;
  if (wanted_.size() == kMaxWanted) return false;
  wanted_.push_back(stretch_of(index));
  refill_.wake(*this);
  return true;
}

// Reads of half a stretch keep the disk at full speed too once faults fill it, and they halve the
// time that each waits for the others.
bool BulkLoader::widen(PageIndex index) {
  if (earned_ == 0 || fetches_.choice().disk_is_quick() || source_.room() != Room::free)
    return false;
  const size_t others = refill_.faults_on_disk(device_);
  const PageIndex count =
      std::max(refill_.buffer_pages() / (others >= kFaultsThatFillDisk ? 2 : 1), kRunPages);
  return others > 0 && may_begin() && begin(index & ~(count - 1), count, false);
}

bool BulkLoader::has_work() {
  const Room room = source_.room();
  if (unsearched_ == 0) owed_ = 0;
  if (room != Room::free || unsearched_ == 0) earned_ = 0;
  if (room == Room::none && !std::exchange(wanted_, {}).empty()) source_.unwanted();
  return earned_ > 0 || !wanted_.empty();
}

// After a rest, one load at a time tries whether lenders take pages again.
bool BulkLoader::may_begin() const {
  const bool trying = source_.needs_lenders() && refill_.recently_rested();
  return refill_.has_buffer(device_) && !rests() && (!trying || loads_.empty()) &&
         source_.backlog() < kMaxBacklogBuffers * refill_.buffer_pages();
}

bool BulkLoader::take_turn() {
  if (!may_begin()) return false;
  const PageIndex step = refill_.buffer_pages();
  for (size_t left = wanted_.size(); left > 0; --left) {
    const PageIndex first = wanted_.front();
    wanted_.pop_front();
    if (loads_.contains(first)) wanted_.push_back(first);
    if (begin(first, step, true)) return true;
  }
  if (refill_.faults_on_disk(device_) >= kFaultsThatFillDisk) return false;
  for (size_t left = kMaxSearchedInTurn; left > 0 && earned_ > 0 && unsearched_ > 0 && may_begin();
       left -= step) {
    unsearched_ -= std::min<size_t>(unsearched_, step);
    if (cursor_ >= source_.pages()) cursor_ = 0;
    // A stretch may have got new holes since its load began.
    if (loads_.contains(cursor_)) unsearched_ = source_.pages();
    if (begin(std::exchange(cursor_, cursor_ + step), step, true)) return true;
  }
  return false;
}

bool BulkLoader::begin(PageIndex first, PageIndex count, bool background) {
  if (!loads_.try_emplace(stretch_of(first), Load{background, refill_.buffer_pages()}).second)
    return false;
  refill_.begin_load(device_, background);
  if (source_.claim(first, first + std::min(count, source_.pages() - first))) {
    if (source_.needs_lenders()) refill_.watch_placement();
    return true;
  }
  loads_.erase(stretch_of(first));
  refill_.cancel_load(device_, background);
  return false;
}

// A fault that comes meanwhile joins the read, and makes it urgent.
void BulkLoader::read(PageIndex first, const std::vector<PageIndex>& pages) {
  earned_ -= std::min(earned_, pages.size());
  if (owed_ > 0) repaid_at_ = refill_.now();
  owed_ -= std::min(owed_, pages.size());
  release(stretch_of(first), refill_.buffer_pages() - pages.size());
  for (const PageIndex index : pages) {
    fetches_.fetch(index, Urgency::ahead, [this, index](const Fetched& fetched) {
      release(stretch_of(index), 1);
      if (fetched.outcome == Outcome::remote) refill_.loaded_from_memory();
      source_.loaded(index, fetched);
    });
    fetches_.look_again(index);
  }
}

void BulkLoader::release(PageIndex first, size_t pages) {
  refill_.release(pages);
  const auto load = loads_.find(first);
  load->second.charged_pages -= pages;
  if (load->second.charged_pages > 0) return;
  refill_.end_load(device_, load->second.background);
  loads_.erase(load);
}

}  // namespace pagelend
