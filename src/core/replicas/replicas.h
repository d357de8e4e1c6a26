#pragma once

#include <map>
#include <set>

#include "core/base/context.h"
#include "core/lender/hosted_pages.h"
#include "core/replicas/messages.h"

namespace pagelend {

/// The replicas that this node keeps as other lenders' mirror. They lie in memory that still counts
/// as free, and go, unannounced, as soon as anything else wants it.
class Replicas final : private Memory::Guest {
 public:
  /// `room` is what the lender tells owners.
  Replicas(Context& context, Memory& memory, std::function<uint32_t()> room);

  /// They leave this much of the free memory alone.
  void keep_free(size_t pages);
  /// Null unless the set is one of replicas. Those then stay, even if their lender has died.
  HostedPages* serve(const SetId& set);

 private:
  void give_way() override;
  struct Held {
    Peer lender;
    Time expires;
    std::set<SetId> sets;
  };

  size_t allowed() const;
  void take(const Peer& from, const PushReplicas& push, Bytes payload);
  void drop_outermost(size_t pages);
  void tidy();

  Context& context_;
  Memory& memory_;
  std::function<uint32_t()> room_;
  size_t keep_free_;
  HostedPages pages_;
  /// By the mirror's id.
  std::map<uint64_t, Held> mirrors_;
  std::map<SetId, uint64_t> mirror_of_;
  Timer tidy_;
};

}  // namespace pagelend
