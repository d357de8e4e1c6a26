#include "core/directory/claims.h"

namespace pagelend {
namespace {

/// If a grant was lost, nobody else may load its runs. So a claim is repeated.
constexpr Duration kClaimPatience = 20ms;
constexpr int kMaxTries = 8;
/// A reader takes on no extra copies while it has this many runs in hand.
constexpr size_t kMaxRunsWhileCopying = 12;
/// A claim outlasts three of these.
constexpr Duration kBetweenRenewals = 300ms;
/// A load that takes this long, and so many times as long as this node's reads, is in no queue.
constexpr Duration kLeastPatience = 2s;
constexpr Duration kLeastPatienceWhenWary = 50ms;
constexpr int kTimesOwnRead = 4;

}  // namespace

Claims::Claims(Timers& timers, Memory& memory, Needs* needs, Refill& refill,
               DirectoryCounters& counters, const SetId& set, Hints& hints, Share& share,
               Fetches& fetches, const SharedContent& content)
    : timers_(timers),
      memory_(memory),
      counters_(counters),
      layout_(set),
      hints_(hints),
      share_(share),
      content_(content),
      need_(needs, [this] { return Need::Pages{.holes = layout_.pages()}; }),
      loader_(refill, fetches, *this, content.device()),
      ask_again_(timers, [this] { ask_again(); }),
      renew_(timers, [this] { renew(); }) {}

Claims::~Claims() {
  for (const Run run : granted_) share_.give_up(run);
  for (const auto& [run, read] : reads_) share_.give_up(run);
}

bool Claims::can_copy() const {
  return can_load() &&
         granted_.size() + reads_.size() + share_.runs_in_transit() < kMaxRunsWhileCopying;
}

BulkLoader::Room Claims::room() const {
  if (!can_load()) return BulkLoader::Room::none;
  return roomy() ? BulkLoader::Room::free : BulkLoader::Room::for_wanted;
}

void Claims::missed(Run run, bool fault) {
  if (fault) need_.missed();
  if (!can_load()) return;
  const PageIndex first = run * kRunPages;
  if (loader_.want(first) && missed_.insert(run).second)
    loader_.earn(Backing::kMaxReadPages, first);
  if (fault) loader_.missed(first);
}

void Claims::lacked(Run run, bool presses) {
  if (presses) need_.missed();
  if (roomy()) missed(run, false);
}

std::map<PageIndex, Claims::Claim>::iterator Claims::claim_of(Run run) {
  const auto next = claims_.upper_bound(run * kRunPages);
  if (next == claims_.begin()) return claims_.end();
  const auto found = std::prev(next);
  return std::ranges::binary_search(found->second.runs, run) ? found : claims_.end();
}

bool Claims::covers_fault(Run run) {
  if (!hints_.loading(run) && loader_.widen(run * kRunPages)) {
    need_.missed();
    loader_.missed(run * kRunPages);
  }
  return claim_of(run) != claims_.end();
}

// When memory is short, only what was missed is worth another node's pages.
bool Claims::claim(PageIndex first, PageIndex end) {
  const bool has_room = roomy();
  std::vector<Run> granted;
  std::vector<Run> holes;
  for (Run run = first / kRunPages; run * kRunPages < end; ++run) {
    const bool missed = missed_.erase(run) != 0;
    if (granted_.erase(run) != 0) {
      granted.push_back(run);
    } else if ((has_room || missed) && !hints_.provider(run) && !hints_.loading(run) &&
               !share_.held(run * kRunPages)) {
      holes.push_back(run);
    }
  }
  if (!granted.empty()) {
    read(first, granted);
  } else if (!holes.empty()) {
    claims_[first] = {holes, timers_.now() + kClaimPatience};
    ask_again_.no_later_than(timers_.now() + kClaimPatience);
    hints_.claim(holes);
  }
  return !granted.empty() || !holes.empty();
}

void Claims::ask_again() {
  for (auto next = claims_.begin(); next != claims_.end();) {
    auto& [first, claim] = *next++;
    if (timers_.now() >= claim.ask_again) {
      if (claim.tries++ == kMaxTries || !content_.vouched() || !share_.has_place(0, 0)) {
        loader_.read(claims_.extract(first).key(), {});
        continue;
      }
      claim.ask_again = timers_.now() + kClaimPatience;
      hints_.claim(claim.runs);
    }
    ask_again_.no_later_than(claim.ask_again);
  }
}

void Claims::receive(const Entries& entries) {
  const auto answered = entries.claimed.empty() ? claims_.end() : claim_of(entries.claimed.front());
  std::set<Run> runs;
  for (const Run run : entries.granted) {
    if (run >= layout_.runs() || reading(run)) continue;
    if (answered != claims_.end() && claim_of(run) == answered) {
      runs.insert(run);
    } else if (claim_of(run) == claims_.end()) {
      loader_.want(run * kRunPages) ? (void)granted_.insert(run) : share_.give_up(run);
    }
  }
  if (answered != claims_.end()) read(claims_.extract(answered).key(), {runs.begin(), runs.end()});
}

void Claims::unwanted() {
  missed_.clear();
  for (const Run run : std::exchange(granted_, {})) share_.give_up(run);
}

void Claims::read(PageIndex first, const std::vector<Run>& runs) {
  std::vector<PageIndex> indexes;
  for (const Run run : runs) {
    const PageIndex count = layout_.pages_in(run);
    reads_[run] = {.frames = std::vector<Frame>(count), .awaited = count, .began = timers_.now()};
    for (PageIndex step = 0; step < count; ++step) indexes.push_back(run * kRunPages + step);
  }
  if (busy() && content_.is_on_server()) renew_.no_later_than(timers_.now() + kBetweenRenewals);
  loader_.read(first, indexes);
}

void Claims::renew() {
  for (const auto& [run, read] : reads_) {
    if (timers_.now() < read.began + kLongestServerRead) hints_.renew_claim(run);
  }
  if (busy()) renew_.start_in(kBetweenRenewals);
}

void Claims::note_read(Duration taken) {
  served_until_ = timers_.now() + kLeastPatience / 2;
  if (taken < slowest_read_ && timers_.now() < slowest_read_ended_ + kLongestServerRead) return;
  slowest_read_ = taken;
  slowest_read_ended_ = timers_.now();
}

// The server may be slow for all, and all may ask this at once. So one page tries it first.
bool Claims::gives_up_on_load(Duration waited, size_t own_reads) {
  const bool is_served = timers_.now() < served_until_;
  if (own_reads >= (is_served ? kRunPages : 1)) return false;
  const bool is_wary = timers_.now() < is_wary_until_;
  if (waited < (is_wary ? kLeastPatienceWhenWary : kLeastPatience)) return false;
  Duration slowest = slowest_read_;
  for (const auto& [run, read] : reads_) slowest = std::max(slowest, timers_.now() - read.began);
  if (waited < kTimesOwnRead * slowest) return false;
  if (is_served && !is_wary) is_wary_until_ = timers_.now() + kLongestServerRead;
  return true;
}

void Claims::loaded(PageIndex index, const Fetched& fetched) {
  const Run run = index / kRunPages;
  Read& read = reads_.at(run);
  if (!fetched.bytes.empty()) {
    read.frames[index % kRunPages] =
        fetched.frame != nullptr ? *fetched.frame : memory_.copy_to_frame(fetched.bytes);
  }
  if (--read.awaited > 0) return;
  if (fetched.outcome == Outcome::disk) note_read(timers_.now() - read.began);
  std::vector<Frame> frames = std::move(reads_.extract(run).mapped().frames);
  has_failed_ = !std::ranges::all_of(frames, &Frame::operator bool);
  if (has_failed()) return share_.give_up(run);
  (fetched.outcome == Outcome::disk ? counters_.loaded : counters_.copied) += frames.size();
  share_.place(run, std::move(frames), hints_.providers(run));
}

}  // namespace pagelend
