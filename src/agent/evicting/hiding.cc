#include "agent/evicting/hiding.h"

#include <charconv>

#include "agent/base/apart.h"
#include "agent/base/proc_file.h"
#include "agent/evicting/page_map.h"
#include "agent/hooks/grant.h"
#include "agent/hooks/marks.h"
#include "agent/process.h"

namespace pagelend::agent {
namespace {

using Kind = job::Call::Kind;

/// A range of this size is worth a look at what is resident.
constexpr size_t kLargeBytes = size_t{128} << 10U;

/// How much more may lose its access before the process counts again. Only a count can tell a
/// program that hides ever more from one that hides the same pages again and again.
constinit std::atomic<int64_t> bytes_until_count = int64_t{512} << 10U;
/// The job had too much without access at the last count.
constinit std::atomic<bool> is_crowded = false;

/// Some of the small ranges whose pages did not leave, by their starts. They are not awaited again.
constinit std::atomic<uintptr_t> staying[64];

int64_t count_present(Range range) {
  constexpr size_t kHalvesAtOnce = 1024;
  int64_t count = 0;
  for (; !range.empty(); range.start += kHalvesAtOnce * kOsPageBytes) {
    unsigned char halves[kHalvesAtOnce] = {};
    sys(SYS_mincore, range.start, std::min(range.bytes(), kHalvesAtOnce * kOsPageBytes), halves);
    count += std::ranges::count_if(halves, [](unsigned char half) { return (half & 1U) != 0; });
  }
  return count;
}

// A crowded process counts again soon, since what crowded it may have its access back.
size_t weight_of(Range range) {
  if (is_crowded) return std::max(range.bytes(), kLargeBytes);
  constexpr size_t kMostAskedBytes = size_t{256} << 20U;
  size_t bytes = range.bytes();
  if (bytes < kLargeBytes) return bytes;
  if (bytes <= kMostAskedBytes && has_other_threads()) return count_present(range) * kOsPageBytes;
  run_apart(Session(), [&] { bytes = PageMap().most_resident_bytes(range); });
  return bytes;
}

/// The anonymous pages that have no access, and at most how many the range will add, in bytes.
size_t count_hidden(Range range) {
  constexpr std::string_view kField = "Anonymous:";
  size_t hidden = 0;
  size_t most = 0;
  for_each_line("/proc/thread-self/smaps", [&](std::string_view line) {
    if (line.starts_with(kField)) {
      size_t kib = 0;
      std::from_chars(&line[line.find_first_not_of(' ', kField.size())], line.end(), kib);
      hidden += std::min(kib << 10U, most);
    } else if (line.find('-') < line.find(':')) {
      const OwnMapping mapping(line);
      const bool has_access = (mapping.protection & (PROT_READ | PROT_WRITE)) != 0;
      const Range part = has_access ? mapping.range.within(range) : mapping.range;
      most = part.empty() ? 0 : part.bytes();
    }
    return true;
  });
  return hidden;
}

int64_t count_leaving() { return Session().call(Kind::hide, {}); }

/// Meanwhile its read-only pages leave even beside raw calls, since the hook then overrides those.
class LastChance {
 public:
  explicit LastChance(Range range) {
    for (Process::Hiding& place : process->hidings) {
      if (uintptr_t free = 0; !place.end.compare_exchange_strong(free, 1)) continue;
      place.start = range.start;
      place.end = range.end;
      place_ = &place;
      break;
    }
  }
  LastChance(const LastChance&) = delete;
  LastChance& operator=(const LastChance&) = delete;
  ~LastChance() {
    if (place_ != nullptr) place_->end = 0;
  }

 private:
  Process::Hiding* place_ = nullptr;
};

// It gives up when the pages stop leaving, as pinned ones do.
template <class Count>
bool await_departure(Count count_left) {
  constexpr timespec kPause{.tv_nsec = 200'000};
  constexpr int kMaxIdlePauses = 1250;
  int64_t least = count_left();
  for (int idle = 0; least > 0 && idle < kMaxIdlePauses; ++idle) {
    sys(SYS_nanosleep, &kPause, nullptr);
    const int64_t left = count_left();
    if (left < least) idle = 0;
    least = std::min(least, left);
  }
  return least <= 0;
}

}  // namespace

void evict_if_crowded(Range range) {
  if (range.empty() || range.end > job::kEverywhere.end) return;
  if (process->control == nullptr || !may_open_files()) return;
  bytes_until_count -= static_cast<int64_t>(weight_of(range));
  if (bytes_until_count < 0) {
    size_t hidden = 0;
    run_apart(Session(), [&] { hidden = count_hidden(range); });
    const int64_t answer = Session().call(Kind::count_hidden, range, hidden);
    is_crowded = answer < 0;
    bytes_until_count = answer < 0 ? -answer : answer;
  }
  if (!is_crowded) return;
  const LastChance chance(range);
  Session().call(Kind::page_out, range);
  if (range.bytes() >= kLargeBytes) return void(await_departure(count_leaving));
  // A page that reaches beyond the range may have a half that stays, so it is not awaited.
  range = {round_up(range.start, 2 * kOsPageBytes), round_down(range.end, 2 * kOsPageBytes)};
  if (range.start >= range.end) return;
  std::atomic<uintptr_t>& stayer = staying[range.start / kOsPageBytes % std::size(staying)];
  if (stayer == range.start || is_any_locked(range)) return;
  if (!await_departure([&] { return count_present(range); })) stayer = range.start;
}

void tell_of_hiding(Range range) {
  if (range.empty()) return;
  // The node evicts nothing for a small one.
  if (range.bytes() < kLargeBytes) return void(Session().call(Kind::hide, range));
  const LastChance chance(range);
  if (Session().call(Kind::hide, range) > 0) await_departure(count_leaving);
}

}  // namespace pagelend::agent
