#include "volume/nbd/request.h"

namespace pagelend::nbd {
namespace {

constexpr size_t kMaxExtents = 256;
/// Bounds the time that one BLOCK_STATUS takes. The client asks again for the rest.
constexpr uint64_t kMaxStatusBytes = uint64_t{256} << 20U;

// A part of a page is zeroed by reading and writing that page, unless it is a hole. That makes the
// request no quicker than a write only if it has no whole page to make up for it.
bool zeroes_by_writing(const Request& request, const volume::Log& log) {
  if ((request.flags & kNoHole) != 0) return true;
  const uint64_t first = (request.offset + kPageBytes - 1) / kPageBytes * kPageBytes;
  const uint64_t last = std::min(first + kPageBytes, log.size_bytes());
  if (request.length == 0 || (first < last && last <= request.end())) return false;
  return !log.is_hole(static_cast<PageIndex>(request.offset / kPageBytes)) ||
         !log.is_hole(static_cast<PageIndex>((request.end() - 1) / kPageBytes));
}

Error check(const Request& request, const Terms& terms) {
  const uint64_t size = terms.volume->log().size_bytes();
  const bool inside = request.offset <= size && request.length <= size - request.offset;
  const auto allows = [&](unsigned flags) { return (request.flags & ~(flags | kFua)) == 0; };
  const auto valid_if = [](bool valid) { return valid ? Error::none : Error::invalid; };
  switch (request.command) {
    case Command::read:
      return valid_if(allows(0) && inside && request.length <= kMaxPayloadBytes);
    case Command::write:
      return inside ? valid_if(allows(0) && request.length <= kMaxPayloadBytes) : Error::no_space;
    case Command::write_zeroes:
      if (!inside) return Error::no_space;
      if ((request.flags & kFastZero) != 0 && zeroes_by_writing(request, terms.volume->log())) {
        return Error::not_supported;
      }
      return valid_if(allows(kNoHole | kFastZero));
    case Command::trim:
      return valid_if(allows(0) && inside);
    case Command::flush:
      return valid_if(allows(0) && request.offset == 0 && request.length == 0);
    case Command::block_status:
      return valid_if(allows(kOnlyOneExtent) && inside && request.length > 0 && terms.block_status);
    case Command::disconnect:
      return Error::none;
  }
  return Error::invalid;
}

Message chunk_header(const Request& request, ChunkType type, size_t length, bool last) {
  return message(kChunkMagic, static_cast<uint16_t>(last ? kLastChunk : 0), type, request.cookie,
                 static_cast<uint32_t>(length));
}

}  // namespace

void Request::fail(std::error_code cause) {
  if (!cause || error != Error::none) return;
  if (cause == std::errc::no_space_on_device || cause == std::errc::file_too_large ||
      cause.value() == EDQUOT) {
    error = Error::no_space;
  } else {
    error = cause == std::errc::operation_not_permitted ? Error::not_permitted : Error::io;
  }
}

std::optional<Request> parse_request(Bytes header, const Terms& terms) {
  uint32_t magic = 0;
  Request request;
  if (!take(header, magic, request.flags, request.command, request.cookie, request.offset,
            request.length) ||
      magic != kRequestMagic) {
    return std::nullopt;
  }
  request.error = check(request, terms);
  return request;
}

void send_data(Stream& stream, const Terms& terms, Request& request, Chunk chunk, bool last) {
  if (terms.structured_replies) {
    Message header = chunk_header(request, ChunkType::data,
                                  sizeof chunk.offset + chunk.end - chunk.offset, last);
    append(header, chunk.offset);
    stream.send(std::move(header));
  } else if (!request.replying) {
    stream.send(message(kSimpleReplyMagic, Error::none, request.cookie));
  }
  request.replying = true;
  for (uint64_t start = chunk.offset / kPageBytes * kPageBytes; Frame & page : chunk.pages) {
    stream.send(std::move(page), std::max(chunk.offset, start) - start,
                std::min(chunk.end - start, kPageBytes));
    start += kPageBytes;
  }
}

void send_result(Stream& stream, const Terms& terms, const Request& request) {
  const bool has_payload =
      request.command == Command::read || request.command == Command::block_status;
  if (!terms.structured_replies || !has_payload) {
    stream.send(message(kSimpleReplyMagic, request.error, request.cookie));
  } else if (request.error == Error::none) {
    stream.send(chunk_header(request, ChunkType::none, 0, true));
  } else {
    const Message error = message(request.error, uint16_t{0});
    stream.send(message(chunk_header(request, ChunkType::error, error.size(), true), error));
  }
}

void send_block_status(Stream& stream, const volume::Log& log, const Request& request) {
  const uint64_t end = std::min(request.end(), request.offset + kMaxStatusBytes);
  const auto end_page = static_cast<PageIndex>((end + kPageBytes - 1) / kPageBytes);
  Message extents = message(kAllocationContextId);
  size_t left = (request.flags & kOnlyOneExtent) != 0 ? 1 : kMaxExtents;
  for (uint64_t at = request.offset; at < end && left > 0; --left) {
    const auto page = static_cast<PageIndex>(at / kPageBytes);
    const uint64_t next = std::min(end, log.end_of_extent(page, end_page) * kPageBytes);
    append(extents, static_cast<uint32_t>(next - at), log.is_hole(page) ? kHoleOfZeros : 0);
    at = next;
  }
  stream.send(
      message(chunk_header(request, ChunkType::block_status, extents.size(), true), extents));
}

}  // namespace pagelend::nbd
