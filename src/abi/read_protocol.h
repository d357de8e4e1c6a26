#pragma once

// The memory through which a reader of indexes and its node talk, after job::Kind::want_reads. A
// reader keeps no descriptor, since a job's program could close or replace that. The node trusts
// nothing that it reads here.

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>

#include "abi/bytes.h"
#include "abi/version.h"

namespace pagelend::reads {

/// Smaller files are not worth asking the node about.
inline constexpr int64_t kMinIndexBytes = 256 << 10;

/// An open index. It serves all of its user's readers, until the one that opened it has gone.
using Handle = uint64_t;

/// Stands for a seal's fingerprint. Only one of zeros, which means no seal, has the tag zero.
inline uint32_t tag_of(const Sha256& fingerprint) {
  uint32_t start = 0;
  __builtin_memcpy(&start, fingerprint.data(), sizeof start);
  return fingerprint == Sha256{} ? 0 : start | 1U;
}

struct Request {
  enum class Verb : uint64_t {  // NOLINT(performance-enum-size): it leaves no padding.
    /// job::Kind::show_file brings the file. Answered by `opened`, whose `offset` is the size, or
    /// by `refused`.
    open,
    /// The same for a file that the user has named as an index.
    open_named,
    /// The bytes come through the ring. It is answered only by `refused` or `damaged`.
    read,
    /// As `open_named`, from root on behalf of the user in `bytes`: see Seal::Trust::caller. The
    /// node may keep the descriptor, and set O_DIRECT on it.
    open_for,
    /// What has become of a file without a seal? Answered by `opened` if the node has seen that
    /// nobody has written it, by `damaged` if somebody has, and otherwise by `refused`.
    judge,
    /// Asks for those of the seal's group `offset`. They come as the bytes of a `read` do.
    digests,
  };

  Verb verb = Verb::read;
  Handle handle = 0;
  uint64_t offset = 0;
  uint64_t bytes = 0;
  /// For opening a file again that had a seal: see Seal::Trust::fingerprint. Otherwise zeros.
  Sha256 fingerprint{};
};

struct Answer {
  enum class Kind : uint32_t {  // NOLINT(performance-enum-size): it leaves no padding.
    /// `fingerprint` is its seal's, or zeros without one. A handle of zero leaves it to the reader.
    opened,
    /// The file is no index, or the handle is not known. `bytes` may give one of the reasons below.
    refused,
    /// The file no longer has what it had when it was opened.
    damaged,
  };

  static constexpr uint32_t kHasWriter = 1;
  /// It is an index, but the user may keep no more open at the node.
  static constexpr uint32_t kNoRoom = 2;

  Kind kind = Kind::refused;
  uint32_t bytes = 0;
  Handle handle = 0;
  uint64_t offset = 0;
  Sha256 fingerprint{};
};

/// Carries one request at a time. A new one cancels a `read` that is under way.
struct alignas(64) Lane {
  /// The request's number, which is odd while the reader writes it.
  std::atomic<uint32_t> asked;
  Request request;
  /// How many of its bytes the reader has taken from the ring.
  std::atomic<uint64_t> taken;

  /// The node sets the rest. This futex moves whenever another member has, and each second while
  /// the node is at work on the request.
  alignas(64) std::atomic<uint32_t> news;
  /// The request that `ring_bytes` and `given` belong to. Its byte N lies at N % `ring_bytes`.
  std::atomic<uint32_t> begun;
  uint32_t ring_bytes;
  std::atomic<uint64_t> given;
  /// The ring is full. The reader clears this, and rings, once half of it is free.
  std::atomic<bool> wants_room;
  /// The request whose bytes lay unread for so long that the node has freed the ring.
  std::atomic<uint32_t> withdrawn;
  /// The request that `answer` belongs to.
  std::atomic<uint32_t> answered;
  Answer answer;
};

inline constexpr size_t kLanes = 32;
inline constexpr size_t kRingBytes = 512 << 10;

/// What one process has for its threads. Only the parts in use take memory.
struct Lanes {
  /// In `pending`, for a look at `closed`.
  static constexpr uint64_t kHasClosed = uint64_t{1} << kLanes;

  /// A secret by which job::Kind::show_file names them. It is zero once the node has dropped them.
  std::atomic<uint64_t> id;
  /// The JobPage::daemons of the daemon that serves them.
  uint32_t daemon;
  /// A bit for each lane that the node must look at. The node clears them.
  std::atomic<uint64_t> pending;
  /// Handles for the node to close, and zeros.
  std::array<std::atomic<Handle>, 256> closed;
  std::array<Lane, kLanes> lanes;
  alignas(4096) std::array<std::array<std::byte, kRingBytes>, kLanes> rings;
};

/// What all of a job's readers share. It outlasts `exec`, and the daemon. A mount has its own.
struct JobPage {
  static constexpr size_t kTurns = 61;

  /// A futex, which a reader sets to 1 after Lanes::pending.
  std::atomic<uint32_t> bell;
  /// A robust futex of the thread that waits for the bell, so the kernel marks the daemon's death.
  std::atomic<uint32_t> listener;
  /// Counts the daemons that have listened.
  std::atomic<uint32_t> daemons;
  /// See the agent's PositionHeld. Each is odd while some process has its turn.
  std::array<std::atomic<uint32_t>, kTurns> turns;
};

/// The `number` of job::Kind::show_seal and `show_file`.
struct Showing {
  uint32_t lane;
  uint32_t request;
};

}  // namespace pagelend::reads
