#pragma once

#include <algorithm>
#include <memory>
#include <vector>

#include "core/base/types.h"

namespace pagelend {

/// Which nodes share a switch, and may fail together. It is a hint, and copies are cheap.
class Racks {
 public:
  using Rack = uint64_t;
  using List = std::vector<std::pair<Address, Rack>>;

  Racks() = default;
  explicit Racks(List list) {
    std::ranges::sort(list);
    list_ = std::make_shared<const List>(std::move(list));
  }

  /// A node that is not listed has a rack to itself.
  Rack of(const Address& node) const {
    const auto found = std::ranges::lower_bound(*list_, node, {}, &List::value_type::first);
    if (found != list_->end() && found->first == node) return found->second;
    return ~(uint64_t{node.host} << 16U | node.port);
  }
  /// The other nodes in its rack.
  std::vector<Address> beside(const Address& node) const {
    std::vector<Address> others;
    for (const Rack own = of(node); const auto& [other, rack] : *list_) {
      if (rack == own && other != node) others.push_back(other);
    }
    return others;
  }

 private:
  std::shared_ptr<const List> list_ = std::make_shared<const List>();
};

}  // namespace pagelend
