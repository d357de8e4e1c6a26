#include "ahead/lines/job_code.h"

#include <csignal>
#include <cstring>
#include <fstream>
#include <map>
#include <thread>

#include "heap/linux/proc_maps.h"
#include "heap/linux/proc_threads.h"

namespace pagelend::pager {
namespace {

using lines::Layout;
using lines::Load;

struct Effort {
  size_t samples;
  size_t least_samples;
  Duration longest;
  double least_share;
};
/// It tells a load's share to within a few percent.
constexpr Effort kThoroughSurvey{96, 16, 100ms, 0.04};
/// A patch only moves the fault to the next load of the same object, so a dozen surveys may follow
/// each other. Any load that still faults is worth a patch then.
constexpr Effort kQuickSurvey{24, 2, 15ms, 0};
constexpr Duration kSampleInterval = 200us;

/// The kernel maps nothing lower.
constexpr uint64_t kLowestAddress = 0x10000;
/// What is left free for the main stack to grow into. The agent sees to larger limits.
constexpr uint64_t kStackRoom = uint64_t{1} << 30U;

bool write_at(const Fd& memory, uint64_t address, std::span<const uint8_t> bytes) {
  return pwrite(memory.get(), bytes.data(), bytes.size(), static_cast<off_t>(address)) ==
         std::ssize(bytes);
}

// A thread that sleeps outside any system call shows "-1", its stack pointer and its address.
std::vector<uint64_t> sample_waits(pid_t process, const Effort& effort) {
  std::vector<uint64_t> samples;
  const Time end = std::chrono::steady_clock::now() + effort.longest;
  while (samples.size() < effort.samples && std::chrono::steady_clock::now() < end) {
    for (const pid_t thread : threads_of(process)) {
      std::ifstream text(fmt::format("/proc/{}/task/{}/syscall", process, thread));
      long call = 0;
      uint64_t address = 0;
      if (text >> call >> std::hex >> address >> address && call < 0) samples.push_back(address);
    }
    std::this_thread::sleep_for(kSampleInterval);
  }
  return samples;
}

// Stubs call the agent, and the C library handles signals, so the loads of both are left alone.
const KernelMapping* files_code_at(const std::vector<KernelMapping>& mappings, Range range) {
  const auto found = std::ranges::find_if(mappings, [&](const KernelMapping& mapping) {
    return mapping.range.within(range) == range && mapping.executable && !mapping.writable &&
           !mapping.shared && !mapping.anonymous && !is_agent(mapping.name) &&
           !is_c_library(mapping, mappings);
  });
  return found != mappings.end() ? &*found : nullptr;
}

// A page that has been patched is a mapping of its own, so this reads across its ends.
bool is_entered_midway(const Fd& memory, const Load& load, const std::vector<HotLoad>& known) {
  const uint64_t page = round_down(load.address(), kOsPageBytes);
  std::vector<uint8_t> code(3 * kOsPageBytes);
  const Range around{page - kOsPageBytes, page + 2 * kOsPageBytes};
  for (uint64_t at = 0; at < code.size(); at += kOsPageBytes) {
    read_code(memory, around.start + at, std::span(code).subspan(at, kOsPageBytes));
  }
  for (const HotLoad& other : known) {
    const Range span = other.load.span();
    if (around.within(span) == span)
      std::copy_n(other.load.code().begin(), span.bytes(), &code[span.start - around.start]);
  }
  return lines::is_entered_midway(code, load.address() - around.start);
}

/// The unmapped addresses, but for those that the heap and the stack may grow into.
std::vector<Range> gaps_between(const std::vector<KernelMapping>& mappings) {
  std::vector<Range> gaps;
  uint64_t start = kLowestAddress;
  bool follows_heap = false;
  for (const KernelMapping& mapping : mappings) {
    const bool is_stack = mapping.name == "[stack]";
    if (!follows_heap) gaps.push_back({start, mapping.range.start - (is_stack ? kStackRoom : 0)});
    if (is_stack) break;
    start = mapping.range.end;
    follows_heap = mapping.name == "[heap]";
  }
  return gaps;
}

// The stub takes the lowest place that it can, since the kernel fills gaps from the top.
std::optional<HotLoad> place_stub(const Load& load, std::vector<Range>& gaps) {
  for (const Load::Jump& jump : load.jumps()) {
    for (Range& gap : gaps) {
      const uint64_t target = std::max(gap.start, jump.targets.start);
      const uint64_t start = round_down(target, kOsPageBytes);
      const uint64_t end = start + Layout::kStubMappingBytes;
      if (!jump.targets.contains(target) || end > gap.end) continue;
      const Range rest{end, std::exchange(gap.end, start)};
      gaps.push_back(rest);
      return HotLoad{load, jump, target};
    }
  }
  return std::nullopt;
}

}  // namespace

Hazard hazard_of(const ProcessHandle& process, uint64_t ends_on) {
  // The C library's own two, for cancelling threads and for changing users, do none of that.
  constexpr uint64_t kLibrarysSignals = uint64_t{3} << 31U;
  return process.look([&](pid_t /*thread*/) {
    if (has_foreign_tracer(process.pid())) return Hazard::traced;
    const uint64_t caught =
        std::strtoull(status_line(process.pid(), "SigCgt:").c_str(), nullptr, 16);
    return (caught & ~kLibrarysSignals & ~ends_on) != 0 ? Hazard::catches_signals : Hazard::none;
  });
}

Survey survey_waits(const ProcessHandle& process, const std::vector<HotLoad>& known,
                    ListedCode* listed, bool is_quick) {
  const Effort& effort = is_quick ? kQuickSurvey : kThoroughSurvey;
  const Fd memory = open_memory(process);
  const std::vector<uint64_t> samples =
      memory ? sample_waits(process.pid(), effort) : std::vector<uint64_t>();
  if (samples.size() < effort.least_samples) return {};
  std::map<uint64_t, double> shares;
  for (const uint64_t address : samples)
    shares[address] += 1.0 / static_cast<double>(samples.size());
  std::multimap<double, uint64_t, std::greater<>> hottest;
  for (const auto& [address, share] : shares) hottest.emplace(share, address);

  const std::vector<KernelMapping> mappings = read_mappings(process, "maps");
  std::vector<Range> gaps = gaps_between(mappings);
  Survey survey{.has_samples = true};
  if (listed != nullptr) {
    survey.unlisted = listed->unlisted(mappings);
    survey.has_unreadable_file = listed->has_failed_to_read();
  }
  const bool is_unlisted = !survey.unlisted.empty();
  for (const auto& [share, address] : hottest) {
    Load::Code code{};
    const KernelMapping* file = files_code_at(mappings, {address, address + code.size()});
    if (share < effort.least_share || file == nullptr || !read_code(memory, address, code))
      continue;
    const std::optional<Load> load = Load::decode(address, code);
    if (!load) continue;
    if (is_unlisted || (listed != nullptr && !listed->has(*file))) {
      if (std::ranges::count(survey.unlisted, file->name) == 0)
        survey.unlisted.push_back(file->name);
      survey.forbidden_share += share;
      continue;
    }
    const auto overlaps = [&](const HotLoad& other) {
      return other.load.span().overlaps(load->span());
    };
    const auto earlier = std::ranges::find_if(known, overlaps);
    std::optional<HotLoad> hot;
    if (earlier != known.end()) {
      // The bytes beyond its span may be another patch's, at either time.
      const bool is_same = earlier->load.span() == load->span() &&
                           std::equal(code.begin(), code.begin() + load->span().bytes(),
                                      earlier->load.code().begin());
      if (is_same) hot = *earlier;
    } else if (std::ranges::none_of(survey.loads, overlaps) &&
               !is_entered_midway(memory, *load, known)) {
      hot = place_stub(*load, gaps);
    }
    if (!hot) continue;
    survey.loads.push_back(*hot);
    survey.share += share;
  }
  return survey;
}

bool write_stub(const ProcessHandle& process, uint64_t address, std::span<const uint8_t> code) {
  return write_at(open_memory(process), address, code);
}

bool unpatch_if_stopped(const ProcessHandle& process, std::span<const lines::Patch> patches) {
  const auto is_still = [](pid_t thread) { return is_stopped(thread) || has_exited(thread); };
  const Fd memory = open_memory(process);
  if (!std::ranges::all_of(threads_of(process.pid()), is_still)) return false;
  for (const lines::Patch& patch : patches) {
    std::vector<uint8_t> found(patch.length);
    if (read_code(memory, patch.address, found) &&
        std::equal(found.begin(), found.end(), patch.patched.begin())) {
      write_at(memory, patch.address, std::span(patch.original).first(patch.length));
    }
  }
  return true;
}

}  // namespace pagelend::pager
