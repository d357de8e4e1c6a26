#include "core/owner/kept_copies.h"

namespace pagelend {
namespace {

using Block = kept::LentBlock;

constexpr unsigned kLenderShift = Block::kGenerationBits + Block::kPushBits;

}  // namespace

KeptCopies::KeptCopies(kept::Id owner, const SetId& set) {
  if (owner != kept::kNobody) set_ = {owner, {.id = {set.high, set.low}}};
}

void KeptCopies::name_lender(uint32_t number, const Peer& lender) {
  if (!set_) return;
  lenders_[number] = {set_.id(),
                      {.number = number,
                       .host = lender.address.host,
                       .port = lender.address.port,
                       .boot = {lender.boot.high, lender.boot.low}}};
}

void KeptCopies::add(const Copy& copy, uint64_t era) {
  if (!set_ || copy.lender >> Block::kLenderBits != 0 || copy.pushes >> Block::kPushBits != 0)
    return;
  const PageIndex place = copy.index % Block::kPages;
  kept::Record<Block>& block = blocks_[copy.index / Block::kPages];
  if (!block || block->era != era) block = {set_.id(), {.era = era, .first = copy.index - place}};
  block->copies[place] =
      copy.lender << kLenderShift | copy.generation << Block::kPushBits | copy.pushes;
}

void KeptCopies::erase(PageIndex index) {
  const auto block = blocks_.find(index / Block::kPages);
  if (block != blocks_.end()) block->second->copies[index % Block::kPages] = 0;
  kept::in_order();
}

std::map<uint32_t, Peer> KeptCopies::lenders_of(const kept::Found<kept::Set>& set) {
  std::map<uint32_t, Peer> lenders;
  for (const auto& lender : set.all<kept::Lender>()) {
    lenders[lender->number] = {{lender->host, static_cast<uint16_t>(lender->port)},
                               {lender->boot[0], lender->boot[1]}};
  }
  return lenders;
}

void KeptCopies::for_each(const kept::Found<kept::Set>& set, const Visit& visit) {
  std::map<uint32_t, Peer> lenders = lenders_of(set);
  for (const auto& block : set.all<Block>()) {
    for (PageIndex index = block->first; const uint32_t word : block->copies) {
      const Copy copy{index++, word >> kLenderShift, (word >> Block::kPushBits) % kGenerations,
                      word % (1U << Block::kPushBits)};
      if (copy.lender != 0) visit(copy, block->era, lenders[copy.lender]);
    }
  }
}

}  // namespace pagelend
