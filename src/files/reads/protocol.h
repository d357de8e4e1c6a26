#pragma once

// What a reader of indexes and its node say on the stream that answers job::Kind::want_reads. The
// node answers one request after another.

#include <cstdint>

#include "seal/version.h"
#include "wire/crypto.h"

namespace pagelend::reads {

/// Smaller files are not worth asking the node about.
inline constexpr int64_t kMinIndexBytes = 256 << 10;

/// The `number` with which a node accepts `want_reads`. Release 0.4.0 gives 0: it knows no verb
/// after `close`, and tells no seal's tag.
inline constexpr uint64_t kKnowsAllVerbs = 1;

/// An open index. It serves all of its user's streams, until the one that opened it ends.
using Handle = uint64_t;

/// Stands for a seal's fingerprint. Only one of zeros, which means no seal, has the tag zero.
inline uint32_t tag_of(const Sha256& fingerprint) {
  uint32_t start = 0;
  __builtin_memcpy(&start, fingerprint.data(), sizeof start);
  return fingerprint == Sha256{} ? 0 : start | 1U;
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
    /// nobody has written it, by `damaged` if somebody has, and otherwise by `refused`.
    judge,
    /// Asks for those of the seal's group `offset`, once no answer is unread. Answered by one
    /// `data`, which is empty if the seal cannot give them, or by `refused`.
    digests,
  };

  Verb verb = Verb::close;
  Handle handle = 0;
  uint64_t offset = 0;
  uint64_t bytes = 0;
  /// For opening a file again that had a seal: see Seal::Trust::fingerprint. Otherwise zeros.
  Sha256 fingerprint{};
};

struct Answer {
  enum class Kind : uint32_t {  // NOLINT(performance-enum-size): it leaves no padding.
    /// The node is alive, and the request is not forgotten.
    waiting,
    /// `fingerprint` is its seal's, or zeros without one. A handle of zero leaves it to the reader.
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
  Sha256 fingerprint{};
};

}  // namespace pagelend::reads
