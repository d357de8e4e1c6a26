#pragma once

// The process's descriptors of indexes, and their handles at the node.

#include <optional>

#include "abi/version.h"
#include "agent/files/handlers_wait.h"
#include "agent/files/read_lanes.h"

namespace pagelend::agent {

/// A descriptor can be replaced behind the agent's back. A wrong `plain` costs only the sharing,
/// and an `index` is checked at each read.
enum class Known : uint8_t { nothing, plain, index };
extern constinit std::array<std::atomic<Known>, 65536>
    known;  // NOLINT(*-dynamic-static-initializers)

/// A descriptor of an index. Each read has a copy, since another thread may close it.
struct Opening {
  int fd;
  /// The `tag_of` its seal, or zero.
  uint32_t seal;
  /// Of that seal. By it a later daemon can check the file, whatever has become of the seal.
  Sha256 fingerprint;
  /// The latest status under which the file is known to have the content that was opened.
  Version version;
  /// The node may have forgotten it. Zero if the node does not serve the file.
  reads::Handle handle;
  bool is_direct;
  /// No lender is as quick as this machine's own page cache, which has it.
  bool is_cached;
  /// Nothing shows that the descriptor reads the content which the node has opened. So it gives
  /// only what the file has, and what the seal or the node's copy has too.
  bool is_doubted;
  /// Where it is kept, and a number that no other has had. That is zero until it is kept.
  uint16_t place;
  uint32_t number;

  /// Gets a handle of that version, or `damaged` if a writer has the file open.
  reads::Client::Status open_at_node(ReadLane& lane, HandlersWait& waiter);
  /// Several threads may find that the node has forgotten the handle. The first one's counts.
  reads::Client::Status open_again(ReadLane& lane, HandlersWait& waiter);
  /// Gives later reads its `version` and `is_doubted`.
  void keep_verdict() const;
};

/// False in a child of vfork. A forked child first drops its parent's lanes and locks.
bool has_own_streams();
bool has_open_indexes();
/// False if there is no room.
bool keep_opening(Opening opening);
std::optional<Opening> find_opening(int fd);
void forget_opening(int fd);
/// Their descriptors are then plain ones.
void forget_openings_of(const Version& file);

}  // namespace pagelend::agent
