#include "core/owner/charged_locators.h"

namespace pagelend {
namespace {

constexpr size_t kInSlice = 4096;
constexpr Duration kBetweenSlices = 200us;

}  // namespace

void ChargedLocators::start(std::function<std::shared_ptr<Locators>()> make, size_t end,
                            std::function<void(uint32_t)> publish) {
  make_ = std::move(make);
  publish_ = std::move(publish);
  unfilled_end_ = end;
  wanted_bytes_ = sizeof(Locators);
  fill_.soon();
}

// The charge comes later, since it may drop pages, and so call the set.
void ChargedLocators::publish(uint32_t entry, PageIndex index, const Peer* lender,
                              uint64_t version) {
  if (table_ && lender != nullptr) {
    const size_t bytes = table_->bytes_with(index);
    if (bytes <= charged_bytes()) return table_->publish(index, *lender, version);
    wanted_bytes_ = std::max(wanted_bytes_, bytes);
  }
  if (table_) table_->withdraw(index);
  if (lender == nullptr) return;
  first_unfilled_ =
      first_unfilled_ < unfilled_end_ ? std::min<size_t>(first_unfilled_, entry) : entry;
  unfilled_end_ = std::max(unfilled_end_, size_t{entry} + 1);
  fill_.soon();
}

void ChargedLocators::fill_some() {
  for (size_t left = kInSlice; left > 0; --left) {
    if (wanted_bytes_ > charged_bytes()) return charge_more();
    if (!table_) table_ = make_();
    if (first_unfilled_ >= unfilled_end_) {
      unfilled_end_ = 0;
      return;
    }
    publish_(static_cast<uint32_t>(--unfilled_end_));
  }
  fill_.start_in(kBetweenSlices);
}

void ChargedLocators::charge_more() {
  if (std::exchange(is_charging_, true)) return;
  const size_t lacking = (wanted_bytes_ - charged_bytes() - 1) / memory_.page_bytes() + 1;
  const size_t pages = std::min<size_t>(lacking, kRunPages);
  const auto charged = [this, pages] {
    is_charging_ = false;
    charged_ += pages;
    fill_.soon();
  };
  const auto too_late = [&memory = memory_, pages] { memory.release(pages); };
  memory_.charge_ahead(pages, lifetime_.guard(charged, too_late));
}

}  // namespace pagelend
