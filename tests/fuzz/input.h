#pragma once

#include <algorithm>
#include <string_view>

#include "core/base/check.h"
#include "core/base/types.h"

namespace pagelend::fuzz {

/// A fuzzer's bytes, taken as a sequence of choices. Once they are used up, every choice is 0.
class Input {
 public:
  explicit Input(Bytes bytes) : rest_(bytes) {}

  bool empty() const { return rest_.empty(); }

  Bytes bytes(size_t most) {
    const Bytes taken = rest_.first(std::min(most, rest_.size()));
    rest_ = rest_.subspan(taken.size());
    return taken;
  }
  std::string_view text(size_t most) {
    const Bytes taken = bytes(most);
    return {reinterpret_cast<const char*>(taken.data()), taken.size()};
  }
  template <class T>
  T any() {
    std::array<std::byte, sizeof(T)> raw{};
    std::ranges::copy(bytes(sizeof(T)), raw.begin());
    return std::bit_cast<T>(raw);
  }

  size_t below(size_t limit) { return (limit <= 256 ? any<uint8_t>() : any<uint32_t>()) % limit; }
  bool one_in(size_t times) { return below(times) == times - 1; }
  template <class T>
  T one_of(std::initializer_list<T> values) {
    return values.begin()[below(values.size())];
  }

  /// Mostly close to `usual` or to a power of two, where mistakes are.
  uint64_t number(uint64_t usual = 0) {
    switch (below(6)) {
      case 0:
        return below(4);
      case 1:
        return below(256);
      case 2:
        return usual + below(9) - 4;
      case 3: {
        const uint64_t power = uint64_t{1} << below(64);
        return power + below(3) - 1;
      }
      case 4:
        return UINT64_MAX - below(4);
      default:
        return any<uint64_t>();
    }
  }
  uint64_t usually(uint64_t usual) { return one_in(16) ? number(usual) : usual; }

 private:
  Bytes rest_;
};

/// Each target defines this. It ends the process if the product misbehaves.
void run(Input& input);

}  // namespace pagelend::fuzz

// NOLINTNEXTLINE(*-definitions-in-headers,*-identifier-naming): one file a program includes this.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  pagelend::fuzz::Input input(std::as_bytes(std::span(data, size)));
  pagelend::fuzz::run(input);
  return 0;
}
