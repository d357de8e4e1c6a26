#pragma once

#include <unordered_map>

#include "core/owner/links.h"
#include "core/replicas/messages.h"

namespace pagelend {

/// The mirrors of the lenders that this node has used lately, as they last named them.
class KnownMirrors {
 public:
  KnownMirrors(Context& context, Links& links);

  /// Where the lender would have put the page's replica. Null if that node's health is below
  /// `worst`.
  const Mirror* find(const Peer& lender, const SetId& set, PageIndex index,
                     Health worst = Health::answering);
  /// The same, but null unless the lender is slow and the mirror has its pages at hand.
  const Mirror* find_quicker(const Peer& lender, const SetId& set, PageIndex index);

 private:
  struct Known {
    Mirrors mirrors;
    /// It has been named or looked for since the last sweep.
    bool used = true;
  };

  Links& links_;
  std::unordered_map<Peer, Known, Hash> known_;
  Timer sweep_;
};

}  // namespace pagelend
