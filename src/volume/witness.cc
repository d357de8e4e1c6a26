#include "volume/witness.h"

namespace pagelend::volume {
namespace {

// A move is a record like any other, under a name that no volume can have.
Witness::Key key_of_move(const Origin& from) {
  return {from.address, "moved@" + std::to_string(from.name)};
}

Witness::Key key_of_stray(const Origin& at) {
  return {at.address, "stray@" + std::to_string(at.name)};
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
  const CommitId known = id_of(key);
  const bool of_another_run = found != records_.end() && found->second.run != news.run;
  if (news.tells) {
    const bool contradicted = of_another_run && known > news.found;
    remember(std::move(key),
             {contradicted ? found->second.run : news.run, std::max(known, news.saved)});
  }
  if (news.move) hear_of_move(from, news.move);
  const Origin owner = Origin::of(news.name, from.address);
  if (news.stray != CommitId{}) raise(key_of_stray(owner), news.stray);
  if (!news.wants_answer) return;
  router_.send(from, VolumeTestimony{news, of_another_run, known, id_of(key_of_move(owner)),
                                     id_of(key_of_stray(owner))});
}

// A volume that does not know where it has come from is known by its generation.
void Witness::hear_of_move(const Peer& from, const Move& move) {
  if (move.from.address != Address{}) return raise(key_of_move(move.from), move.id);
  std::vector<Origin> origins;
  for (const auto& [key, record] : records_) {
    if (record.run != 0 && record.id.generation == move.id.generation && key.first != from.address)
      origins.push_back(Origin::of(key.second, key.first));
  }
  for (const Origin& origin : origins) raise(key_of_move(origin), move.id);
}

CommitId Witness::id_of(const Key& key) const {
  const auto found = records_.find(key);
  return found == records_.end() ? CommitId{} : found->second.id;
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
