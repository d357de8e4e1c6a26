#include "core/directory/preload.h"

namespace pagelend {
namespace {

constexpr Duration kBetweenSteps = 5ms;
/// As many as a loader keeps waiting, which lasts a step at 6 GB/s.
constexpr Run kRunsAtOnce = 128;
/// Lenders offer more room with each epoch, and stale pages give way after a few.
constexpr int kEpochsOfPatience = 4;
/// What is lost is loaded again, but less often where there is little hope.
constexpr int kMaxPasses = 32;
constexpr int kMaxShortages = 3;
constexpr int kMaxStalls = 3;
/// In each epoch.
constexpr size_t kMostAskedForRoom = 32;

}  // namespace

Preload::Preload(Borrowing& borrowing, const Homes& homes, Hints& hints, Claims& claims,
                 const Layout& layout, Duration epoch)
    : borrowing_(borrowing),
      timers_(borrowing.context.timers),
      homes_(homes),
      links_(borrowing.links),
      hints_(hints),
      claims_(claims),
      layout_(layout),
      members_(homes.members()),
      epoch_(epoch),
      patience_(std::max<Duration>(kEpochsOfPatience * epoch, 3s)),
      pass_began_(timers_.now()),
      advanced_(timers_.now()),
      step_(timers_, [this] { step(); }) {
  step_.soon();
}

void Preload::only_count() { pass_ = kMaxPasses - 1; }

// A home that has forgotten an empty section answers like a new one. Homes and the list of members
// keep a dead provider for epochs, so only one that has answered is counted.
bool Preload::is_held(Run run) {
  hints_.drop_guesses(run);
  return std::ranges::any_of(hints_.providers(run), [this](const Peer& provider) {
    return homes_.is_member(provider) &&
           (loads() || believed_.contains(provider) || links_.heard_since(provider, pass_began_));
  });
}

bool Preload::awaits_provider(Run run) {
  bool awaits = false;
  for (const Peer& provider : hints_.providers(run)) {
    if (!homes_.is_member(provider)) continue;
    links_.asked(provider);
    asked_.insert(provider);
    awaits = true;
  }
  return awaits;
}

bool Preload::believe_the_silent() {
  const size_t before = believed_.size();
  for (const Peer& provider : asked_) {
    if (homes_.is_member(provider) && !links_.heard_since(provider, pass_began_))
      believed_.insert(provider);
  }
  return believed_.size() > before;
}

void Preload::step() {
  const auto is_settled = [this](Run run) {
    return is_known(run) && (is_held(run) || (!loads() && !awaits_provider(run)));
  };
  for (; next_ < layout_.runs() && is_settled(next_); ++next_) {
    found_ += is_held(next_) ? layout_.pages_in(next_) : 0;
    advanced_ = timers_.now();
  }
  pages_ = std::max(pages_, found_);
  step_.start_in(kBetweenSteps);
  if (next_ == layout_.runs()) return end_pass();
  const bool awaits_read = !claims_.has_failed() && (claims_.busy() || hints_.loading(next_));
  // A dead coordinator stays a member until another has taken over.
  const Duration patience = !loads() && is_known(next_) ? 3 * patience_ : patience_;
  if (timers_.now() > advanced_ + patience && !awaits_read) {
    // A provider that is still a member answers the others. The count begins again.
    if (is_known(next_) && believe_the_silent()) return begin_pass();
    has_stalled_ = true;
    return end_pass();
  }
  for (Run run = next_; run < std::min(next_ + kRunsAtOnce, layout_.runs()); ++run) {
    if (is_settled(run) || (is_known(run) && !loads())) continue;
    hints_.inquire(run);
    has_lacked_ |= is_known(run);
    if (is_known(run)) claims_.lacked(run, run == next_);
  }
  if (loads() && !awaits_read && !claims_.has_failed()) ask_for_room();
}

void Preload::ask_for_room() {
  if (timers_.now() < std::max(advanced_, asked_for_room_) + epoch_ ||
      borrowing_.placement.would_place(kAgeBuckets - 1)) {
    return;
  }
  asked_for_room_ = timers_.now();
  const std::vector<Peer>& members = homes_.members();
  for (size_t left = std::min(members.size(), kMostAskedForRoom); left > 0; --left) {
    borrowing_.context.router.send(members[next_asked_for_room_++ % members.size()],
                                   MakeWay{layout_.set()});
  }
}

void Preload::end_pass() {
  if (++pass_ % 2 == 0) {
    pages_ = found_;
    // Where much is gone and no node is, the set's end has displaced its beginning.
    const bool all_answer = std::ranges::all_of(
        std::exchange(asked_, {}),
        [this](const Peer& provider) { return links_.heard_since(provider, pass_began_); });
    const bool is_too_big = std::exchange(members_, homes_.members()) == homes_.members() &&
                            all_answer && has_lacked_ && pages_ < layout_.pages() / 8 * 7;
    const bool has_stalled = std::exchange(has_stalled_, false);
    lacks_room_ = !finds_room(borrowing_.placement);
    is_over_ = pages_ == layout_.pages() || pass_ == kMaxPasses ||
               (lacks_room_ && (is_too_big || has_stalled || ++shortages_ == kMaxShortages)) ||
               (has_stalled && (claims_.has_failed() || ++stalls_ == kMaxStalls));
  }
  if (is_over_) step_.cancel();
  begin_pass();
}

void Preload::begin_pass() {
  next_ = found_ = 0;
  pass_began_ = advanced_ = timers_.now();
}

}  // namespace pagelend
