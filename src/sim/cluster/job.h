#pragma once

#include <deque>

#include "core/owner/read_ahead.h"
#include "sim/cluster/keys.h"
#include "sim/cluster/region.h"

namespace pagelend::sim {

/// What runs on a node and waits for its pages.
class Client {
 public:
  virtual ~Client() = default;

  /// Whether it has done its work, or was ended by an error.
  virtual bool finished() const = 0;
  /// Since when its longest present wait has lasted, or kNever.
  virtual Time waiting_since() const = 0;
};

struct Behaviour {
  Pattern pattern;
  size_t threads = 1;
  /// Between two uses of one thread.
  Duration think = 100us;
  /// Of all threads together.
  uint64_t uses = ~uint64_t{0};
  /// The probability that a use writes. Then those that a fault comes with discarding some pages,
  /// and with a guess at the next.
  double writes = 0;
  double discards = 0;
  double guesses = 0;
  /// Whether the first uses go through all pages in order, as a program loads its index.
  bool fills_first = false;
};

/// Threads that use a region's pages and stop at each fault, with the pager's read-ahead.
class Job final : public Client {
 public:
  Job(Node& node, std::unique_ptr<Region> region, Behaviour behaviour);

  bool finished() const override { return uses_ >= behaviour_.uses || region_->failed(); }
  Time waiting_since() const override;
  /// The same threads go on in another way, with the same pages or the first of them.
  void change(const Behaviour& behaviour);
  uint64_t uses() const { return uses_; }
  const Region& region() const { return *region_; }

 private:
  struct Thread {
    Thread(Job& job, uint64_t seed);

    Keys keys;
    PageIndex wanted;
    Time waiting_since = kNever;
    Timer run;
  };

  PageIndex next_page(Thread& thread);
  void run(Thread& thread);
  void go_on(Thread& thread);
  void use(PageIndex index);
  void read_ahead(PageIndex index);

  Context& context_;
  Behaviour behaviour_;
  PageIndex filled_ = 0;
  std::deque<Thread> threads_;
  std::unique_ptr<Region> region_;
  ReadAhead read_ahead_;
  uint64_t uses_ = 0;
};

}  // namespace pagelend::sim
