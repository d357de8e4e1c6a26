#include "sim/trials/deadline_checker.h"

#include <fmt/format.h>

#include <deque>
#include <list>

namespace pagelend::sim {
namespace {

constexpr Duration kPromised = 50ms;

class WatchedBacking final : public Backing {
 public:
  explicit WatchedBacking(Backing& backing) : backing_(backing) {}

  void read(std::vector<PageRead> pages, std::shared_ptr<const Precedence> precedence,
            ReadDone done) override {
    const auto read = reads_->insert(reads_->end(), {{}, precedence});
    for (const PageRead& page : pages) read->pages.push_back(page.index);
    backing_.read(std::move(pages), std::move(precedence),
                  [reads = reads_, read, done = std::move(done)](std::vector<PageRead> result) {
                    reads->erase(read);
                    done(std::move(result));
                  });
  }

  bool is_reading_urgently(PageIndex index) const {
    return std::ranges::any_of(*reads_, [index](const Read& read) {
      return read.precedence->urgent && std::ranges::binary_search(read.pages, index);
    });
  }

 private:
  struct Read {
    std::vector<PageIndex> pages;
    std::shared_ptr<const Precedence> precedence;
  };

  Backing& backing_;
  std::shared_ptr<std::list<Read>> reads_ = std::make_shared<std::list<Read>>();
};

template <class Set>
class Watched : public Set {
 public:
  Watched(Node& node, Backing& backing, const std::function<std::unique_ptr<Set>(Backing&)>& open)
      : node_(node),
        backing_(backing),
        due_(node.cache.context.timers, [this] { note_time(); }),
        check_(node.cache.context.timers, [this] { check(); }),
        set_(open(backing_)) {}

  void fetch(PageIndex index, Urgency urgency, FetchDone done) override {
    const uint64_t serial = unanswered_.try_emplace(index, ++serials_).first->second;
    if (urgency == Urgency::fault) start_clock(index, serial);
    set_->fetch(index, urgency, [this, index, done = std::move(done)](const Fetched& fetched) {
      unanswered_.erase(index);
      done(fetched);
    });
  }
  void hurry(PageIndex index) override {
    if (unanswered_.contains(index)) start_clock(index, unanswered_[index]);
    set_->hurry(index);
  }
  bool wants_bytes(PageIndex index) override { return set_->wants_bytes(index); }
  void evicted(PageIndex index, Frame frame, Age age) override {
    set_->evicted(index, std::move(frame), age);
  }

 protected:
  Set& set() { return *set_; }

 private:
  struct Fault {
    Time due;
    PageIndex index;
    uint64_t serial;
  };

  void start_clock(PageIndex index, uint64_t serial) {
    faults_.push_back({node_.cache.context.now() + kPromised, index, serial});
    if (faults_.size() == 1) due_.start_at(faults_.front().due);
  }

  // A node that was paused has the rest of its turn to catch up.
  void note_time() {
    judged_ = node_.cache.context.now();
    check_.start_in(1ns);
  }

  void check() {
    for (; !faults_.empty() && faults_.front().due <= judged_; faults_.pop_front()) {
      const auto [due, index, serial] = faults_.front();
      const auto found = unanswered_.find(index);
      if (found == unanswered_.end() || found->second != serial) continue;
      node_.verdict.probe("fault outlasted the deadline");
      if (backing_.is_reading_urgently(index)) continue;
      node_.broken(Promise::disk_within_deadline,
                   fmt::format("page {} is neither here nor being read urgently", index));
    }
    if (!faults_.empty()) due_.start_at(faults_.front().due);
  }

  Node& node_;
  WatchedBacking backing_;
  std::map<PageIndex, uint64_t> unanswered_;
  uint64_t serials_ = 0;
  std::deque<Fault> faults_;
  Time judged_{};
  Timer due_;
  Timer check_;
  std::unique_ptr<Set> set_;
};

class WatchedPrivateSet final : public Watched<PrivateSet> {
 public:
  using Watched::Watched;
  void on_disk(PageIndex first, PageIndex count) override { set().on_disk(first, count); }
  void forget(PageIndex index) override { set().forget(index); }
};

}  // namespace

std::unique_ptr<PrivateSet> DeadlineChecker::open(Backing& backing) {
  return std::make_unique<WatchedPrivateSet>(
      node_, backing, [this](Backing& watched) { return node_.cache.owner.open(watched); });
}

std::unique_ptr<PageSet> DeadlineChecker::watch(
    Backing& backing, const std::function<std::unique_ptr<PageSet>(Backing&)>& open) {
  return std::make_unique<Watched<PageSet>>(node_, backing, open);
}

}  // namespace pagelend::sim
