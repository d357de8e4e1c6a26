#include "agent/base/sha256.h"

#include <cpuid.h>
#include <immintrin.h>

#include <atomic>
#include <bit>
#include <cstdint>

namespace pagelend::agent {
namespace {

using State = std::array<uint32_t, 8>;
using Bytes = std::span<const std::byte>;

constexpr size_t kBlockBytes = 64;

/// The first 32 bits after the point, of that root of each of the first primes.
template <size_t kCount>
consteval std::array<uint32_t, kCount> roots_of_primes(unsigned degree) {
  std::array<uint32_t, kCount> roots{};
  for (size_t number = 2, found = 0; found < kCount; ++number) {
    size_t divisor = 2;
    while (number % divisor != 0) ++divisor;
    if (divisor != number) continue;
    __uint128_t root = 0;
    for (uint64_t bit = uint64_t{1} << 36U; bit != 0; bit /= 2) {
      const __uint128_t more = root + bit;
      if (more * more * (degree == 3 ? more : 1) <= __uint128_t{number} << 32 * degree) root = more;
    }
    roots[found++] = static_cast<uint32_t>(root);
  }
  return roots;
}

constexpr State kFirstState = roots_of_primes<8>(2);
constexpr std::array<uint32_t, 64> kRounds = roots_of_primes<64>(3);

void absorb_plainly(State& state, Bytes blocks) {
  using std::rotr;
  for (; !blocks.empty(); blocks = blocks.subspan(kBlockBytes)) {
    std::array<uint32_t, 16> words{};
    __builtin_memcpy(words.data(), blocks.data(), kBlockBytes);
    State now = state;
#pragma GCC unroll 64
    for (size_t round = 0; round < kRounds.size(); ++round) {
      const auto back = [&](size_t rounds) { return words[(round - rounds) % words.size()]; };
      const uint32_t word = words[round % words.size()] =
          round < words.size()
              ? __builtin_bswap32(back(0))
              : back(16) + (rotr(back(15), 7) ^ rotr(back(15), 18) ^ back(15) >> 3U) + back(7) +
                    (rotr(back(2), 17) ^ rotr(back(2), 19) ^ back(2) >> 10U);
      const auto [a, b, c, d, e, f, g, h] = now;
      const uint32_t first = h + (rotr(e, 6) ^ rotr(e, 11) ^ rotr(e, 25)) + (g ^ (e & (f ^ g))) +
                             kRounds[round] + word;
      const uint32_t second = (rotr(a, 2) ^ rotr(a, 13) ^ rotr(a, 22)) + ((a & b) | (c & (a | b)));
      now = {first + second, a, b, c, d + first, e, f, g};
    }
    for (size_t i = 0; i < state.size(); ++i) state[i] += now[i];
  }
}

// NOLINTBEGIN(portability-simd-intrinsics)
// The instructions want the state's words in another order, and make two rounds each.
[[gnu::target("sha,ssse3")]] void absorb_quickly(State& state, Bytes blocks) {
  using Four = std::array<uint32_t, 4>;
  const auto load = [](const void* from) {
    return _mm_loadu_si128(static_cast<const __m128i*>(from));
  };
  const __m128i big_endian = _mm_setr_epi8(3, 2, 1, 0, 7, 6, 5, 4, 11, 10, 9, 8, 15, 14, 13, 12);
  auto abef = std::bit_cast<__m128i>(Four{state[5], state[4], state[1], state[0]});
  auto cdgh = std::bit_cast<__m128i>(Four{state[7], state[6], state[3], state[2]});
  for (; !blocks.empty(); blocks = blocks.subspan(kBlockBytes)) {
    const __m128i abef_before = abef;
    const __m128i cdgh_before = cdgh;
    __m128i words[4];
#pragma GCC unroll 16
    for (size_t i = 0; i < kRounds.size() / 4; ++i) {
      __m128i& four = words[i % 4];
      if (i < 4) {
        four = _mm_shuffle_epi8(load(&blocks[i * sizeof four]), big_endian);
      } else {
        const __m128i last = words[(i - 1) % 4];
        four = _mm_add_epi32(_mm_sha256msg1_epu32(four, words[(i - 3) % 4]),
                             _mm_alignr_epi8(last, words[(i - 2) % 4], 4));
        four = _mm_sha256msg2_epu32(four, last);
      }
      const __m128i added = _mm_add_epi32(four, load(&kRounds[4 * i]));
      cdgh = _mm_sha256rnds2_epu32(cdgh, abef, added);
      abef = _mm_sha256rnds2_epu32(abef, cdgh, _mm_srli_si128(added, 8));
    }
    abef = _mm_add_epi32(abef, abef_before);
    cdgh = _mm_add_epi32(cdgh, cdgh_before);
  }
  const auto [f, e, b, a] = std::bit_cast<Four>(abef);
  const auto [h, g, d, c] = std::bit_cast<Four>(cdgh);
  state = {a, b, c, d, e, f, g, h};
}
// NOLINTEND(portability-simd-intrinsics)

// Asking is slow in a virtual machine.
bool has_instructions() {
  enum class Answer : uint8_t { none, yes, no };
  static constinit std::atomic<Answer> answer = Answer::none;
  if (answer == Answer::none) {
    unsigned features = 0;
    unsigned unused = 0;
    __get_cpuid_count(7, 0, &unused, &features, &unused, &unused);
    answer = (features & bit_SHA) != 0 ? Answer::yes : Answer::no;
  }
  return answer == Answer::yes;
}

std::array<std::byte, 32> digest(Bytes data, void (*absorb)(State&, Bytes)) {
  State state = kFirstState;
  const Bytes rest = data.last(data.size() % kBlockBytes);
  absorb(state, data.first(data.size() - rest.size()));
  std::array<std::byte, kBlockBytes> last{};
  for (size_t i = 0; i < rest.size(); ++i) last[i] = rest[i];
  last[rest.size()] = std::byte{0x80};
  const uint64_t bits = __builtin_bswap64(8 * data.size());
  if (rest.size() >= kBlockBytes - sizeof bits) {
    absorb(state, last);
    last = {};
  }
  __builtin_memcpy(&last[kBlockBytes - sizeof bits], &bits, sizeof bits);
  absorb(state, last);
  for (uint32_t& word : state) word = __builtin_bswap32(word);
  return std::bit_cast<std::array<std::byte, 32>>(state);
}

}  // namespace

std::array<std::byte, 32> own_sha256(Bytes data) {
  return digest(data, has_instructions() ? absorb_quickly : absorb_plainly);
}

std::array<std::byte, 32> plain_sha256(Bytes data) { return digest(data, absorb_plainly); }

}  // namespace pagelend::agent
