#pragma once

#include <sys/uio.h>

#include "agent/files/open_indexes.h"

namespace pagelend::agent {

/// A handle that no daemon has, so the next read asks again.
inline constexpr reads::Handle kNoHandleYet = 1;

/// Returns once any further change to the file would give it another version.
void outlast_tick(const Version& version);

/// One read of an index. It gives bytes of a version that also has all that its opening has given
/// before, and under a seal only sealed ones. If it cannot, it ends the job, since a program may
/// take an error for the end of the file.
class OneRead {
 public:
  /// `now` is the version that the file seems to have.
  OneRead(const Opening& opening, const Version& now, HandlersWait& waiter)
      : opening_(opening), now_(now), waiter_(waiter) {}

  /// As preadv, of `bytes` at most. Any negative errno is the file's own.
  long read(std::span<const iovec> parts, size_t bytes, uint64_t offset);
  /// Writes the range to `to`, unless that is negative. False if it cannot.
  bool copy(uint64_t offset, uint64_t end, int to);
  /// For a range that the kernel is about to take from the file itself.
  void add_to_history(uint64_t offset, uint64_t end);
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

  /// In place of a count: nothing but the file's version could vouch for the bytes, and it has
  /// moved.
  static constexpr long kMoved = INT64_MIN;

  long deliver(const Piece& wanted);
  long read_piece(Piece piece);
  long fetch(Piece& piece);
  Status from_node(Piece& piece);
  long from_file(Piece& piece);
  SealCheck::Verdict check_seal(const Piece& piece);
  /// False if the opening has got another version meanwhile.
  bool remember(const Piece& piece);

  void add_blocks(const Piece& piece, ReadHistory& history);
  /// Goes on with the file's new version. False if the program has closed the descriptor.
  bool follow_change();
  /// False if that version may lack what the program has got. In doubt it keeps the old one.
  bool adopt(const Version& version, const ReadHistory& history);
  /// Repeats a question to the node while the answer may yet become better.
  template <class Ask>
  Status ask_past_touch(bool awaits_daemon, Ask ask);
  /// False if its writer is still there.
  bool open_new_version(bool may_be_written);
  Digest digest_of_range(uint64_t start, uint64_t end);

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
