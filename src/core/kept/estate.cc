#include "core/kept/estate.h"

#include <algorithm>

namespace pagelend::kept {

Estate::Estate(Bytes records, Bytes frames, std::map<int, int> descriptors)
    : frames_(frames), descriptors_(std::move(descriptors)) {
  for_each_record(records, [this](const Header& header) { records_.push_back(&header); });
  std::ranges::sort(records_, {}, &Header::id);
  for (const Header* doubt : records_) {
    for (const Header* at = doubt; doubt->kind == Kind::doubt && at != nullptr;) {
      doubts_.emplace(at->owner, doubt);
      const auto owner = std::ranges::lower_bound(records_, at->owner, {}, &Header::id);
      at = owner != records_.end() && (*owner)->id == at->owner ? *owner : nullptr;
    }
  }
  std::ranges::stable_sort(
      records_, {}, [](const Header* header) { return std::pair(header->owner, header->kind); });
}

std::span<const Header* const> Estate::owned_by(Id owner, Kind kind) const {
  return std::ranges::equal_range(records_, std::pair(owner, kind), {}, [](const Header* header) {
    return std::pair(header->owner, header->kind);
  });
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
