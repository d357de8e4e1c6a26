#include "files/mapped/left_indexes.h"

namespace pagelend::pager {

// NOLINTBEGIN(*NewDeleteLeaks): the analyzer loses track of each std::function.
std::shared_ptr<LeftIndexes::Watched> LeftIndexes::find_or_add(
    const std::shared_ptr<Index>& index) {
  std::erase_if(watched_, [](const auto& each) { return each.expired(); });
  for (const auto& each : watched_) {
    if (auto watched = each.lock(); watched->index == index) return watched;
  }
  const Version version = index->seal().version();
  auto watched = std::make_shared<Watched>(Watched{index, version});
  watched->record = {kept::kNobody, {version.file.ctime_ns, version.file.mtime_ns}};
  watched->file = index->keep(watched->record.id());
  watched->record.set_owner(status_.record());
  watched_.push_back(watched);
  return watched;
}

LeftIndexes::Use LeftIndexes::use(const std::shared_ptr<Watched>& watched) {
  return {watched.get(), lifetime_.guard([this, watched](void* /*same*/) { check(watched); })};
}

LeftIndexes::Use LeftIndexes::watch(const std::shared_ptr<Index>& index) {
  return use(find_or_add(index));
}

LeftIndexes::Use LeftIndexes::inherit(const kept::Found<kept::LeftIndex>& earlier) {
  const auto watched = find_or_add(access_.inherit_index(earlier.the<kept::File>()));
  *watched->record = *earlier;
  watched->version.file.ctime_ns = earlier->ctime_ns;
  watched->version.file.mtime_ns = earlier->mtime_ns;
  return use(watched);
}

void LeftIndexes::check_all() {
  if (std::exchange(has_exited_, true)) return;
  for (const auto& each : watched_) {
    if (const auto watched = each.lock()) check(watched);
  }
}

void LeftIndexes::check(const std::shared_ptr<Watched>& watched) {
  const Version now = watched->index->seal().version_now();
  if (std::exchange(watched->version, now) == now) return;
  ++checking_;
  access_.indexes().consult(
      *watched->index, access_.user(), std::mem_fn(&Seal::matches_file),
      lifetime_.guard([this, watched, now](bool matches) {
        --checking_;
        if (!matches)
          return status_.fail(watched->index->name() +
                              " has changed while the job had it mapped as an index");
        *watched->record = {now.file.ctime_ns, now.file.mtime_ns};
        checked_();
      }));
}
// NOLINTEND(*NewDeleteLeaks)

}  // namespace pagelend::pager
