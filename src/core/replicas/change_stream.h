#pragma once

#include "core/base/context.h"
#include "core/replicas/messages.h"

namespace pagelend {

/// What a lender has yet to tell a mirror. Scattered pages share messages.
class ChangeStream {
 public:
  /// `page` is copied, and has no pieces if it is forgotten. True if the message is now full.
  bool append(const ReplicaChanges::Change& change, const Peer& owner,
              std::span<const Bytes> page) {
    std::erase_if(repeats_, [&](const auto& each) {
      return each.index == change.index && each.set == change.set;
    });
    if (change.kind == ReplicaChanges::Kind::add) {
      owners_.push_back(owner);
    } else {
      repeats_.push_back({change.set, change.index, ReplicaChanges::Kind::forget});
    }
    changes_.push_back(change);
    for (const Bytes piece : page) payload_.insert(payload_.end(), piece.begin(), piece.end());
    pages_ += page.empty() ? 0 : 1;
    has_news_ = true;
    return pages_ == kMaxPagesInMessage || repeats_.size() == LostReplicas::kMaxPages;
  }
  bool has_news() const { return has_news_; }

  /// A page that stayed in its stripe would spoil it, so the next message names those that left.
  template <class Message>
  void send(Context& context, const Mirror& mirror, uint64_t rack, std::vector<uint32_t> count) {
    const Bytes payload = payload_;
    const Message message{ReplicaChanges{mirror.id, rack,
                                         std::exchange(changes_, std::exchange(repeats_, {})),
                                         std::exchange(owners_, {}), std::move(count)}};
    context.router.send(mirror.peer, message, {&payload, 1});
    payload_.clear();
    pages_ = 0;
    has_news_ = false;
  }

 private:
  std::vector<ReplicaChanges::Change> changes_;
  std::vector<ReplicaChanges::Change> repeats_;
  std::vector<Peer> owners_;
  std::vector<std::byte> payload_;
  size_t pages_ = 0;
  bool has_news_ = false;
};

}  // namespace pagelend
