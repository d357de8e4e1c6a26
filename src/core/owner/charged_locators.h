#pragma once

#include "core/base/lifetime.h"
#include "core/memory/memory.h"
#include "core/owner/locators.h"

namespace pagelend {

/// A set's Locators, which exist only once a shard has needed them. They are filled in slices, and
/// each part is charged like pages before it is made. A copy that must wait for that is not found
/// meanwhile.
class ChargedLocators {
 public:
  ChargedLocators(Timers& timers, Memory& memory)
      : memory_(memory), fill_(timers, [this] { fill_some(); }) {}
  ChargedLocators(const ChargedLocators&) = delete;
  ChargedLocators& operator=(const ChargedLocators&) = delete;
  ~ChargedLocators() { memory_.release(charged_); }

  /// `make` gives the empty table. `publish(entry)` is called for each entry below `end`, and again
  /// for those that have had to wait. What changes meanwhile or later is the set's to publish.
  void start(std::function<std::shared_ptr<Locators>()> make, size_t end,
             std::function<void(uint32_t)> publish);
  bool is_started() const { return publish_ != nullptr; }
  /// Null until some time after that.
  const std::shared_ptr<Locators>& table() const { return table_; }

  /// As in Locators, for the page `index` of that entry. With no lender, it withdraws the copy.
  void publish(uint32_t entry, PageIndex index, const Peer* lender, uint64_t version);

 private:
  size_t charged_bytes() const { return charged_ * memory_.page_bytes(); }
  void fill_some();
  void charge_more();

  Memory& memory_;
  std::function<std::shared_ptr<Locators>()> make_;
  std::function<void(uint32_t)> publish_;
  std::shared_ptr<Locators> table_;
  /// The entries that are still to be published lie between these.
  size_t first_unfilled_ = 0;
  size_t unfilled_end_ = 0;
  size_t wanted_bytes_ = 0;
  size_t charged_ = 0;
  bool is_charging_ = false;
  Timer fill_;
  Lifetime lifetime_;
};

}  // namespace pagelend
