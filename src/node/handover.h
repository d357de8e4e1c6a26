#pragma once

#include <memory>

#include "node/node.h"
#include "restart/courier.h"
#include "restart/holder.h"
#include "restart/inheritance.h"

namespace pagelend {

/// Passes a node's jobs and hosted pages from the last daemon to this one, and from this one to the
/// next.
class Handover {
 public:
  Handover(Node& node, holder::Holder& holder);

  /// Call it last before the loop runs. `progressed`, if set, is as in ProgressWatch.
  void take_over(std::unique_ptr<holder::Inheritance> inheritance,
                 const std::function<void()>& progressed);
  /// Stops the loop, or ends the process at once if there are jobs, which are then the holder's.
  void leave();

 private:
  void watch_holder();
  void replace_holder();
  void await_holder();
  /// False while the news of that has yet to leave.
  bool leave_hosted_pages();

  Node& node_;
  holder::Holder& holder_;
  std::optional<Watch> holder_gone_;
  Timer replace_holder_;
  Timer await_holder_;
  Time give_up_ = kNever;
  Time give_up_on_reads_ = kNever;
  Timer leave_;
  bool has_announced_ = false;
  std::optional<holder::Heir> heir_;
};

}  // namespace pagelend
