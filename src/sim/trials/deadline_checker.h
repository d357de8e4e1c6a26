#pragma once

#include "core/owner/page_set.h"
#include "sim/cluster/node.h"

namespace pagelend::sim {

/// Opens the node's sets, and watches each from both sides: 50 ms after a fault, either it has been
/// answered or an urgent read of its page is with the disk.
class DeadlineChecker final : public SetOpener {
 public:
  explicit DeadlineChecker(Node& node) : node_(node) {}

  std::unique_ptr<PrivateSet> open(Backing& backing) override;

  /// The same for a set of any kind, which `open` makes over the backing store that it is given.
  std::unique_ptr<PageSet> watch(Backing& backing,
                                 const std::function<std::unique_ptr<PageSet>(Backing&)>& open);

 private:
  Node& node_;
};

}  // namespace pagelend::sim
