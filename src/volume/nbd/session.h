#pragma once

#include <list>

#include "volume/nbd/request.h"

namespace pagelend::nbd {

/// Pages that all connections together hold for reads and partial writes.
struct Window {
  size_t limit = 0;
  size_t held = 0;
};

/// The transmission phase of one connection. Requests begin in the order in which they come, a few
/// pages at a time, so one of any size needs little memory. They finish in any order.
class Session {
 public:
  static constexpr size_t kMaxRequests = 256;
  static constexpr size_t kChunkPages = 16;
  static constexpr size_t kMaxHeldPages = 128;

  /// Calls `wake` when `step` may get further for another reason than the socket. A request that
  /// has come begins only once `is_turn` is true.
  Session(Stream& stream, Terms terms, Window& window, std::function<void()> wake,
          std::function<bool()> is_turn);
  Session(const Session&) = delete;
  Session& operator=(const Session&) = delete;
  ~Session() { window_.held -= counted_; }

  /// Begins one request, or one more part of it. False if it has to wait.
  bool step();
  /// Whether the last step went through a long range of pages.
  bool took_long() const { return took_long_; }
  /// The connection must be closed, once its output is sent.
  bool ended() const { return state_ == State::ended; }
  /// The client has gone, so nothing more is read for it.
  void skip_reads() { skips_reads_ = true; }
  /// It takes no further request of a client that is still there, and ends once all are answered.
  void stop() { stops_ = true; }
  /// It may yet change the volume.
  bool may_write() const;
  const volume::Volume& volume() const { return *terms_.volume; }

 private:
  enum class State : uint8_t { serving, draining, saving, ended };
  using Place = std::list<Request>::iterator;
  /// The run of consecutive requests that ended last, and how far it has been read ahead.
  struct Streak {
    uint64_t start = 0;
    uint64_t end = 0;
    uint64_t ahead_until = 0;
  };

  bool take_request();
  bool may_read();
  bool drain();
  bool has_window();
  bool read_part(Place request);
  void read_ahead(const Request& request, Streak& streak);
  void send_chunks(Place request);
  bool write_part(Place request);
  bool erase_part(Place request);
  void write_page(Place request, uint32_t bytes, Bytes data);
  void advance(Place request, uint32_t bytes);
  void finish_part(Place request);
  void reply(Place request);

  Stream& stream_;
  Terms terms_;
  Window& window_;
  std::function<void()> wake_;
  std::function<bool()> is_turn_;
  State state_ = State::serving;
  std::list<Request> requests_;
  /// The request whose parts are being begun.
  std::optional<Place> current_;
  /// The volume has yet to admit the current part.
  bool waiting_ = false;
  /// A simple reply is being sent piece by piece, so no other may come between.
  bool exclusive_ = false;
  std::vector<Place> held_replies_;
  /// The next request reads a strict volume: its witnesses have been asked.
  bool awaits_witnesses_ = false;
  /// Their answer holds for all requests that had been received when they were asked.
  uint64_t confirmed_receipts_ = 0;
  bool took_long_ = false;
  bool skips_reads_ = false;
  bool stops_ = false;
  size_t held_ = 0;
  /// Its part of the window, which includes the stream's pages.
  size_t counted_ = 0;
  Streak reads_;
  Streak short_writes_;
  Lifetime lifetime_;
};

}  // namespace pagelend::nbd
