#include "volume/witness.h"

namespace pagelend::volume {
namespace {

// A move is a record like any other, under a name that no volume can have.
Witness::Key key_of_move(const Origin& from) {
  return {from.address, "moved@" + std::to_string(from.name)};
}

}  // namespace

Witness::Witness(Router& router, Keep keep) : router_(router), keep_(std::move(keep)) {
  router.on<VolumeNews>([this](const Peer& from, const VolumeNews& news, Bytes) {
    if (news.name.size() <= kMaxNameBytes) hear(from, news);
  });
}

// A run that began on an older state never takes the record over, so it is contradicted for good.
void Witness::hear(const Peer& from, const VolumeNews& news) {
  Key key{from.address, news.name};
  const auto found = records_.find(key);
  const CommitId known = found == records_.end() ? CommitId{} : found->second.id;
  const bool of_another_run = found != records_.end() && found->second.run != news.run;
  if (news.tells) {
    const bool contradicted = of_another_run && known > news.found;
    remember(std::move(key),
             {contradicted ? found->second.run : news.run, std::max(known, news.saved)});
  }
  if (news.move) remember(key_of_move(news.move.from), {.id = news.move.id});
  if (!news.wants_answer) return;
  const auto move = records_.find(key_of_move(Origin::of(news.name, from.address)));
  const bool has_moved = move != records_.end() &&
                         move->second.id.generation == news.found.generation &&
                         move->second.id >= news.found;
  router_.send(from, VolumeTestimony{news, of_another_run, known, has_moved});
}

void Witness::remember(Key key, Word word) {
  const auto [run, id] = word;
  keep_(key, word);
  const auto [found, is_new] = records_.try_emplace(std::move(key));
  Record& record = found->second;
  if (!is_new) queue_of(record.id).erase(record.place);
  record = {run, id, queue_of(id).insert(queue_of(id).end(), &found->first)};
  if (records_.size() <= kMaxRecords) return;
  Queue& queue = deleted_.empty() ? live_ : deleted_;
  keep_(*queue.front(), std::nullopt);
  records_.erase(records_.find(*queue.front()));
  queue.pop_front();
}

}  // namespace pagelend::volume
