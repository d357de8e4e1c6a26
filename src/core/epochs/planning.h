#pragma once

#include "core/epochs/messages.h"

namespace pagelend {

/// The coordinator's step from the cluster's merged report to the plan's totals, its next cutoff
/// and a sample that has every lender.
Plan make_plan(const Report& cluster, Age cutoff, Duration epoch, Random& random);

/// How many lenders a branch of this many nodes is told of.
size_t sample_size(size_t nodes);

/// Draws `size` picks in proportion to their mass, which keeps each lender's expected mass and the
/// total. `phase` is in [0, 1); samples at evenly spaced phases cover the lenders evenly.
std::vector<Pick> resample(std::span<const Pick> picks, size_t size, double phase);

/// At most kMaxHeaderBytes can be sent.
template <class Message>
size_t encoded_size(const Message& message) {
  std::vector<std::byte> bytes;
  encode(message, bytes);
  return sizeof Message::kType + bytes.size();
}

}  // namespace pagelend
