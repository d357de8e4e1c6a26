#include "core/replicas/known_mirrors.h"

namespace pagelend {
namespace {

constexpr Duration kBetweenSweeps = 60s;

}  // namespace

KnownMirrors::KnownMirrors(Context& context, Links& links)
    : links_(links), sweep_(context.timers, [this] {
        std::erase_if(known_, [](const auto& each) { return !each.second.used; });
        for (auto& [lender, known] : known_) known.used = false;
        if (!known_.empty()) sweep_.start_in(kBetweenSweeps);
      }) {
  context.router.on<Mirrors>([this](const Peer& from, const Mirrors& mirrors, Bytes) {
    known_[from] = {mirrors};
    if (!sweep_.running()) sweep_.start_in(kBetweenSweeps);
  });
}

const Mirror* KnownMirrors::find(const Peer& lender, const SetId& set, PageIndex index,
                                 Health worst) {
  const auto found = known_.find(lender);
  if (found == known_.end()) return nullptr;
  found->second.used = true;
  const Mirror& mirror = found->second.mirrors.all.at(Mirrors::place_of(set, index));
  return mirror.id != 0 && links_.health(mirror.peer) <= worst ? &mirror : nullptr;
}

const Mirror* KnownMirrors::find_quicker(const Peer& lender, const SetId& set, PageIndex index) {
  const Mirror* mirror = links_.avoid(lender) ? find(lender, set, index) : nullptr;
  return mirror != nullptr && !mirror->folds() && !links_.avoid(mirror->peer) ? mirror : nullptr;
}

}  // namespace pagelend
