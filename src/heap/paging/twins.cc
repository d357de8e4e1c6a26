#include "heap/paging/twins.h"

#include <cstring>

#include "wire/crypto.h"

namespace pagelend::pager {
namespace {

constexpr size_t kBytesAnEntry = 64;
constexpr size_t kMostForgottenAtOnce = 512;

}  // namespace

Twins::Twins(Timers& timers, Patches& slots, TableBudget::Account& tables, size_t most)
    : slots_(slots), tables_(tables), most_(most), forget_(timers, [this] { forget_some(); }) {}

std::shared_ptr<void> Twins::join() {
  ++members_;
  return {this, [](Twins* twins) {
            if (--twins->members_ < 2) twins->forget_.soon();
          }};
}

Patches::Slot Twins::find_or(Bytes page, const std::function<Patches::Slot()>& store) {
  if (members_ < 2) return store();
  Digest digest{};
  std::memcpy(digest.data(), sha256(page).data(), sizeof digest);
  auto found = known_.find(digest);
  if (found == known_.end()) {
    if (known_.size() == most_) forget_one();
    found = known_.emplace(digest, store()).first;
    tables_.add(kBytesAnEntry);
  }
  slots_.retain(found->second);
  return found->second;
}

void Twins::forget_one() {
  const Patches::Slot slot = known_.extract(known_.begin()).mapped();
  tables_.remove(kBytesAnEntry);
  slots_.release(slot);
}

void Twins::forget_some() {
  if (members_ >= 2) return;
  for (size_t left = kMostForgottenAtOnce; left > 0 && !known_.empty(); --left) forget_one();
  if (!known_.empty()) forget_.next_turn();
}

}  // namespace pagelend::pager
