#pragma once

#include <algorithm>

#include "wire/pieces.h"

namespace pagelend {

inline std::vector<std::byte> packet_of(const PieceHeader& header, Bytes part) {
  std::vector<std::byte> packet(sizeof header + part.size());
  std::ranges::copy(part,
                    std::ranges::copy(std::as_bytes(std::span(&header, 1)), packet.begin()).out);
  return packet;
}

}  // namespace pagelend
