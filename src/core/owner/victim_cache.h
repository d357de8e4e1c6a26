#pragma once

#include <list>
#include <map>

#include "core/memory/memory.h"
#include "core/owner/push_client.h"

namespace pagelend {

/// Clean victims that stay on their own node for as long as they can, in the frames that it keeps
/// free for pages in transit and for evicting ahead. When all idle memory is taken, each spares
/// some page from being on disk only. They are not charged. The oldest are passed on just before
/// their frames are needed, and dropped if demand comes faster, so nothing ever waits for them.
class VictimCache final : private Memory::Guest {
 public:
  /// Never called from within a charge.
  using PassOn = std::function<void(const SetId& set, PageIndex index, Frame frame, Age age)>;

  VictimCache(Timers& timers, Memory& memory, Placement& placement, PushClient& pushes,
              OwnerCounters& counters, PassOn pass_on);

  /// Keeps a copy of a page that is not here yet.
  void keep(const SetId& set, PageIndex index, Bytes page, Age age);
  bool holds(const SetId& set, PageIndex index) const { return places_.contains({set, index}); }
  /// Removes the page, and gives it as a charged frame if it was here.
  Frame take(const SetId& set, PageIndex index);
  void erase(const SetId& set, PageIndex index);
  void erase(const SetId& set);
  size_t size() const { return pages_.size(); }

 private:
  void give_way() override;
  using Key = std::pair<SetId, PageIndex>;
  struct Page {
    Key key;
    Frame frame;
    Age age = 0;
  };
  using Places = std::map<Key, std::list<Page>::iterator>;

  size_t surplus() const;
  void pass_on_surplus();
  Places::iterator erase(Places::iterator place);

  Memory& memory_;
  Placement& placement_;
  PushClient& pushes_;
  OwnerCounters& counters_;
  PassOn pass_on_;
  size_t reserve_;
  /// The frames that are left empty for demand that comes during a push. Each drop widens it.
  double margin_ = 0;
  std::list<Page> pages_;
  Places places_;
  Timer timer_;
};

}  // namespace pagelend
