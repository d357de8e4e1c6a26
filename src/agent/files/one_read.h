#pragma once

#include <sys/uio.h>

#include "agent/files/digest.h"
#include "agent/files/open_indexes.h"

namespace pagelend::agent {

/// A handle that no daemon has, so the next read asks again.
inline constexpr reads::Handle kNoHandleYet = 1;

/// Returns once any further change to the file would give it another version.
void outlast_tick(const Version& version);

/// One read of an index. It gives only the content that the file had when it was opened. If nothing
/// vouches for that, it ends the job, since a program may take an error for the end of the file.
class OneRead {
 public:
  /// `now` is the version that the file seems to have.
  OneRead(const Opening& opening, const Version& now, HandlersWait& waiter)
      : opening_(opening), now_(now), waiter_(waiter) {}

  /// As preadv, of `bytes` at most. Any negative errno is the file's own.
  long read(std::span<const iovec> parts, size_t bytes, uint64_t offset);
  /// For a range that the kernel has taken from the file itself.
  void check_file(uint64_t offset, uint64_t end);

 private:
  using Status = reads::Client::Status;
  struct Piece {
    std::span<std::byte> bytes;
    uint64_t offset = 0;
    /// So many follow in the same read.
    uint64_t more = 0;
    /// What the buffer has from there on.
    size_t room = 0;
    Digest digest = 0;
  };

  long deliver(const Piece& wanted);
  long read_piece(Piece piece);
  long fetch(Piece& piece);
  Status from_node(Piece& piece);
  /// The same, and it waits for a daemon that is away.
  Status from_next_daemon(Piece& piece);
  long from_file(Piece& piece);
  /// Reads it again, by a new and direct opening of whichever file has the name.
  bool past_cache(Piece& piece);
  SealCheck::Verdict check_seal(const Piece& piece);
  /// Asks the node whether the new status of a file without a seal is harmless.
  void judge_change();

  /// Ends the job, or gives -EBADF if the program has closed the descriptor. `why` follows the
  /// file's name.
  long fail(const char* why);
  ReadLane& lane(uint64_t offset = 0);

  Opening opening_;
  Version now_;
  HandlersWait& waiter_;
  std::optional<ReadLane> lane_;
  /// Its pieces may be RepeatedReads.
  bool is_short_ = false;
};

}  // namespace pagelend::agent
