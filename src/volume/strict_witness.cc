#include "volume/strict_witness.h"

#include <algorithm>
#include <utility>

namespace pagelend::volume {

StrictWitness::StrictWitness(Context& context, Store store)
    : context_(context), store_(std::move(store)) {
  context.router.on<StrictRequest>(
      [this](const Peer& from, const StrictRequest& request, Bytes) { hear(from, request); });
}

void StrictWitness::hear(const Peer& from, const StrictRequest& request) {
  if (request.kind == StrictRequest::Kind::enrol && !records_.contains(request.volume)) {
    make_room();
    records_[request.volume] = {};
  }
  StrictAnswer& reply = unsent_[{from, request.volume, request.kind}] = {.request = request};
  if (const auto found = records_.find(request.volume); found != records_.end()) {
    found->second.heard = context_.now();
    Pledge& pledge = found->second.pledge;
    if (request.note.term >= pledge.term) {
      pledge.term = request.note.term;
      if (request.kind != StrictRequest::Kind::ask && request.note.follows(pledge.note))
        pledge.note = request.note;
      store_.keep(request.volume, pledge);
    }
    reply.knows = true;
    reply.pledge = pledge;
  }
  answer();
}

// A volume whose node is up is heard of every second.
void StrictWitness::make_room() {
  if (records_.size() < kMaxVolumes) return;
  const auto least = std::ranges::min_element(records_, {}, [](const auto& each) {
    return std::pair(each.second.pledge.note.mark != Note::kDeleted, each.second.heard);
  });
  store_.keep(least->first, std::nullopt);
  records_.erase(least);
}

void StrictWitness::answer() {
  if (syncing_ || unsent_.empty()) return;
  syncing_ = true;
  for (const auto& [key, reply] : unsent_) {
    // Whoever answers this may be chosen as a witness.
    if (!reply.knows && reply.request.kind == StrictRequest::Kind::ask) store_.try_room();
  }
  store_.sync([this, answers = std::exchange(unsent_, {})](std::error_code error) {
    syncing_ = false;
    for (const auto& [key, reply] : answers) {
      if (!error) context_.router.send(std::get<Peer>(key), reply);
    }
    answer();
  });
}

}  // namespace pagelend::volume
