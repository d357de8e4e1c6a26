#include "core/directory/share.h"

namespace pagelend {
namespace {

/// A kept run takes the place of the job's own pages and may duplicate them. With fewer readers
/// than this, the others' shares do not make up for that.
constexpr uint32_t kReadersToKeep = 4;
/// All shares together take at most this part of a node's memory.
constexpr size_t kMemoryParts = 8;
constexpr Duration kPauseAfterRefusal = 200ms;
constexpr Duration kToAdoptRun = 300us;
/// Runs that are dropped or handed over at once, and the pause before the next.
constexpr size_t kRunsInTurn = 4;
constexpr Duration kBetweenTurns = 200us;

}  // namespace

Share::Share(Borrowing& borrowing, const Homes& homes, KeptRuns& kept_runs, Duration epoch,
             Holdings& holdings, const SetId& set, std::unique_ptr<PageCipher> cipher, Label label,
             std::function<void()> finished)
    : borrowing_(borrowing),
      homes_(homes),
      kept_runs_(kept_runs),
      epoch_(epoch),
      holdings_(holdings),
      layout_(set),
      cipher_(std::move(cipher)),
      label_(std::move(label)),
      pushes_(
          borrowing, set, *cipher_,
          [this](Run run, auto frames, bool placed) { pushed(run, std::move(frames), placed); }),
      finished_(std::move(finished)),
      adoptions_(borrowing.context.timers),
      leave_(borrowing.context.timers, [this] { leave(); }),
      review_(borrowing.context.timers, [this] { review(); }) {
  holdings_.set_store(set, this);
  review_.start_in(epoch);
}

Share::~Share() {
  holdings_.set_store(layout_.set(), nullptr);
  kept_runs_.add(-std::ssize(kept_) - std::ssize(retired_));
}

std::shared_ptr<Share> Share::open() {
  if (openings_++ == 0) {
    leave_.cancel();
    const size_t most = borrowing_.memory.limit() / kMemoryParts / kRunPages;
    for (const RunMask each : holdings_.hosted_pages().runs(layout_.set(), most)) hosted(each.run);
  }
  return {this, [](Share* share) {
            if (--share->openings_ == 0) share->leave();
          }};
}

void Share::leave() {
  for (size_t left = kRunsInTurn; left > 0; --left) {
    if (!retired_.empty()) {
      drop(retired_.begin()->first);
    } else if (!kept_.empty()) {
      hand_over(kept_.begin()->first);
    } else {
      return std::exchange(finished_, nullptr)();
    }
  }
  leave_.start_in(kBetweenTurns);
}

void Share::hand_over(Run run) {
  const Memory& memory = borrowing_.memory;
  for (PageIndex index = run * kRunPages; Frame & frame : kept_.at(run)) {
    const auto page = std::span(borrowing_.encrypted).first(memory.hosted_page_bytes());
    cipher_->encrypt_for_lender({layout_.set(), index}, frame.bytes(), page);
    frame = {};
    if (!holdings_.lends() || memory.room_to_host() == 0 || memory.awaited() > 0) {
      return holdings_.drop(layout_.set(), run);
    }
    holdings_.hosted_pages().put({layout_.set(), index++}, page, 0);
  }
  drop(run);
}

Frame Share::held(PageIndex index) const {
  const auto* frames = pushes_.frames(index / kRunPages);
  for (const auto* runs : {&kept_, &retired_}) {
    if (const auto found = runs->find(index / kRunPages); found != runs->end())
      frames = &found->second;
  }
  return frames != nullptr && index < layout_.pages() ? frames->at(index % kRunPages) : Frame{};
}

Bytes Share::encrypted(PageIndex index) {
  const Frame frame = held(index);
  if (!frame) return {};
  const auto out = std::span(borrowing_.encrypted).first(borrowing_.memory.encrypted_page_bytes());
  cipher_->encrypt({layout_.set(), index}, frame.bytes(), out);
  return out;
}

void Share::keep(Run run, std::vector<Frame> frames) {
  drop(run);
  kept_.emplace(run, std::move(frames));
  kept_runs_.add(1);
  holdings_.add(layout_.set(), run);
}

void Share::retire(Run run) {
  if (auto entry = kept_.extract(run)) retired_.emplace(run, std::move(entry.mapped()));
}

void Share::drop(Run run) {
  kept_runs_.add(-static_cast<ptrdiff_t>(kept_.erase(run) + retired_.erase(run)));
}

bool Share::memory_allows(size_t runs) const {
  return (kept_runs_.count() + runs) * kRunPages <= borrowing_.memory.limit() / kMemoryParts;
}

bool Share::may_keep(size_t runs) const {
  const size_t twice_fair = std::max(2 * layout_.runs() / readers_, Layout::kSpanRuns);
  return readers_ >= kReadersToKeep && kept_.size() + runs <= twice_fair && memory_allows(runs);
}

bool Share::has_place(Age age, size_t coming) const {
  return (borrowing_.context.now() >= no_place_until_ && borrowing_.placement.would_place(age)) ||
         (may_keep(pushes_.runs() + 1) && memory_allows(pushes_.runs() + coming + 1));
}

void Share::place(Run run, std::vector<Frame> frames, std::vector<Peer> providers) {
  pushes_.push(run, std::move(frames), std::move(providers));
}

void Share::give_up(Run run) {
  borrowing_.context.router.send(homes_.for_reading(layout_.section_of(run)),
                                 GiveUpRun{layout_.set(), run});
}

void Share::pushed(Run run, std::vector<Frame> frames, bool placed) {
  if (!placed) no_place_until_ = borrowing_.context.now() + kPauseAfterRefusal;
  if (moving_ == run) {
    moving_.reset();
    if (placed) holdings_.retire(layout_.set(), run);
    move_to_lenders();
  } else if (!placed && !kept_.contains(run) && readers_ >= kReadersToKeep && memory_allows(1)) {
    keep(run, std::move(frames));
  } else if (!placed) {
    give_up(run);
  }
}

// The job that opened the set is about to need the node's memory. Hosted runs would be dropped for
// it, and then read again.
void Share::hosted(Run run) {
  adoptions_.add(kToAdoptRun, [this, run] { adopt_hosted(run); });
}

void Share::adopt_hosted(Run run) {
  const SetId& set = layout_.set();
  if (openings_ == 0 || !holdings_.holds(set, run) ||
      holdings_.hosted_pages().mask(set, run) != layout_.mask_of(run)) {
    return;
  }
  if (kept_.contains(run)) {
    holdings_.erase_hosted(set, run);
  } else if (memory_allows(1) && !adopt(run)) {
    holdings_.drop(set, run);
  }
}

bool Share::adopt(Run run) {
  HostedPages& pages = holdings_.hosted_pages();
  std::vector<Frame> frames;
  for (PageIndex index = run * kRunPages; frames.size() < layout_.pages_in(run); ++index) {
    const auto page = pages.get({layout_.set(), index});
    if (!page) return false;
    auto end = borrowing_.encrypted.begin();
    for (const Bytes piece : *page) end = std::copy(piece.begin(), piece.end(), end);
    if (!cipher_->decrypt({layout_.set(), index}, Bytes(borrowing_.encrypted.begin(), end),
                          borrowing_.plain)) {
      return false;
    }
    pages.erase({layout_.set(), index});
    frames.push_back(borrowing_.memory.copy_to_frame(borrowing_.plain));
  }
  keep(run, std::move(frames));
  return true;
}

// A share costs nothing while the node has memory to spare.
void Share::review() {
  review_.start_in(epoch_ / 2);
  const Memory& memory = borrowing_.memory;
  if (openings_ == 0 || memory.room() > memory.limit() / kMemoryParts) return;
  move_to_lenders();
  for (size_t left = kRunsInTurn; !moving_ && readers_ < kReadersToKeep - 1 && !kept_.empty();
       --left) {
    if (left == 0) return review_.start_in(kBetweenTurns);
    holdings_.drop(layout_.set(), kept_.begin()->first);
  }
}

void Share::move_to_lenders() {
  if (moving_ || kept_.empty() || borrowing_.context.now() < no_place_until_ ||
      !borrowing_.placement.would_place(kAgeBuckets - 1)) {
    return;
  }
  const auto& [run, frames] = *kept_.begin();
  moving_ = run;
  pushes_.push(run, frames, {borrowing_.context.self});
}

void Share::report(SharedSetReport& report) const {
  report.label = label_;
  report.readers = openings_ > 0 ? 1 : 0;
  for (const auto& [run, frames] : kept_) report.kept += frames.size();
}

}  // namespace pagelend
