#pragma once

// The byte encoding of messages and stored records: little-endian integers, sequences behind a
// 16-bit count, and structs that list their members in `static auto fields(auto& self)`.

#include <bit>
#include <limits>
#include <string>
#include <type_traits>
#include <vector>

#include "core/base/check.h"
#include "core/base/types.h"

namespace pagelend {

static_assert(std::endian::native == std::endian::little);

namespace codec {

template <class T>
concept Scalar = std::is_integral_v<T> || std::is_enum_v<T>;
template <class T>
concept Record = requires(T& value) { T::fields(value); };
template <class T>
concept Resizable = requires(T& value) { value.resize(0); };

}  // namespace codec

/// Appends `value` to `out`.
template <class T>
void encode(const T& value, std::vector<std::byte>& out) {
  if constexpr (codec::Scalar<T>) {
    const size_t at = out.size();
    out.resize(at + sizeof value);
    std::memcpy(&out[at], &value, sizeof value);
  } else if constexpr (codec::Record<T>) {
    std::apply([&](const auto&... field) { (encode(field, out), ...); }, T::fields(value));
  } else {
    if constexpr (codec::Resizable<T>) {
      PL_CHECK(value.size() <= std::numeric_limits<uint16_t>::max());
      encode(static_cast<uint16_t>(value.size()), out);
    }
    for (const auto& element : value) encode(element, out);
  }
}

/// Reads `value` off the front of `in`. False if `in` is too short. An enum may come out with any
/// value of its underlying type.
template <class T>
[[nodiscard]] bool decode(Bytes& in, T& value) {
  if constexpr (std::is_same_v<T, bool>) {
    uint8_t byte = 0;
    if (!decode(in, byte)) return false;
    value = byte != 0;
    return true;
  } else if constexpr (codec::Scalar<T>) {
    if (in.size() < sizeof value) return false;
    std::memcpy(&value, in.data(), sizeof value);
    in = in.subspan(sizeof value);
    return true;
  } else if constexpr (codec::Record<T>) {
    return std::apply([&](auto&... field) { return (decode(in, field) && ...); }, T::fields(value));
  } else {
    if constexpr (codec::Resizable<T>) {
      uint16_t count = 0;
      if (!decode(in, count) || count > in.size()) return false;
      value.resize(count);
    }
    for (auto& element : value) {
      if (!decode(in, element)) return false;
    }
    return true;
  }
}

}  // namespace pagelend
