#include "heap/limits/brake.h"

namespace pagelend::pager {
namespace {

constexpr uint64_t kMiB = uint64_t{1} << 20U;
/// Jobs that give nothing for this long have nothing to give, and the rest may well fit the limit.
constexpr Duration kPatience = 5s;

// The kernel's delay grows with the square of the excess. At 3% it leaves a thread 5 MB/s.
uint64_t high_for(uint64_t limit) {
  return (limit - std::min(limit / 32 + 8 * kMiB, limit / 8)) / kMiB * kMiB;
}

}  // namespace

Brake::Brake(MemoryCgroup cgroup, Workers& writer, ChangedCgroups changed)
    : cgroup_(std::move(cgroup)),
      writer_(writer),
      changed_(std::move(changed)),
      high_(HeldSettings(cgroup_.path).high) {}

Brake::~Brake() {
  shared_->released = true;
  if (!high_.has_other_setter()) high_.restore();
}

uint64_t Brake::update(Time now, uint64_t limit, uint64_t used, size_t held) {
  const uint64_t hard = cgroup_.hard_limit();
  const uint64_t high = high_for(hard);
  if (hard == UINT64_MAX || limit <= high) {
    put(std::nullopt);
    return limit;
  }
  const bool acts = used + kMiB >= high;
  if (!acts || held < least_held_) {
    least_held_ = acts ? held : SIZE_MAX;
    gave_at_ = now;
  }
  put(now - gave_at_ < kPatience ? std::optional(high) : std::nullopt);
  return high;
}

// Kernel swap holds a cgroup in the same way, and more tightly.
void Brake::put(std::optional<uint64_t> bytes) {
  const std::string value = bytes ? std::to_string(*bytes) : "";
  const bool is_there = bytes ? read_word(high_.file()) == value : !high_.is_in_force();
  if (is_there || high_.has_other_setter() || shared_->writing.exchange(true)) return;
  writer_.run([high = high_, changed = changed_, path = cgroup_.path, value, shared = shared_] {
    if (!value.empty()) changed.change(path, [&](bool /*is_noted*/) { high.set(value); });
    if (value.empty() || shared->released) high.restore();
    shared->writing = false;
  });
}

}  // namespace pagelend::pager
