#pragma once

#include <linux/fuse.h>

#include <array>
#include <atomic>
#include <mutex>
#include <optional>
#include <string_view>
#include <unordered_map>

#include "seal/format.h"

namespace pagelend::mount {

/// The kernel's number for an inode, which is that of a record.
using NodeId = uint64_t;

/// All that a mount's next server needs if this one is killed, in memory that they share.
struct Ledger {
  /// The kernel copies a request straight into one, so none is ever only in a dead process. It is
  /// empty while its header's `len` is zero.
  struct alignas(4096) Desk {
    fuse_in_header header;
    std::array<std::byte, FUSE_MIN_READ_BUFFER - sizeof(fuse_in_header)> body;
  };
  static constexpr size_t kDesks = 4096;

  /// A file or folder that a program has open.
  struct Opening {
    /// The kernel's name for it, whose low half is its place. Zero while that place is free.
    std::atomic<uint64_t> handle;
    /// The request that has opened it.
    uint64_t request;
    NodeId node;
    /// The record of its opener's rights.
    uint32_t rights;
    /// The latest that is known to have the content which it was opened with.
    Version version;
    /// The owner of its content's runs.
    uint64_t given;
    /// The fingerprint of its seal.
    std::optional<Sha256> seal;
    /// It is no folder.
    bool is_file;
    /// LOCK_SH, LOCK_EX or zero.
    std::atomic<int> lock;
  };

  /// The checksums of neighbouring pages that the kernel has been given, and zero for the others.
  struct Run {
    static constexpr size_t kPages = 64;
    uint64_t owner;
    /// Its place in the file.
    uint64_t number;
    std::array<uint64_t, kPages> sums;
  };

  /// It lasts for as long as the process. `memory` is a memfd, which is empty for a new mount.
  static Ledger& map(int memory);

  std::array<Desk, kDesks> desks;
  /// For each desk, the last of its requests whose caller has had a signal.
  std::array<std::atomic<uint64_t>, kDesks> interrupted;
  std::atomic<uint32_t> used_desks;
  std::atomic<pid_t> server;
  std::atomic<uint32_t> opens;
  std::atomic<uint32_t> used_openings;
  std::array<Opening, size_t{1} << 20U> openings;
  /// The source's file systems, in the order in which they were met.
  std::atomic<uint32_t> used_devices;
  std::array<dev_t, size_t{1} << 15U> devices;
  /// The record of the folder that the mount shows, once it has been used.
  std::atomic<uint32_t> top;
  std::atomic<uint32_t> record_bytes;
  /// Each follows its length.
  std::array<char, size_t{256} << 20U> records;
  std::atomic<uint64_t> last_given;
  std::atomic<uint32_t> used_runs;
  /// For 4 TiB.
  std::array<Run, size_t{1} << 23U> runs;
};

/// Numbers the things that the kernel is to remember, so that every server understands them. Any
/// thread may use it.
class Records {
 public:
  using Number = uint32_t;

  explicit Records(Ledger& ledger);

  /// Equal records have one number, which is over 1. Throws std::system_error if there is no room.
  Number number_of(std::string_view record);
  std::string_view at(Number number) const;

 private:
  Ledger& ledger_;
  std::mutex mutex_;
  std::unordered_map<std::string_view, Number> numbers_;
};

/// Gives out the ledger's places for openings. Any thread may use it.
class Openings {
 public:
  explicit Openings(Ledger& ledger);

  /// It counts only once it is published. Throws std::system_error if there is no room.
  Ledger::Opening& reserve(const fuse_in_header& request, Records::Number rights);
  void publish(Ledger::Opening& opening);
  void free(Ledger::Opening& opening);
  /// Throws std::system_error if it has been freed, as for a request that is answered again.
  Ledger::Opening& at(uint64_t handle) const;
  std::vector<const Ledger::Opening*> all() const;

 private:
  Ledger& ledger_;
  std::mutex mutex_;
  std::vector<Ledger::Opening*> free_;
};

}  // namespace pagelend::mount
