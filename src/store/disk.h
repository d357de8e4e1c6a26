#pragma once

#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <string_view>
#include <system_error>
#include <vector>

#include "core/base/timers.h"
#include "core/owner/backing.h"

namespace pagelend {

/// One contiguous range of a file, or a sync. On a real disk, offsets, lengths and addresses are
/// multiples of kSectorBytes.
struct Transfer {
  enum class Kind : uint8_t {
    read,  ///< What lies past the end of the file reads as zeros.
    write,
    sync,     ///< Saves every write that was complete when the sync was submitted.
    discard,  ///< Returns the range's space to the file system. Its content is then undefined.
    allot,    ///< Takes space for the range's holes, so that a full disk fails no write there.
  };
  /// A piece without an address is a gap: reading drops those bytes, and writing stores zeros.
  struct Piece {
    std::byte* data = nullptr;
    size_t bytes = 0;
  };

  Kind kind = Kind::read;
  uint64_t offset = 0;
  /// At most kMaxPieces. The caller keeps their memory until the transfer is done.
  std::vector<Piece> pieces;

  void add(MutableBytes bytes) { pieces.push_back({bytes.data(), bytes.size()}); }
  void add_gap(size_t bytes);
  size_t bytes() const;

  static constexpr size_t kMaxPieces = 512;
};

inline constexpr size_t kSectorBytes = 4096;

using DiskKey = std::array<std::byte, 32>;
using DiskDone = std::function<void(std::error_code)>;

/// An open file. Its users pass it to Disk::submit; only the disk calls `start`.
class DiskFile {
 public:
  virtual ~DiskFile() = default;

  /// Calls `done` once on the core's thread, perhaps before returning. `transfer` lasts until then.
  virtual void start(const Transfer& transfer, DiskDone done) = 0;

  /// The space that the file took after its last change, if it is the daemon's own.
  virtual uint64_t stored_bytes() const { return 0; }
  /// For the next daemon. It is negative until a request has succeeded, and for a file that is not
  /// real.
  virtual int descriptor() const { return -1; }

  /// What it is encrypted under on the disk. Its users read and write plain bytes.
  std::optional<DiskKey> key;
  /// The queue for its requests, if it is not on the disk that they are submitted to.
  class Disk* elsewhere = nullptr;
  /// As Backing::device.
  uint64_t other_device = 0;
  /// A job can hold a lock on it while it waits for one of the disk's other requests.
  bool may_wait_for_job = false;
};

/// What a request costs on top of what the machine takes. The default is a real disk.
struct DiskModel {
  bool simulated = false;
  Duration latency{};
  size_t at_once = 32;
  /// 0 for no limit.
  uint64_t bytes_per_second = 0;

  /// "real", "hdd", "nvme" or "none".
  static std::optional<DiskModel> named(std::string_view name);
};

/// Makes requests fail, for tests.
struct DiskFaults {
  bool full = false;
  bool fail_reads = false;
  bool fail_writes = false;
  bool fail_syncs = false;
  /// Reads succeed, with one bit wrong in each piece.
  bool corrupt_reads = false;
};

struct DiskCounters {
  uint64_t reads = 0;
  uint64_t read_bytes = 0;
  uint64_t writes = 0;
  uint64_t written_bytes = 0;
  uint64_t syncs = 0;
  uint64_t errors = 0;
  /// Reads that were urgent when they started, and how long they had been queued as such.
  uint64_t urgent_reads = 0;
  Duration urgent_queue_wait{};
  Duration max_urgent_queue_wait{};
  /// The same for all other requests.
  Duration background_queue_wait{};
  /// The time in which a write was under way.
  Duration writing{};
};

/// A node's disk: the order in which requests are served, and the time that they take. It does no
/// I/O itself; FileDisk and MemoryDisk supply the files. Core's thread only. Destroy it before the
/// node's Memory, since pending requests hold frames; they are then never answered.
///
/// Urgent requests start before all others, in the order in which they became urgent. A request
/// that has started cannot be overtaken, so all but urgent reads also leave a quarter of the disk's
/// slots free and keep few bytes in flight.
/// Requests that may wait for a job hold no slot while one of them is overdue.
/// The queue is bounded by the node's memory, which every read and write holds some of.
class Disk {
 public:
  Disk(Timers& timers, const DiskModel& model);
  virtual ~Disk() = default;

  /// A file without a name, which only this process can read and which vanishes with its last
  /// handle or with the process. If it cannot be created, its requests fail.
  virtual std::shared_ptr<DiskFile> create_temporary() = 0;
  /// Such a file of an earlier daemon's. The caller keeps the descriptor. Throws
  /// std::runtime_error.
  virtual std::shared_ptr<DiskFile> inherit_temporary(int /*descriptor*/, const DiskKey& /*key*/) {
    throw std::runtime_error("the disk keeps no files");
  }

  /// For what fails no request: a read of other bytes than were written, or a want of space.
  void count_error() { ++counters_.errors; }

  /// Calls `done` once, later. Requests may finish in any order. A null `precedence` is background.
  void submit(std::shared_ptr<DiskFile> file, Transfer transfer,
              std::shared_ptr<const Precedence> precedence, DiskDone done);

  const DiskModel& model() const { return model_; }
  const DiskCounters& counters() const { return counters_; }
  size_t queued() const { return faults_waiting_.size() + waiting_.size(); }
  /// How long writes have been under way without any of them ending.
  Duration without_write_for() const;
  void inject(const DiskFaults& faults) { faults_ = faults; }

 private:
  struct Request {
    std::shared_ptr<DiskFile> file;
    Transfer transfer;
    std::shared_ptr<const Precedence> precedence;
    DiskDone done;
    Time submitted;
    Time started{};
    Time due{};
    bool bulk = false;
    bool has_slot = true;
    bool overdue = false;
    bool transferred = false;
    std::error_code error;

    bool urgent() const { return precedence && precedence->urgent; }
    bool urgent_read() const { return urgent() && transfer.kind == Transfer::Kind::read; }
    Time waits_since() const {
      return urgent() ? std::max(submitted, precedence->promoted) : submitted;
    }
    size_t payload() const;
  };
  using Queue = std::list<Request>;

  void start_waiting();
  bool start_next();
  bool has_room_for_bulk() const;
  void start(Queue& from, Queue::iterator request);
  void count(const Request& request);
  std::error_code injected_error(Transfer::Kind kind) const;
  void free_slot(Request& request);
  void look_for_overdue();
  void finish_due();

  Timers& timers_;
  DiskModel model_;
  DiskFaults faults_;
  DiskCounters counters_;
  /// Reads that were urgent from the start.
  Queue faults_waiting_;
  Queue waiting_;
  Queue running_;
  size_t taken_slots_ = 0;
  size_t overdue_ = 0;
  size_t bulk_requests_ = 0;
  size_t bulk_bytes_ = 0;
  Time head_free_{};
  Time wrote_at_{};
  Timer finish_;
  Timer look_for_promoted_;
  Timer look_for_overdue_;
};

}  // namespace pagelend
