#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "abi/control.h"
#include "core/base/types.h"
#include "core/kept/format.h"

namespace pagelend::pager {

using job::kOsPageBytes;
using job::Range;
using job::round_down;
using job::round_up;

class ImageFiles;
class Lane;

/// How soon to try again when the kernel is busy with an event.
inline constexpr Duration kRetryDelay = 50us;
/// The same when the process has been stalled for long.
inline constexpr Duration kLongestRetryDelay = 20ms;
inline constexpr const char* kNoMemoryForPage =
    "the kernel has no memory for one of its pages: its cgroup's limit is too low";

struct Fault {
  uintptr_t address = 0;
  bool write = false;
  /// The page was present, and write-protected.
  bool protection = false;
  /// In the process's own pid namespace.
  pid_t thread = 0;
  Time seen;

  bool operator==(const Fault& other) const {
    return address == other.address && thread == other.thread && write == other.write &&
           protection == other.protection;
  }
};

/// Of an unmap that the kernel has told of. See FailedUnmaps.
enum class UnmapOutcome : uint8_t { undecided, done, failed, unknown };

/// A fault, or an event that tells of a change to the mappings. Its thread waits until an event has
/// been read. A discard takes effect after that, and the other changes have done so before.
struct KernelMessage {
  enum class Kind : uint8_t { fault, unmap, discard, move, fork };

  Kind kind = Kind::fault;
  Fault fault;
  /// What an unmap, a discard or a move empties, and where the move's pages go.
  Range range;
  uintptr_t to = 0;
  /// The userfaultfd of a fork's child, which the reader must take over.
  int child = -1;
  /// Paging gives an unmap one, and Changes decides it.
  std::shared_ptr<UnmapOutcome> outcome;
};

inline KernelMessage message_of(const kept::Event& event) {
  using enum KernelMessage::Kind;
  constexpr std::array kKinds{unmap, discard, move, fork};
  return {.kind = kKinds.at(static_cast<size_t>(event.type)),
          .range = {event.start, event.end},
          .to = event.to,
          .child = event.descriptors[0]};
}

/// All that paging asks of the kernel about one process. The daemon gives it a userfaultfd, and the
/// simulator a fake. Only a process's own threads can take its pages away, so eviction is not here:
/// see Orders. No call throws, since the process can change or die at any time.
///
/// Nor does any wait for the process's mapping lock. One that meets it goes on by itself, and until
/// it has returned the process is stalled: no message is read, and other calls that need the lock
/// give `busy` or nothing. At the end of a stall all threads are woken.
class ProcessMemory {
 public:
  enum class Status : uint8_t {
    done,
    busy,      ///< The kernel has an event for us, or the process has yet to act on one. Try again.
    unmapped,  ///< An event will say so.
    dead,
    failed,
    late,  ///< The call has begun a stall, and may take effect until that ends.
  };
  struct Filled {
    Status status = Status::done;
    /// Some of the range is now present that was not.
    bool progress = false;
    /// Some of it was present already, and has been left as it was.
    bool overlap = false;
    /// A bit for each of the range's first 64 halves that this call has filled.
    uint64_t halves = 0;
    /// Of a call that is `late`, and holds it until it returns: its result, once the stall is over.
    std::shared_ptr<const Filled> late;
  };

  struct Install {
    /// For the client.
    uint64_t key = 0;
    Range range;
    /// Where in the page the range's bytes start.
    size_t offset = 0;
    bool writable = false;
    /// How many threads are known to wait. With none, nobody is woken.
    size_t waiters = 0;
    /// If set, the range maps this page of an image. Any bytes are written there first.
    const ImageFiles* image = nullptr;
    PageIndex image_page = 0;
  };
  class Client {
   public:
    virtual ~Client() = default;
    /// A withdrawn install ends as `busy`. The page lasts for the call.
    virtual void installed(const Install& install, Filled filled, Bytes page) = 0;
  };

  virtual ~ProcessMemory() = default;

  /// Gives some of the waiting messages, or none for now; they last until the next read. Every page
  /// that was installed before has been reported, and after an event no install is left.
  virtual std::span<const KernelMessage> read(Client& client) = 0;
  /// The next daemon finds the events of the last read, until it has been told that each in turn
  /// is being heard, and then null.
  virtual void hearing(const KernelMessage* /*event*/) {}
  /// Only some of a fork's events have been read. Until a later read gives the fork, the node keeps
  /// its turn, and the child must not run.
  virtual bool is_mid_fork() const { return false; }
  /// A thread has changed the mappings, and its event is unread or has only just been read.
  virtual bool has_event() = 0;
  virtual bool is_stalled() const = 0;

  /// Fills what is missing of a page, now or later in the turn. The client hears of the result
  /// once, perhaps before this returns.
  virtual void install(Client& client, const Install& install, Bytes page) = 0;
  /// Ends the client's installs, one way or the other, before it returns.
  virtual void withdraw(Client& client) = 0;
  /// These two fill what is missing at once, writable, and wake the threads that wait for it.
  /// `zero` takes at most 64 halves.
  virtual Filled fill(Range range, Bytes bytes) = 0;
  virtual Filled zero(Range range) = 0;
  /// Maps pages that an image has, write-protected, and wakes nobody.
  virtual Filled map_image(Range range) = 0;
  /// As `watch`, and also for the pages that the image has and the process does not map.
  virtual std::optional<bool> watch_image(Range range) = 0;
  /// Also wakes the threads that wait to write.
  virtual Status unprotect(Range range) = 0;
  virtual void wake(Range range) = 0;
  virtual void wake_all() = 0;

  /// From now on, missing and write-protected pages in the range fault. After a stall that may
  /// be so or not, until the call has been repeated.
  virtual std::optional<bool> watch(Range range) = 0;
  /// Does nothing, and gives `failed` or `done` if one watched mapping has the whole range.
  virtual Status status_at(Range range) = 0;
  /// The kernel's mapping at the address, if that is known to be readable. Otherwise it is empty.
  virtual Range readable_around(uintptr_t /*address*/) { return {}; }
  /// One of the kernel's mappings has all of it, and is watched. Nothing while it is `busy`.
  virtual std::optional<bool> watches_as_one(Range range) = 0;

  /// How the arena is divided among the process's lanes. They come before any of it is paged, or
  /// never, and then stay as they are.
  virtual job::Stripes stripes() const { return {}; }
  /// In the order of Stripes::lane_of.
  virtual std::vector<std::shared_ptr<Lane>> lanes() { return {}; }
  /// Leaves the reading of all lanes to shards. Call it only while no change waits. False if they
  /// cannot have them now.
  virtual bool lend_lanes() { return false; }
  /// `read` serves them again, and no shard's call begins on them. `read` does this by itself
  /// before it gives an event, and when a Lane has found one.
  virtual void take_lanes_back() {}
  virtual bool are_lanes_lent() const { return false; }

  /// The time now, which is later than the turn's by what the calls above have taken.
  virtual Time clock() const = 0;
};

}  // namespace pagelend::pager
