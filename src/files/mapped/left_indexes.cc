#include "files/mapped/left_indexes.h"

#include <algorithm>

namespace pagelend::pager {

// NOLINTBEGIN(*NewDeleteLeaks): the analyzer loses track of each std::function.
LeftIndexes::Mapping LeftIndexes::watch(const Mapping& mapping,
                                        const std::shared_ptr<Index>& index) {
  auto watched = std::ranges::find(watched_, index, &Watched::index);
  if (watched == watched_.end())
    watched = watched_.insert(watched, {index, index->seal().version()});
  ++watched->mappings;
  auto unmapped = lifetime_.guard([this, watched] {
    check(*watched);
    if (--watched->mappings == 0) watched_.erase(watched);
  });
  return {mapping.get(), [kept = mapping, unmapped](auto* /*same*/) mutable {
            unmapped();
            kept.reset();
          }};
}

void LeftIndexes::check_all() {
  if (std::exchange(has_exited_, true)) return;
  for (Watched& watched : watched_) check(watched);
}

void LeftIndexes::check(Watched& watched) {
  const Version now = watched.index->seal().version_now();
  if (std::exchange(watched.version, now) == now) return;
  ++checking_;
  access_.indexes().consult(
      *watched.index, access_.user(), std::mem_fn(&Seal::matches_file),
      lifetime_.guard([this, index = watched.index](bool matches) {
        --checking_;
        if (matches) return checked_();
        status_.fail(index->name() + " has changed while the job had it mapped as an index");
      }));
}
// NOLINTEND(*NewDeleteLeaks)

}  // namespace pagelend::pager
