#pragma once

#include <cstddef>
#include <span>

#include "abi/protocol.h"
#include "abi/read_protocol.h"

namespace pagelend::reads {

/// A node that says nothing for this long is taken to be away.
inline constexpr int kSilenceSeconds = 5;
/// A reader that has waited in vain for lanes reads the file itself for so many times as long.
inline constexpr int kAwayFactor = 5;
/// A new daemon takes three: one finds the lanes lost, and the next finds the handle unknown.
inline constexpr int kAttempts = 4;

/// What must go before a job::Kind::show_file, on its connection, if the file has a seal.
inline job::Message for_seal(job::Message message) {
  message.kind = job::Kind::show_seal;
  return message;
}

/// A process's mappings of what its node has given it. Any thread may use them.
struct Connection {
  /// False once the node has dropped the lanes, or its daemon has died.
  bool is_served() const;
  void ring(uint64_t pending) const;
  /// It never waits. While the node is far behind, the index stays open until the process ends.
  void close(Handle handle) const;

  Lanes* lanes = nullptr;
  JobPage* page = nullptr;
};

/// The reader's end of a lane. The agent has it too, so it calls no library and sets no errno.
class Client {
 public:
  enum class Status : uint8_t {
    ok,
    refused,
    damaged,
    /// The node has gone, or is silent.
    lost,
  };
  /// It is told each time that nothing has come for a tenth of a second.
  struct Waiter {
    virtual void waits() {}

   protected:
    ~Waiter() = default;
  };

  Client() = default;
  Client(Connection connection, size_t lane)
      : connection_(connection), id_(connection.lanes->id), index_(lane) {}
  /// Other lanes may have been mapped in the place of its own.
  bool is_served() const {
    return id_ != 0 && connection_.is_served() && connection_.lanes->id == id_;
  }

  /// Begins one of the requests that open a file. Gives the message that must bring the file to
  /// the job socket. `opened` follows.
  job::Message show(Request request);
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
  void close(Handle handle) const { connection_.close(handle); }

  /// Fills `buffer`, which is writable and ends within the file. If it has to ask, it asks for
  /// `more` bytes too, which wait in the ring for the next read.
  Status read(Handle handle, uint64_t offset, std::span<std::byte> buffer, uint64_t more = 0,
              Waiter* waiter = nullptr);
  /// Whether its last read has ended there.
  bool is_at(Handle handle, uint64_t offset) const { return handle == handle_ && offset == next_; }
  /// What it has read in order, up to there.
  uint64_t in_order() const { return next_ - first_; }

 private:
  Lane& lane() const { return connection_.lanes->lanes[index_]; }
  void ring() const { connection_.ring(uint64_t{1} << index_); }
  void write(const Request& request);
  void ask(const Request& request);
  /// False if the node is lost first.
  template <class Condition>
  bool await(Waiter* waiter, Condition holds) const;
  Status await_answer(Answer& answer, Waiter* waiter) const;
  /// Moves the request's next bytes to `buffer`, and leaves what is still to be filled. It takes
  /// none if the node has withdrawn them.
  Status take(std::span<std::byte>& buffer, Waiter* waiter);

  Connection connection_;
  uint64_t id_ = 0;
  size_t index_ = 0;
  /// Of the last request.
  uint32_t number_ = 0;
  uint64_t taken_ = 0;
  /// What the last request has still to give, if it is a `read`.
  uint64_t unread_ = 0;
  uint32_t refusal_ = 0;
  Sha256 fingerprint_{};
  Handle handle_ = 0;
  uint64_t first_ = 0;
  uint64_t next_ = 0;
};

}  // namespace pagelend::reads
