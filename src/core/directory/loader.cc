#include "core/directory/loader.h"

#include "core/owner/refill.h"

namespace pagelend {
namespace {

/// A disk serves four requests at once, and one is left for faults.
constexpr size_t kMaxSpansAtOnce = 3;
constexpr size_t kMaxMissed = 32;
constexpr uint32_t kMaxSearchedInTurn = 256;
constexpr Duration kBetweenTurns = 500us;
constexpr Duration kClaimPatience = 20ms;

}  // namespace

Loader::Loader(Surroundings& node, const SetId& set, Hints& hints, Share& share, Fetches& fetches,
               std::function<bool()> vouched)
    : node_(node),
      layout_(set),
      hints_(hints),
      share_(share),
      fetches_(fetches),
      vouched_(std::move(vouched)),
      claim_(node.context().timers, [this] { claim_more(); }) {}

Loader::~Loader() {
  node_.borrowing.memory.release(charged_);
  node_.loading_runs -= loads_.size();
  for (const auto& [run, load] : loads_) share_.give_up(run);
}

bool Loader::reading(Run run) const {
  const auto found = loads_.find(run);
  return found != loads_.end() && found->second.awaited > 0;
}

size_t Loader::most_runs() const {
  return std::clamp<size_t>(node_.borrowing.memory.limit() / 16 / kRunPages, 1,
                            kMaxSpansAtOnce * Layout::kSpanRuns);
}

void Loader::missed(Run run, bool fault) {
  if (!can_load()) return;
  const bool is_new = std::ranges::count(missed_, run) == 0 && missed_.size() < kMaxMissed;
  if (is_new) missed_.push_back(run);
  if (earned_ == 0) cursor_ = run / Layout::kSpanRuns;
  if (fault) earned_ += Refill::kEarnedByFault / kRunPages;
  if (is_new) earned_ += Layout::kSpanRuns;
  earned_ = std::min<size_t>(earned_, layout_.runs());
  unsearched_ = layout_.spans();
  claim_.soon();
}

std::vector<Run> Loader::holes(uint32_t span) const {
  std::vector<Run> runs;
  const Run end = std::min((span + 1) * Layout::kSpanRuns, layout_.runs());
  for (Run run = span * Layout::kSpanRuns; run < end && runs.size() < most_runs(); ++run) {
    if (!hints_.holder(run) && !hints_.loading(run) && !loads_.contains(run)) runs.push_back(run);
  }
  return runs;
}

// When memory is short, only what was missed is worth another node's pages.
std::vector<Run> Loader::next_claim() {
  const bool roomy = share_.has_free_place();
  for (; !missed_.empty(); missed_.pop_front()) {
    std::vector<Run> runs = holes(missed_.front() / Layout::kSpanRuns);
    if (!roomy) std::erase_if(runs, [&](Run run) { return std::ranges::count(missed_, run) == 0; });
    if (runs.empty()) continue;
    missed_.pop_front();
    return runs;
  }
  for (uint32_t left = kMaxSearchedInTurn; left > 0 && earned_ > 0; --left) {
    if (unsearched_ == 0 || !roomy) {
      earned_ = 0;
      break;
    }
    --unsearched_;
    std::vector<Run> runs = holes(std::exchange(cursor_, (cursor_ + 1) % layout_.spans()));
    if (!runs.empty()) return runs;
  }
  return {};
}

void Loader::claim_more() {
  if (!can_load()) {
    missed_.clear();
    unanswered_.clear();
    earned_ = 0;
  }
  if (missed_.empty() && earned_ == 0 && unanswered_.empty()) return;
  claim_.start_in(kBetweenTurns);
  if (node_.now() < claiming_until_ || !has_capacity()) return;
  std::vector<Run> runs = std::exchange(unanswered_, {});
  if (runs.empty()) runs = unanswered_ = next_claim();
  if (runs.empty()) return;
  claiming_until_ = node_.now() + kClaimPatience;
  hints_.claim(std::move(runs));
}

void Loader::receive(const Entries& entries) {
  std::vector<Run> runs;
  for (const Run run : entries.granted) {
    if (run >= layout_.runs() || loads_.contains(run)) continue;
    // Other sets' claims may have been granted meanwhile.
    if (runs.size() == Layout::kSpanRuns || node_.loading_runs >= most_runs() + Layout::kSpanRuns) {
      share_.give_up(run);
      continue;
    }
    loads_[run];
    ++node_.loading_runs;
    runs.push_back(run);
  }
  earned_ -= std::min(earned_, runs.size());
  if (!runs.empty()) charge(runs);
  if (!entries.claimed) return;
  claiming_until_ = {};
  unanswered_.clear();
  claim_.soon();
}

// The runs wait for memory one by one, and are then read together.
void Loader::charge(const std::vector<Run>& runs) {
  Memory& memory = node_.borrowing.memory;
  const auto read_all = [this, runs] {
    for (const Run run : runs) read(run);
  };
  const auto give_back = [&memory, pages = runs.size() * kRunPages] { memory.release(pages); };
  for (size_t left = runs.size(); left > 1; --left) memory.charge(kRunPages, [] {});
  memory.charge(kRunPages, lifetime_.guard(read_all, give_back));
}

void Loader::read(Run run) {
  const PageIndex pages = layout_.pages_in(run);
  node_.borrowing.memory.release(kRunPages - pages);
  charged_ += pages;
  loads_.at(run) = {.frames = std::vector<Frame>(pages), .awaited = pages};
  for (PageIndex index = run * kRunPages; index < run * kRunPages + pages; ++index) {
    fetches_.fetch(index, Urgency::ahead, [this, index](auto& page) { arrived(index, page); });
    fetches_.look_again(index);
  }
}

void Loader::arrived(PageIndex index, const Fetched& fetched) {
  const Run run = index / kRunPages;
  Load& load = loads_.at(run);
  --charged_;
  node_.borrowing.memory.release(1);
  if (!fetched.bytes.empty()) {
    load.frames[index % kRunPages] = fetched.frame != nullptr
                                         ? *fetched.frame
                                         : node_.borrowing.memory.copy_to_frame(fetched.bytes);
  }
  if (--load.awaited > 0) return;
  --node_.loading_runs;
  std::vector<Frame> frames = std::move(loads_.extract(run).mapped().frames);
  if (!vouched_() || !std::ranges::all_of(frames, &Frame::operator bool)) {
    return share_.give_up(run);
  }
  (fetched.outcome == Outcome::disk ? node_.counters.loaded : node_.counters.copied) +=
      frames.size();
  share_.place(run, std::move(frames), hints_.holders(run));
}

}  // namespace pagelend
