#include "core/kept/estate.h"

#include <algorithm>

namespace pagelend::kept {

Estate::Estate(Bytes records, Bytes frames, std::map<int, int> descriptors)
    : frames_(frames), descriptors_(std::move(descriptors)) {
  for_each_record(records, [this](const Header& header) { by_id_.push_back(&header); });
  std::ranges::sort(by_id_, {}, &Header::id);
  for (const Header* doubt : by_id_) {
    if (doubt->kind != Kind::doubt) continue;
    for (const Header* at = doubt; at != nullptr; at = header_of(at->owner))
      doubts_.emplace(at->owner, doubt);
  }
  records_ = by_id_;
  std::ranges::stable_sort(
      records_, {}, [](const Header* header) { return std::pair(header->owner, header->kind); });
}

const Header* Estate::header_of(Id id) const {
  const auto found = std::ranges::lower_bound(by_id_, id, {}, &Header::id);
  return found != by_id_.end() && (*found)->id == id ? *found : nullptr;
}

const Header& Estate::header_of(Id id, Kind kind) const {
  const Header* header = header_of(id);
  if (header == nullptr || header->kind != kind)
    throw std::runtime_error("a record of it is missing");
  return *header;
}

std::span<const Header* const> Estate::owned_by(Id owner, Kind kind) const {
  return std::ranges::equal_range(records_, std::pair(owner, kind), {}, [](const Header* header) {
    return std::pair(header->owner, header->kind);
  });
}

std::map<int, std::set<Id>> Estate::named_descriptors() const {
  std::map<int, std::set<Id>> named;
  for (const Header* record : by_id_) {
    const Header* top = record->descriptors > 0 ? record : nullptr;
    while (top != nullptr && top->owner != 0) top = header_of(top->owner);
    if (top == nullptr) continue;
    for (const int descriptor : descriptors_of(*record)) named[descriptor].insert(top->id);
  }
  named.erase(-1);
  return named;
}

int Estate::take_descriptor(int32_t earlier) {
  const auto found = descriptors_.extract(earlier);
  return found.empty() ? -1 : found.mapped();
}

Bytes Estate::frame(uint32_t number) const {
  if (number >= frames_.size() / kPageBytes) throw std::runtime_error("a page of it is missing");
  return frames_.subspan(number * kPageBytes, kPageBytes);
}

int Estate::descriptor(int32_t earlier) const {
  const auto found = descriptors_.find(earlier);
  if (found == descriptors_.end()) throw std::runtime_error("a descriptor of it is missing");
  return found->second;
}

std::optional<std::string_view> Estate::Node::doubt() const {
  const auto found = estate_->doubts_.find(id_);
  if (found == estate_->doubts_.end()) return std::nullopt;
  return Found<Doubt>(*estate_, *found->second).text();
}

}  // namespace pagelend::kept
