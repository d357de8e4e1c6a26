// Whatever other senders' pieces say, a sender's own datagram is joined as it was cut.
#include "wire/pieces.h"

#include "fuzz/input.h"
#include "unit/wire/packet_of.h"

namespace pagelend::fuzz {
namespace {

constexpr size_t kLongest = 6000;

}  // namespace

void run(Input& input) {
  Joiner joiner(kLongest);
  Time now{};
  for (uint32_t number = 0; !input.empty(); ++number) {
    std::vector<std::byte> datagram(1 + input.number() % kLongest);
    std::ranges::copy(input.bytes(std::min<size_t>(datagram.size(), 8)), datagram.rbegin());
    std::optional<std::vector<std::byte>> joined;
    now += 3ms;
    for (const auto& [header, part] : cut(datagram, input.number(1472) % 9000, number)) {
      PL_CHECK(!joined);
      joined = joiner.add({}, packet_of(header, part), now);
      const PieceHeader other{
          .index = static_cast<uint8_t>(input.usually(header.index)),
          .step = static_cast<uint16_t>(input.usually(header.step)),
          .datagram_bytes = static_cast<uint32_t>(input.usually(header.datagram_bytes)),
          .number = static_cast<uint32_t>(input.usually(number))};
      const auto stray =
          packet_of(other, part.first(input.usually(part.size()) % (part.size() + 1)));
      if (is_piece(stray)) joiner.add({.host = 1U + input.any<uint8_t>()}, stray, now);
      PL_CHECK(joiner.unfinished() <= Joiner::kMaxUnfinished);
    }
    PL_CHECK(joined == datagram);
    joiner.expire(now);
  }
}

}  // namespace pagelend::fuzz
