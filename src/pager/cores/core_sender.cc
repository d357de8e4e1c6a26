#include "pager/cores/core_sender.h"

#include "pager/files/mapped_file.h"

namespace pagelend::pager {
namespace {

constexpr size_t kAllowedGrowthPages = (size_t{1} << 30U) / kPageBytes;
constexpr Duration kLookInterval = 100ms;

}  // namespace

CoreSender::CoreSender(EventLoop& loop, Slicer& slicer, Quota& quota, JobStatus& status,
                       std::shared_ptr<AddressSpace> space, const CoreHead& head, bool is_whole,
                       std::function<void()> over)
    : quota_(quota),
      status_(status),
      space_(std::move(space)),
      is_whole_(is_whole),
      over_(std::move(over)),
      most_touched_(2 * status.touched_pages() + kAllowedGrowthPages),
      watch_growth_(loop.timers(),
                    [this] {
                      status_.touched_pages() > most_touched_
                          ? give_up()
                          : watch_growth_.start_in(kLookInterval);
                    }),
      advance_(slicer, [this] { advance(); }) {
  watch_growth_.start_in(kLookInterval);
  std::array<int, 2> ends{};
  must(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()), "socketpair");
  reader_ = Fd(ends[0]);
  socket_ = Fd(ends[1]);
  // A job must not be able to queue descriptors that we would have to close.
  shutdown(socket_.get(), SHUT_RD);
  queue(std::as_bytes(std::span(&head, 1)));
  watch_.emplace(loop, socket_.get(), EPOLLOUT, [this](uint32_t events) {
    if ((events & EPOLLHUP) != 0) return end(false);
    watch_->set_events(0);
    advance_.ask();
  });
  // The file has the dirty pages, and their slots must not pass for them.
  space_->residency().on_victim = [&space = *space_](PageRef page) {
    if (page->state == Page::State::dirty && page->source == Page::Source::scratch) {
      page->source = Page::Source::zeros;
      space.slots().release(page->slot);
    }
    space.residency().leave(page);
  };
  space_->residency().needs_push = [](PageRef) { return false; };
  space_->residency().unpark();
}

void CoreSender::yield_to_writers() {
  for (const Area& area : space_->areas().within(job::kEverywhere)) {
    if (area.file && area.file->is_wanted()) return end(false);
  }
}

void CoreSender::advance() {
  if (is_over()) return;
  const ssize_t sent =
      send(socket_.get(), unsent_.data(), unsent_.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
  if (sent < 0 && errno != EAGAIN) return end(false);
  unsent_.erase(0, std::max<ssize_t>(sent, 0));
  if (!unsent_.empty()) return watch_->set_events(EPOLLOUT);
  if (has_queued_all_) return end(is_whole_);
  charge_ = {};
  space_->unmap({0, asked_});
  if (space_->areas().size() > 0) {
    return quota_.charge(quota_.longest_run(),
                         lifetime_.guard(std::bind_front(&CoreSender::fetch_run, this)));
  }
  has_queued_all_ = true;
  const CoreHalf last;
  if (is_whole_) queue(std::as_bytes(std::span(&last, 1)));
  advance_.ask();
}

// A clean page is sent even if it counts as resident, since it may have come after the dump had
// passed its place.
void CoreSender::fetch_run(Charge charge) {
  charge_ = std::move(charge);
  const AreaMap& areas = space_->areas();
  const Area area = areas.within(areas.first_part(job::kEverywhere, 1)).front();
  const Chunk* chunk = space_->table().following(0);
  asked_ = area.file
               ? area.range.start
               : std::min(area.range.end, chunk != nullptr ? chunk->range.start : UINTPTR_MAX);
  PageRef page = asked_ < area.range.end ? space_->page_at(asked_) : PageRef{};
  awaited_ = 1;
  for (size_t fetches = 0; page && fetches < charge_.pages(); page = page.next()) {
    asked_ = page.range().end;
    // A half of zeros that the process had cannot be told from one that it lacked.
    is_whole_ &= !page->incomplete || page->source == Page::Source::zeros;
    if (page->state == Page::State::dirty || page->source == Page::Source::zeros) continue;
    const bool is_own = !page.is_read_only() && page->slot < Slots::kFirstImported;
    const auto [set, index] = space_->stored(page);
    ++awaited_;
    ++fetches;
    set.fetch(index, Urgency::ahead,
              lifetime_.guard([this, range = page.range(), origin = page.origin(),
                               is_own](const Fetched& fetched) {
                arrived(range, origin, is_own ? CoreHalf::Kind::of_heap : CoreHalf::Kind::of_file,
                        fetched.bytes);
              }));
  }
  if (--awaited_ == 0) advance_.ask();
}

void CoreSender::arrived(Range range, uintptr_t origin, CoreHalf::Kind kind, Bytes bytes) {
  is_whole_ &= !bytes.empty();
  for (CoreHalf half{kind, range.start}; half.address < range.end && !bytes.empty();
       half.address += kOsPageBytes) {
    std::ranges::copy(bytes.subspan(half.address - origin, kOsPageBytes), half.bytes.begin());
    queue(std::as_bytes(std::span(&half, 1)));
  }
  if (--awaited_ == 0) advance_.ask();
}

void CoreSender::end(bool is_whole) {
  if (is_over()) return;
  if (!is_whole) status_.note(kIncompleteCore);
  watch_.reset();
  over_();
}

}  // namespace pagelend::pager
