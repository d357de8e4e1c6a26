#include "core/owner/read_ahead.h"

#include <algorithm>
#include <cstdlib>
#include <utility>

#include "core/base/tuning.h"

namespace pagelend {
namespace {

constexpr int64_t kMaxStride = 16;
constexpr int64_t kFirstWindow = 4;
constexpr int64_t kLongTopUp = 256;
/// Steps of one stride before anything is fetched. With fewer, chance alone starts streams.
constexpr uint8_t kStepsToTrust = 2;
/// Pages that were resident do not fault, so a trusted stream may skip this many.
constexpr int64_t kMaxSkipped = 8;
/// A loop finds long stretches still resident. Only a long stream that has the faults to itself may
/// skip those.
constexpr int64_t kMaxSkippedWindows = 8;
/// A stream that other faults outnumber by this much is slow.
constexpr uint64_t kSlowStrays = 16;
constexpr int64_t kSlowWindow = 16;
/// A stream that has lost its way is found again within this many faults.
constexpr uint64_t kStraysInStream = 8;

// A longer window would save a slow stream few waits, and take memory from those other faults.
int64_t next_window(int64_t window, uint64_t strays) {
  if (strays < kSlowStrays || window < kSlowWindow) return std::max(2 * window, kFirstWindow);
  return strays < 4 * kSlowStrays ? window : std::max(window / 2, kSlowWindow);
}

}  // namespace

ReadAhead::ReadAhead(size_t memory_pages)
    : max_window_(static_cast<int64_t>(Tuning{memory_pages}.stream_window)),
      max_lone_window_(static_cast<int64_t>(Tuning{memory_pages}.lone_stream_window)) {}

ReadAhead::Pages ReadAhead::on_fault(int64_t page, int64_t walked) {
  ++faults_;
  Stream* near = nullptr;
  Stream* stalest = streams_.data();
  // A stream that has proved itself outlasts many random faults.
  const auto worth = [](const Stream& stream) {
    return stream.used + 8 * static_cast<uint64_t>(stream.window);
  };
  for (Stream& stream : streams_) {
    const int64_t distance = page - stream.last;
    if (worth(stream) < worth(*stalest)) stalest = &stream;
    if (stream.used == 0) continue;
    if (distance == 0) return {};
    if (has_strided(stream, distance)) return advance(stream, page);
    if (has_walked(stream, distance, walked)) {
      const int64_t step = distance > 0 ? 1 : -1;
      if (std::exchange(stream.stride, step) != step) stream.steps = 0;
      return advance(stream, page);
    }
    if (stream.window == 0 && std::abs(distance) <= kMaxStride) near = &stream;
  }
  ++strays_;
  if (near != nullptr) {
    *near = {
        .last = page, .stride = page - near->last, .used = faults_, .strays = strays_, .steps = 1};
  } else {
    *stalest = {.last = page, .used = faults_};
  }
  return {};
}

void ReadAhead::missed(int64_t page) {
  for (Stream& stream : streams_) {
    if (stream.fetched == 0 || (page - stream.last) % stream.stride != 0) continue;
    const int64_t strides = (page - stream.last) / stream.stride;
    if (strides > 0 && strides <= stream.fetched) stream.fetched = strides;
  }
}

bool ReadAhead::is_alone(const Stream& stream) const {
  return stream.window >= max_window_ && stream.used + 1 == faults_;
}

bool ReadAhead::has_strided(const Stream& stream, int64_t distance) const {
  if (stream.stride == 0 || distance % stream.stride != 0) return false;
  const int64_t strides = distance / stream.stride;
  const int64_t skipped = is_alone(stream) ? kMaxSkippedWindows * max_window_ : kMaxSkipped;
  return strides > 0 && strides <= (stream.window == 0 ? 1 : stream.fetched + 1 + skipped);
}

bool ReadAhead::has_walked(const Stream& stream, int64_t distance, int64_t walked) {
  const int64_t step = walked > 0 ? 1 : -1;
  return walked != 0 && (stream.window == 0 || stream.stride == step) && distance * step > 0 &&
         distance * step <= stream.fetched + 1 + std::abs(walked);
}

// The window is topped up once half of it is used, so that requests stay long, or sooner if they
// are long enough. It grows by no more than twice what has been used.
ReadAhead::Pages ReadAhead::advance(Stream& stream, int64_t page) {
  const int64_t most = is_alone(stream) ? max_lone_window_ : std::max(max_window_, stream.window);
  if (is_alone(stream)) streaming_until_ = strays_ + kStraysInStream;
  stream.fetched = std::max<int64_t>(stream.fetched - (page - stream.last) / stream.stride, 0);
  stream.last = page;
  stream.used = faults_;
  const uint64_t strays = strays_ - std::exchange(stream.strays, strays_);
  if (stream.steps < kStepsToTrust) ++stream.steps;
  const int64_t used = stream.window - stream.fetched;
  if (stream.steps < kStepsToTrust || 2 * used < std::min(stream.window, 2 * kLongTopUp)) return {};
  stream.window =
      std::min({next_window(stream.window, strays), stream.window + 2 * used + kFirstWindow, most});
  if (stream.window <= stream.fetched) return {};
  const Pages pages{.first = page + (stream.fetched + 1) * stream.stride,
                    .stride = stream.stride,
                    .count = static_cast<size_t>(stream.window - stream.fetched)};
  stream.fetched = stream.window;
  return pages;
}

}  // namespace pagelend
