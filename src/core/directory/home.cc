#include "core/directory/home.h"

namespace pagelend {
namespace {

constexpr Duration kToBalance = 100us;

}  // namespace

Home::Home(Context& context, const Homes& homes, DirectoryCounters& counters, Duration epoch)
    : context_(context),
      homes_(homes),
      counters_(counters),
      epoch_(epoch),
      balances_(context.timers),
      sweep_(context.timers, [this] { sweep(); }) {
  Router& router = context.router;
  router.on<Announce>([this](const Peer& from, Announce& announce, Bytes) {
    if (announce.runs.size() > Layout::kMaxSectionRuns) return;
    Section* found = section(announce.section);
    if (found == nullptr) return;
    const bool rests = announce.rest != 0;
    const Noted noted = found->announced(from, std::move(announce), context_.now());
    if (rests) context_.router.send(from, noted);
  });
  router.on<LookUp>([this, &router](const Peer& from, const LookUp& request, Bytes) {
    if (request.claims.size() > Layout::kSpanRuns) return;
    Section* found = section(request.section);
    if (found == nullptr) return;
    router.send(from, found->look_up(from, request, context_.now()));
    if (found->doubt(request.doubted, context_.now())) {
      router.send(request.doubted, AskProvider{request.section});
    }
  });
  router.on<StillLoading>([this](const Peer& from, const StillLoading& message, Bytes) {
    const auto found = sections_.find(Layout(message.set).section_of(message.run));
    if (found != sections_.end()) found->second.renew(from, message.run, context_.now());
  });
  router.on<GiveUpRun>([this](const Peer&, const GiveUpRun& message, Bytes) {
    const auto found = sections_.find(Layout(message.set).section_of(message.run));
    if (found != sections_.end()) found->second.give_up(message.run);
  });
}

Section* Home::section(const SectionId& id) {
  if (sections_.size() >= kMaxSections && !sections_.contains(id)) return nullptr;
  sweep_.no_later_than(context_.now() + epoch_ / 2);
  return &sections_.try_emplace(id, id, epoch_, context_.now()).first->second;
}

bool Home::is_first_home(const SectionId& id) const {
  return homes_.of(id).front() == context_.self;
}

void Home::sweep() {
  balancing_ = !balancing_ && balances_.empty();
  for (auto each = sections_.begin(); each != sections_.end();) {
    auto& [id, entries] = *each;
    if (!entries.expire(homes_, context_.now())) {
      each = sections_.erase(each);
      continue;
    }
    if (balancing_ && is_first_home(id)) {
      balances_.add(kToBalance, [this, id = id] { balance(id); });
    }
    ++each;
  }
  if (!sections_.empty()) sweep_.start_in(epoch_ / 2);
}

void Home::balance(const SectionId& id) {
  const auto found = sections_.find(id);
  if (found == sections_.end()) return;
  std::set<Peer> unheard;
  for (const auto& [run, provider] : found->second.balance(context_.now(), unheard)) {
    context_.router.send(provider, RetireRun{id.set, run});
    counters_.surplus_dropped += Layout(id.set).pages_in(run);
  }
  for (const Peer& provider : unheard) context_.router.send(provider, AskProvider{id});
}

void Home::report(SharedSetReports& reports) const {
  for (const auto& [id, entries] : sections_) entries.report(reports[id.set], is_first_home(id));
}

}  // namespace pagelend
