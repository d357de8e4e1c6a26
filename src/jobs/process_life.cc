#include "jobs/process_life.h"

namespace pagelend::pager {
namespace {

using Kind = ProcessLife::Step::Kind;

/// A child that was forked behind the C library's back says nothing when it exits.
constexpr Duration kUnattachedInterval = 500ms;
/// The other threads of a process may take a moment longer to go than its agent.
constexpr Duration kFirstDeathWait = 50us;
constexpr Duration kMaxDeathWait = 100ms;

}  // namespace

ProcessLife::Step ProcessLife::start() {
  if (stage_ == Stage::ended) return {};
  stage_ = Stage::unattached;
  return {Kind::review_later, kUnattachedInterval};
}

ProcessLife::Step ProcessLife::lose_agent(bool whole, Facts facts) {
  if (stage_ != Stage::attached) return {};
  stage_ = Stage::agent_gone;
  whole_ = whole;
  waited_ = {};
  return review(facts);
}

ProcessLife::Step ProcessLife::review(Facts facts) {
  switch (stage_) {
    case Stage::unattached:
      return facts.memory_is_dead ? end(facts) : Step{Kind::review_later, kUnattachedInterval};
    case Stage::agent_gone: {
      if (facts.memory_is_dead) return end(facts);
      if (waited_ > kMaxDeathWait) {
        if (whole_) return {Kind::go_on_without_agent};
        return {.kind = Kind::review_later,
                .wait = kUnattachedInterval,
                .failure_if_shared = kKilledWhileShared};
      }
      const Duration wait = waited_ + kFirstDeathWait;
      waited_ += wait;
      return {Kind::review_later, wait};
    }
    case Stage::ending:
      return facts.has_forks ? Step() : end(facts);
    default:
      return {};
  }
}

ProcessLife::Step ProcessLife::end(Facts facts) {
  if (facts.has_forks && whole_) {
    stage_ = Stage::ending;
    return {Kind::copy_children};
  }
  stage_ = Stage::ended;
  if (!facts.has_forks) return {Kind::remove};
  return {.kind = Kind::remove,
          .failure = "a process was killed while its new child needed its pages"};
}

}  // namespace pagelend::pager
