#pragma once

#include "core/memory/memory.h"
#include "core/owner/locators.h"

namespace pagelend {

/// A set's Locators, which exist only once a shard has needed them. They are filled in slices, and
/// charged like pages for as long as the set lives.
class ChargedLocators {
 public:
  ChargedLocators(Timers& timers, Memory& memory)
      : memory_(memory), fill_(timers, [this] { fill_some(); }) {}
  ChargedLocators(const ChargedLocators&) = delete;
  ChargedLocators& operator=(const ChargedLocators&) = delete;
  ~ChargedLocators() { memory_.release(charged_); }

  /// `publish(number)` is called for each number below `end`. What changes meanwhile or later is
  /// the set's to publish.
  void start(std::shared_ptr<Locators> table, size_t end, std::function<void(uint32_t)> publish) {
    table_ = std::move(table);
    unfilled_ = end;
    publish_ = std::move(publish);
    fill_.soon();
  }
  /// Null until then.
  const std::shared_ptr<Locators>& table() const { return table_; }

  /// Charges what the table has grown by, soon: a charge may drop pages, and so call the set.
  void grew() {
    if (table_->bytes() > charged_ * memory_.page_bytes()) fill_.soon();
  }

 private:
  static constexpr size_t kInSlice = 4096;

  void fill_some() {
    for (size_t left = std::min(unfilled_, kInSlice); left > 0; --left)
      publish_(static_cast<uint32_t>(--unfilled_));
    const size_t pages = (table_->bytes() - 1) / memory_.page_bytes() + 1;
    memory_.force_charge(pages - std::exchange(charged_, pages));
    unfilled_ > 0 ? fill_.start_in(200us) : fill_.cancel();
  }

  Memory& memory_;
  std::shared_ptr<Locators> table_;
  std::function<void(uint32_t)> publish_;
  size_t unfilled_ = 0;
  size_t charged_ = 0;
  Timer fill_;
};

}  // namespace pagelend
