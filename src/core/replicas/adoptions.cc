#include "core/replicas/adoptions.h"

namespace pagelend {
namespace {

/// A fault on a lost page waits behind those that its mirror is rebuilding.
constexpr size_t kPagesAtOnce = 32;
constexpr Duration kPatience = 100ms;

}  // namespace

Adoptions::Adoptions(Borrowing& borrowing, const SetId& set, const LentCopies& copies,
                     std::function<void(size_t)> refused)
    : borrowing_(borrowing),
      set_(set),
      copies_(copies),
      refused_(std::move(refused)),
      expire_(borrowing.context.timers, [this] { give_up_late(); }) {}

void Adoptions::take(std::vector<PageIndex>& holes) {
  std::map<std::pair<uint32_t, uint64_t>, std::pair<Peer, uint32_t>> asks;
  std::erase_if(holes, [&](PageIndex index) {
    const uint32_t run = index / kRunPages;
    if (const auto asked = requests_.find(run); asked != requests_.end())
      return (asked->second.pages & bit_of(index)) != 0;
    const auto copy = copies_.recorded(index);
    if (!copy || (run < tried_.size() && tried_[run])) return false;
    const Mirror* mirror = borrowing_.mirrors.find(copy->lender, set_, index);
    if (mirror == nullptr) return false;
    asks.try_emplace({run, mirror->id}, mirror->peer, 0).first->second.second |= bit_of(index);
    return true;
  });
  for (const auto& [where, ask] : asks) {
    const auto [run, mirror] = where;
    borrowing_.context.router.send(ask.first, AdoptReplicas{mirror, set_, {run, ask.second}});
    borrowing_.links.asked(ask.first);
    requests_[run] = {requests_[run].pages | ask.second, borrowing_.context.now()};
    tried_.resize(std::max<size_t>(tried_.size(), run + 1));
    tried_[run] = true;
    expire_.no_later_than(borrowing_.context.now() + kPatience);
  }
}

void Adoptions::answered(const AdoptedReplicas& reply) {
  const auto request = requests_.find(reply.moved.pages.run);
  if (request == requests_.end()) return;
  request->second.pages &= ~reply.asked;
  if (request->second.pages == 0) requests_.erase(request);
  refused_(count_of(reply.asked & ~reply.moved.pages.pages));
}

bool Adoptions::is_busy() const {
  size_t pages = 0;
  for (const auto& [run, request] : requests_) pages += count_of(request.pages);
  return pages >= kPagesAtOnce;
}

void Adoptions::give_up_late() {
  size_t pages = 0;
  std::erase_if(requests_, [&](const auto& each) {
    const Time due = each.second.sent + kPatience;
    const bool is_late = due <= borrowing_.context.now();
    is_late ? void(pages += count_of(each.second.pages)) : expire_.no_later_than(due);
    return is_late;
  });
  refused_(pages);
}

}  // namespace pagelend
