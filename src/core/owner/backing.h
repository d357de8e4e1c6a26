#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "core/kept/estate.h"
#include "core/memory/memory.h"

namespace pagelend {

struct Allowance;

/// A disk request's place in the queue. The disk serves urgent requests before all others, and
/// looks at this each time it picks one, so a fault can promote a read that it finds queued.
struct Precedence {
  bool urgent = false;
  /// Nobody wants this request any more. Unless it has started, it may fail and cost nothing.
  bool withdrawn = false;
  /// When it became urgent, if that was after it was submitted. Urgent requests go in that order.
  Time promoted{};
};

struct PageRead {
  PageIndex index = 0;
  Frame frame;
  /// Set by the backing store: the page was read and passed its check.
  bool intact = false;
};

/// Where a set's pages are kept on this node's disk. Neighbouring indexes are neighbours on disk.
class Backing {
 public:
  using ReadDone = std::function<void(std::vector<PageRead>)>;

  virtual ~Backing() = default;

  /// Fills the frames with one disk request that spans them all. `pages` is sorted and spans at
  /// most kMaxReadPages. Calls `done` once, later, on the core's thread, even if the backing store
  /// has been destroyed by then. A page that changes meanwhile may come back in any state.
  virtual void read(std::vector<PageRead> pages, std::shared_ptr<const Precedence> precedence,
                    ReadDone done) = 0;

  /// Whether the pages are a job's. A job ends, so in a shortage it can wait for its turn.
  virtual bool belongs_to_job() const { return false; }
  /// What limits its pages on lenders, or null. It outlives the set.
  virtual Allowance* allowance() const { return nullptr; }
  /// Whether other nodes read from it too. It is then spared, however quick it is for one.
  virtual bool is_on_server() const { return false; }
  /// Tells apart the disks and servers that may hang by themselves. The node's own disk is zero.
  virtual uint64_t device() const { return 0; }
  /// Where the set records its lent copies, and finds those that it takes over.
  virtual kept::Place place() const { return {}; }

  static constexpr PageIndex kMaxReadPages = Tuning::kLongestTransfer;
};

}  // namespace pagelend
