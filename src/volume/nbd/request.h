#pragma once

#include <deque>
#include <system_error>

#include "volume/nbd/handshake.h"

namespace pagelend::nbd {

/// Some pages of a read, which are sent together.
struct Chunk {
  uint64_t offset = 0;
  uint64_t end = 0;
  std::vector<Frame> pages;
  size_t missing = 0;
};

/// One command, from its header to its reply. It is carried out in parts, in order of offset.
struct Request {
  static constexpr size_t kHeaderBytes = 28;

  uint16_t flags = 0;
  Command command{};
  uint64_t cookie = 0;
  uint64_t offset = 0;
  uint32_t length = 0;

  /// Bytes whose parts have begun.
  uint32_t begun = 0;
  /// Parts that are not finished, plus one until the last has begun.
  size_t unfinished = 1;
  Error error = Error::none;
  std::deque<Chunk> chunks;
  /// Some of a read's data has been sent.
  bool replying = false;
  /// An erasure that gives back far more space than its first and last page can take.
  bool frees_space = false;

  uint64_t next() const { return offset + begun; }
  uint64_t end() const { return offset + length; }
  void fail(std::error_code cause);
};

/// Nothing if the magic number is wrong, after which the stream makes no sense. A request that
/// must be refused comes back with its error set.
std::optional<Request> parse_request(Bytes header, const Terms& terms);

/// Sends the chunk of a read. `last` ends the reply.
void send_data(Stream& stream, const Terms& terms, Request& request, Chunk chunk, bool last);
/// Ends the reply with the request's error, or with success and no data.
void send_result(Stream& stream, const Terms& terms, const Request& request);
void send_block_status(Stream& stream, const volume::Log& log, const Request& request);

}  // namespace pagelend::nbd
