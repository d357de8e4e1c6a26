#pragma once

// The numbers of the NBD protocol that this server uses, and its big-endian encoding.

#include <string_view>
#include <type_traits>
#include <vector>

#include "core/base/types.h"

namespace pagelend::nbd {

inline constexpr uint64_t kGreetingMagic = 0x4e42444d41474943;
inline constexpr uint64_t kOptionMagic = 0x49484156454f5054;
inline constexpr uint64_t kOptionReplyMagic = 0x3e889045565a9;
inline constexpr uint32_t kRequestMagic = 0x25609513;
inline constexpr uint32_t kSimpleReplyMagic = 0x67446698;
inline constexpr uint32_t kChunkMagic = 0x668e33ef;

inline constexpr uint16_t kFixedNewstyle = 1;
inline constexpr uint16_t kNoZeroes = 2;

inline constexpr uint16_t kHasFlags = 1U << 0U;
inline constexpr uint16_t kReadOnly = 1U << 1U;
inline constexpr uint16_t kSendFlush = 1U << 2U;
inline constexpr uint16_t kSendFua = 1U << 3U;
inline constexpr uint16_t kSendTrim = 1U << 5U;
inline constexpr uint16_t kSendWriteZeroes = 1U << 6U;
inline constexpr uint16_t kCanMultiConn = 1U << 8U;
inline constexpr uint16_t kSendFastZero = 1U << 11U;

inline constexpr uint16_t kFua = 1U << 0U;
inline constexpr uint16_t kNoHole = 1U << 1U;
inline constexpr uint16_t kOnlyOneExtent = 1U << 3U;
inline constexpr uint16_t kFastZero = 1U << 4U;

inline constexpr uint16_t kLastChunk = 1;

inline constexpr uint32_t kMaxPayloadBytes = 32U << 20U;
inline constexpr std::string_view kAllocationContext = "base:allocation";
inline constexpr uint32_t kAllocationContextId = 1;
inline constexpr uint32_t kHoleOfZeros = 3;

// NOLINTBEGIN(performance-enum-size): the protocol fixes their sizes.
enum class Option : uint32_t {
  export_name = 1,
  abort = 2,
  list = 3,
  info = 6,
  go = 7,
  structured_reply = 8,
  list_meta_context = 9,
  set_meta_context = 10,
};

enum class OptionReply : uint32_t {
  ack = 1,
  server = 2,
  info = 3,
  meta_context = 4,
  unsupported = 0x80000001,
  invalid = 0x80000003,
  unknown_export = 0x80000006,
  too_big = 0x80000009,
};

enum class Info : uint16_t { export_size = 0, block_size = 3 };

enum class Command : uint16_t {
  read = 0,
  write = 1,
  disconnect = 2,
  flush = 3,
  trim = 4,
  write_zeroes = 6,
  block_status = 7,
};

enum class ChunkType : uint16_t { none = 0, data = 1, block_status = 5, error = 0x8001 };

enum class Error : uint32_t {
  none = 0,
  not_permitted = 1,
  io = 5,
  invalid = 22,
  no_space = 28,
  not_supported = 95,
};
// NOLINTEND(performance-enum-size)

using Message = std::vector<std::byte>;

/// Appends integers and enums in network byte order, and strings and messages as they are.
template <class T, class... Rest>
void append(Message& out, const T& value, const Rest&... rest) {
  if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) {
    for (size_t i = sizeof value; i-- > 0;) {
      out.push_back(static_cast<std::byte>(static_cast<uint64_t>(value) >> (8 * i)));
    }
  } else {
    for (const auto element : value) out.push_back(static_cast<std::byte>(element));
  }
  if constexpr (sizeof...(rest) > 0) append(out, rest...);
}

template <class... T>
Message message(const T&... values) {
  Message out;
  out.reserve(32);
  append(out, values...);
  return out;
}

/// Takes integers, enums and strings behind a 32-bit length off the front of `in`. False if it is
/// too short.
template <class T, class... Rest>
[[nodiscard]] bool take(Bytes& in, T& value, Rest&... rest) {
  if constexpr (std::is_same_v<T, std::string_view>) {
    uint32_t length = 0;
    if (!take(in, length) || length > in.size()) return false;
    value = {reinterpret_cast<const char*>(in.data()), length};
    in = in.subspan(length);
  } else {
    if (in.size() < sizeof value) return false;
    uint64_t number = 0;
    for (const std::byte byte : in.first(sizeof value)) {
      number = number << 8U | static_cast<uint64_t>(byte);
    }
    value = static_cast<T>(number);
    in = in.subspan(sizeof value);
  }
  if constexpr (sizeof...(rest) > 0) return take(in, rest...);
  return true;
}

}  // namespace pagelend::nbd
