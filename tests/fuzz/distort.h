#pragma once

#include "core/base/codec.h"
#include "fuzz/input.h"
#include "sim/world/network.h"

namespace pagelend::fuzz {

template <class T>
void distort_list(T& value, Input& input, std::span<const Peer> peers);

/// Changes some fields of a message, at any depth. The rest keeps the ids, tickets and digests that
/// get it past a receiver's first checks.
template <class T>
void distort(T& value, Input& input, std::span<const Peer> peers) {
  if constexpr (std::is_same_v<T, Peer>) {
    if (input.one_in(4)) value = peers[input.below(peers.size())];
  } else if constexpr (std::is_same_v<T, Address>) {
    if (input.one_in(8)) value = sim::address_of(input.below(input.one_in(2) ? 6 : 100'000));
    return;
  }
  if constexpr (codec::Scalar<T>) {
    if (input.one_in(8)) value = static_cast<T>(input.number(static_cast<uint64_t>(value)));
  } else if constexpr (codec::Record<T>) {
    std::apply([&](auto&... field) { (distort(field, input, peers), ...); }, T::fields(value));
  } else {
    distort_list(value, input, peers);
  }
}

template <class T>
void distort_list(T& value, Input& input, std::span<const Peer> peers) {
  if constexpr (codec::Resizable<T>) {
    if (input.one_in(4)) {
      const auto model = value.empty() ? typename T::value_type() : value.back();
      value.resize(input.number(value.size()) % 8192, model);
    }
  }
  while (!value.empty() && input.one_in(2)) {
    distort(value[input.below(value.size())], input, peers);
  }
  // A long list of different elements would otherwise take a long input.
  if (value.size() > 1 && input.one_in(8)) {
    std::vector<std::byte> noise(value.size() * 64);
    std::ranges::generate(noise, [next = input.any<uint8_t>() * 1000003ULL]() mutable {
      return static_cast<std::byte>(mix(++next));
    });
    Input more(noise);
    for (auto& element : value) distort(element, more, peers);
  }
}

/// Replaces addresses that the simulated network cannot have.
template <class T>
void confine(T& value) {
  if constexpr (std::is_same_v<T, Address>) {
    if (value.host == 0) value = sim::address_of(5);
  } else if constexpr (codec::Record<T>) {
    std::apply([](auto&... field) { (confine(field), ...); }, T::fields(value));
  } else if constexpr (!codec::Scalar<T>) {
    for (auto& element : value) confine(element);
  }
}

}  // namespace pagelend::fuzz
