#pragma once

#include <map>

#include "core/base/context.h"

namespace pagelend {

/// Gathers pages into one PageList message for each peer and set, for at most `delay`.
template <class Message>
class PageLists {
 public:
  PageLists(Context& context, Duration delay)
      : context_(context), delay_(delay), timer_(context.timers, [this] { flush(); }) {}

  void add(const Peer& to, const SetId& set, PageIndex index) {
    const auto list = lists_.try_emplace({to, set}).first;
    list->second.push_back(index);
    if (list->second.size() == Message::kMaxPages) send(list);
    timer_.no_later_than(context_.now() + delay_);
  }

  /// Sends what has been gathered, so that it arrives before a message that follows.
  void flush(const Peer& to, const SetId& set) {
    if (const auto list = lists_.find({to, set}); list != lists_.end()) send(list);
  }
  void flush() {
    while (!lists_.empty()) send(lists_.begin());
  }

 private:
  using Lists = std::map<std::pair<Peer, SetId>, std::vector<PageIndex>>;

  void send(typename Lists::iterator list) {
    context_.router.send(list->first.first, Message{list->first.second, std::move(list->second)});
    lists_.erase(list);
  }

  Context& context_;
  Duration delay_;
  Lists lists_;
  Timer timer_;
};

}  // namespace pagelend
