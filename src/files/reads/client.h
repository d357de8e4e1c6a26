#pragma once

#include <cstddef>
#include <span>

#include "files/reads/protocol.h"

namespace pagelend::reads {

/// A node that says nothing for this long is taken to be away.
inline constexpr int kSilenceSeconds = 5;
/// A reader that has waited in vain for a stream reads the file itself for so many times as long.
inline constexpr int kAwayFactor = 5;
/// A new daemon takes three: one finds the stream ended, and the next finds the handle unknown.
inline constexpr int kAttempts = 4;

/// Zero unless it is one.
uint64_t inode_of_socket(int fd);

/// The reader's end of a stream. The agent has it too, so it calls no library and sets no errno.
class Client {
 public:
  enum class Status : uint8_t {
    ok,
    refused,
    damaged,
    /// The caller's buffer cannot be written.
    bad_buffer,
    /// The stream is of no more use.
    lost,
  };
  /// It is told each time that nothing has come for a tenth of a second.
  struct Waiter {
    virtual void waits() {}

   protected:
    ~Waiter() = default;
  };

  Client() = default;
  /// The caller keeps the socket. With its `inode`, no call is begun once its number is another's.
  explicit Client(int socket, bool knows_all_verbs = true, uint64_t inode = 0);
  bool knows_all_verbs() const { return knows_all_verbs_; }
  /// It begins no further call on the socket, and its stream is lost. Any thread may call it.
  void revoke() { __atomic_store_n(&socket_, -1, __ATOMIC_SEQ_CST); }

  /// `seal` may be negative. `opened` follows.
  void show(int file, int seal, bool is_named, const Sha256& fingerprint = {});
  void show_for(uint32_t user, int file, int seal);
  /// An index of any other size than `file_bytes` counts as refused.
  Status opened(Handle& handle, uint64_t file_bytes, Waiter* waiter = nullptr);
  /// Of the index that was opened last.
  const Sha256& fingerprint() const { return fingerprint_; }
  /// Whether the last file that was shown has been refused for that.
  bool met_writer() const { return refusal_ == Answer::kHasWriter; }
  bool met_limit() const { return refusal_ == Answer::kNoRoom; }
  /// As Request::Verb::judge.
  Status judge(Handle handle, Waiter* waiter = nullptr);
  /// Fills `buffer`, as Request::Verb::digests. It is `damaged` if there are none.
  Status digests(Handle handle, uint64_t group, std::span<std::byte> buffer, Waiter* waiter);
  void close(Handle handle) { send({Request::Verb::close, handle}); }

  /// Fills `buffer`, which ends within the file. If it has
  /// to ask, it asks for `more` bytes too, which wait in the stream for the next read.
  Status read(Handle handle, uint64_t offset, std::span<std::byte> buffer, uint64_t more = 0,
              Waiter* waiter = nullptr);
  /// Whether its last read has ended there.
  bool is_at(Handle handle, uint64_t offset) const { return handle == handle_ && offset == next_; }
  /// What it has read in order, up to there.
  uint64_t in_order() const { return next_ - first_; }

 private:
  int socket() const;
  void send(Request request, int fd = -1) const;
  Status receive(std::span<std::byte>& buffer, Waiter* waiter) const;
  Status receive(Answer& answer, Waiter* waiter) const;
  /// Takes bytes that have been asked for.
  Status take(std::span<std::byte>& buffer, Waiter* waiter);
  Status skip_unread(Waiter* waiter);

  int socket_ = 0;
  uint64_t inode_ = 0;
  bool knows_all_verbs_ = false;
  uint32_t refusal_ = 0;
  Sha256 fingerprint_{};
  Handle handle_ = 0;
  uint64_t first_ = 0;
  uint64_t next_ = 0;
  /// Where the last answer's bytes end, and the last request's.
  uint64_t answered_ = 0;
  uint64_t asked_ = 0;
};

}  // namespace pagelend::reads
