#pragma once

// What a reader of indexes and its node say on the stream that answers job::Kind::want_reads. The
// node answers one request after another.

#include <cstdint>

#include "seal/version.h"

namespace pagelend::reads {

/// Smaller files are not worth asking the node about.
inline constexpr int64_t kMinIndexBytes = 256 << 10;

/// The `number` with which a node accepts `want_reads`. Release 0.4.0 gives 0: it knows no verb
/// after `close`, and tells no seal's tag.
inline constexpr uint64_t kKnowsAllVerbs = 1;

/// An open index. It serves all of its user's streams, until the one that opened it ends.
using Handle = uint64_t;

/// Stands for a seal's fingerprint, which has at least four bytes. It is never zero.
inline uint32_t tag_of(const void* fingerprint) {
  uint32_t start = 0;
  __builtin_memcpy(&start, fingerprint, sizeof start);
  return start | 1U;
}

/// Stands for a file and its mtime.
inline uint64_t name_for_judging(const Version& version) {
  constexpr uint64_t kOdd = 0x9e3779b97f4a7c15U;
  return (version.device * kOdd + version.file.inode) * kOdd + version.file.mtime_ns;
}

/// It is the text of a job::Message.
struct Request {
  enum class Verb : uint64_t {  // NOLINT(performance-enum-size): it leaves no padding.
    /// It brings the seal for the next `open`, and has no answer.
    seal,
    /// It brings the file. Answered by `opened`, whose `offset` is the size, or by `refused`.
    open,
    /// The same for a file that the user has named as an index.
    open_named,
    /// Answered by `data` until all is sent, or by `refused` or `damaged`.
    read,
    /// It has no answer.
    close,
    /// As `open_named`, from root on behalf of the user in `bytes`: see Seal::Trust::caller. The
    /// node may keep the descriptor, and set O_DIRECT on it.
    open_for,
    /// What has become of a file without a seal? Answered by `opened` if the node has seen that
    /// nobody has written it, by `damaged` if somebody has, and otherwise by `refused`. In case
    /// the handle has gone, `offset` is the reader's `name_for_judging`, and `bytes` its ctime.
    judge,
    /// Asks for those of the seal's group `offset`, once no answer is unread. Answered by one
    /// `data`, which is empty if the seal cannot give them, or by `refused`.
    digests,
  };

  Verb verb = Verb::close;
  Handle handle = 0;
  uint64_t offset = 0;
  uint64_t bytes = 0;
};

struct Answer {
  enum class Kind : uint32_t {  // NOLINT(performance-enum-size): it leaves no padding.
    /// The node is alive, and the request is not forgotten.
    waiting,
    /// `bytes` is the `tag_of` its seal, or zero without one. A handle of zero leaves it to the
    /// reader.
    opened,
    /// `bytes` follow.
    data,
    /// The file is no index, or the handle is not known. `bytes` may give one of the reasons below.
    refused,
    /// The file no longer has what it had when it was opened.
    damaged,
  };

  static constexpr uint32_t kHasWriter = 1;
  /// It is an index, but the user may keep no more open at the node.
  static constexpr uint32_t kNoRoom = 2;

  Kind kind = Kind::waiting;
  uint32_t bytes = 0;
  Handle handle = 0;
  uint64_t offset = 0;
};

}  // namespace pagelend::reads
