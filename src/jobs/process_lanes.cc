#include "jobs/process_lanes.h"

#include <charconv>

#include "os/cores.h"

namespace pagelend::pager {
namespace {

/// An agent that takes longer belongs to a stopped process, whose memory others may be waiting for.
constexpr Duration kPatience = 1s;
constexpr uint64_t kMostStripes = 16384;

}  // namespace

LaneSetting LaneSetting::for_node(size_t memory_bytes) {
  constexpr size_t kLeastBytes = size_t{100} << 20U;
  constexpr size_t kCoresForEach = 2;
  constexpr size_t kLargestJobInNodes = 4;
  if (const char* text = std::getenv("PAGELEND_LANES")) {  // NOLINT(concurrency-mt-unsafe)
    const char* end = text + std::strlen(text);
    size_t lanes = 0;
    uint8_t bits = 18;
    if (const char* rest = std::from_chars(text, end, lanes).ptr; *rest == ':')
      std::from_chars(rest + 1, end, bits);
    return {{static_cast<uint8_t>(std::bit_floor(std::min(lanes, job::kMostLanes))),
             std::clamp<uint8_t>(bits, 13, 27)},
            lanes > 0};
  }
  const size_t lanes = std::min(usable_cores() / kCoresForEach, job::kMostLanes);
  if (memory_bytes < kLeastBytes || lanes == 0) return {};
  return {job::Stripes::for_memory(kLargestJobInNodes * memory_bytes, lanes)};
}

bool ProcessLanes::settle(AgentLink& agent) {
  const Time now = parts_.timers.now();
  const size_t lanes = parts_.stripes.lanes;
  is_settled_ = is_settled_ || lanes == 0 || parts_.memory.stripes().lanes != 0 ||
                !parts_.space.areas().within(job::kArena).empty() ||
                (asked_at_ ? now - *asked_at_ > kPatience : !parts_.held.has_room_for_lanes());
  if (is_settled_) return true;
  if (asked_at_) return is_settled_ = !anchors_.empty() && received_.empty() && open(agent);
  if (!agent.is_ready()) return false;
  asked_at_ = now;
  agent.channel().send({.kind = job::Kind::want_lanes, .number = lanes}, {}, parts_.device);
  return false;
}

void ProcessLanes::receive(Parcel& parcel) try {
  is_settled_ = is_settled_ || !asked_at_ || !is_userfaultfd(parcel.fd.get()) ||
                anchors_.size() >= parts_.stripes.lanes;
  if (is_settled_) return;
  Userfault& lane = received_.emplace_back(std::move(parcel.fd));
  is_settled_ = !lane.enable();
  anchors_.emplace_back(lane.blocking(), parcel.message.process);
  if (is_settled_ || received_.size() < parts_.stripes.lanes) return;
  // It may have reserved far more addresses than any job could fill.
  if (const uint64_t mapped = parcel.message.number; mapped > kMostStripes * parts_.stripes.bytes())
    parts_.stripes = job::Stripes::for_memory(mapped, parts_.stripes.lanes);
  parts_.userfault.add_lanes(std::exchange(received_, {}));
  parts_.memory.inboxes().add_lanes();
  parts_.added();
} catch (const std::system_error&) {
  is_settled_ = true;
}

// Each fork from the last anchor on has an event on every lane, and the calm shows that none from
// before is left.
bool ProcessLanes::open(AgentLink& agent) {
  Userfault& userfault = parts_.userfault;
  if (!are_anchored_) {
    const auto watch = [anchors = anchors_, main = userfault.blocking()] {
      return main.watch_writes(job::kFirstAnchor) && std::ranges::all_of(anchors, [](auto& each) {
               return each.first.watch_writes({each.second, each.second + kOsPageBytes});
             });
    };
    const Attempt<bool> attempt = userfault.lock().attempt(watch);
    are_anchored_ = attempt.now ? std::make_shared<bool>(*attempt.now) : attempt.late;
  }
  if (!are_anchored_ || userfault.lock().is_stalled()) return false;
  if (!*are_anchored_) return true;
  if (userfault.has_event() ||
      std::ranges::any_of(userfault.blocking().lanes(), &BlockingUserfault::has_event)) {
    return false;
  }
  parts_.held.open_lanes(userfault, parts_.stripes);
  agent.control().get().stripes = parts_.stripes;
  parts_.opened();
  return true;
}

}  // namespace pagelend::pager
