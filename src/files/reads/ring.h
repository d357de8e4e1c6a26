#pragma once

#include <optional>

#include "abi/read_protocol.h"
#include "core/base/lifetime.h"
#include "core/memory/memory.h"

namespace pagelend::reads {

/// The node's side of one Lane and its ring, whose pages are charged to the node while they are in
/// use. The reader can write anything there at any time, so what matters is kept here too.
class Ring {
 public:
  /// `all_pages` counts those of all rings.
  Ring(Memory& memory, Lanes& lanes, size_t index, size_t& all_pages)
      : memory_(memory),
        lane_(lanes.lanes.at(index)),
        bytes_(lanes.rings.at(index)),
        all_pages_(all_pages) {}
  Ring(const Ring&) = delete;
  Ring& operator=(const Ring&) = delete;
  ~Ring() { free(); }

  /// A new request, if there is one that does or does not need a file. The calls below are about
  /// it.
  std::optional<Request> take_request(bool has_file);
  void put_request_back() { number_ = 0; }
  uint32_t number() const { return number_; }

  void answer(const Answer& answer);
  /// Calls `ready` once it has at least that many pages.
  void begin(size_t pages, const std::function<void()>& ready);
  size_t room() const;
  bool is_half_free() const { return room() >= size() / 2; }
  /// There must be room. The reader sees them after `tell`.
  void give(Bytes bytes);
  void tell();
  /// Has the reader ring when half of the ring is free. False if it is already.
  bool await_room();
  /// It also shows that the node is alive.
  void wake_reader();
  /// Withdraws the request's bytes, unless some have come or gone since the last call.
  bool free_if_idle();

 private:
  size_t size() const { return pages_ * kPageBytes; }
  void free();

  Memory& memory_;
  Lane& lane_;
  MutableBytes bytes_;
  size_t& all_pages_;
  size_t pages_ = 0;
  uint32_t number_ = 0;
  uint64_t given_ = 0;
  uint64_t told_ = 0;
  /// At the last `free_if_idle`, unless bytes have been given since.
  std::optional<size_t> idle_room_;
  Lifetime lifetime_;
};

}  // namespace pagelend::reads
