#include "ahead/lines/job_code.h"

#include <elf.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <csignal>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <map>
#include <thread>

#include "ahead/span.h"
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

/// Searching code makes it resident, and takes about a millisecond for each MiB.
constexpr size_t kMaxSearchedBytes = size_t{256} << 20U;
/// How the names of glibc's files start. Those with a version are from before 2.34.
constexpr const char* kCLibraryNames[] = {"libc.so.6", "ld-linux-x86-64.so.2", "libc-2.", "ld-2.",
                                          "libpthread-2."};

/// The kernel maps nothing lower.
constexpr uint64_t kLowestAddress = 0x10000;
/// What is left free for the main stack to grow into. The agent sees to larger limits.
constexpr uint64_t kStackRoom = uint64_t{1} << 30U;

Fd open_memory(const ProcessHandle& process) { return process.open("mem", O_RDWR); }

bool read_at(const Fd& memory, uint64_t address, std::span<uint8_t> bytes) {
  return pread(memory.get(), bytes.data(), bytes.size(), static_cast<off_t>(address)) ==
         std::ssize(bytes);
}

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

// The agent has redirected the C library's memory calls, and the loader protects only what it
// loads. A second copy, as dlmopen makes, has not been redirected.
bool is_c_library(const KernelMapping& code, const std::vector<KernelMapping>& mappings) {
  const std::string name = std::filesystem::path(code.name).filename();
  const auto is_named = [&](const char* start) { return name.starts_with(start); };
  const auto starts_copy = [&](const KernelMapping& other) {
    return other.file == code.file && other.offset == 0;
  };
  return std::ranges::any_of(kCLibraryNames, is_named) &&
         std::ranges::count_if(mappings, starts_copy) == 1;
}

// Its raw calls map and unmap only its own rings.
bool is_liburing(const KernelMapping& code) {
  return std::filesystem::path(code.name).filename().native().starts_with("liburing.so.");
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
    read_at(memory, around.start + at, std::span(code).subspan(at, kOsPageBytes));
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

bool may_make(lines::Calls calls, const Fd& memory, Range code) {
  constexpr size_t kStepBytes = size_t{64} << 10U;
  std::vector<uint8_t> bytes;
  for (uint64_t start = code.start; start < code.end; start += kStepBytes) {
    const Range part = code.within({start, start + kStepBytes});
    const Range around = code.within(
        {start - std::min(start, lines::kSystemCallReach), part.end + lines::kSystemCallReach});
    bytes.resize(around.bytes());
    if (!read_at(memory, around.start, bytes) ||
        lines::may_make(calls, bytes,
                        std::span(bytes).subspan(start - around.start, part.bytes()))) {
      return true;
    }
  }
  return false;
}

// The first way takes CAP_SYS_ADMIN, and fails once the library has been unloaded.
Fd find_file(const ProcessHandle& process, const KernelMapping& code) {
  Fd found = process.open(
      fmt::format("map_files/{:x}-{:x}", code.range.start, code.range.end).c_str(), O_PATH);
  if (found) return found;
  found = process.open(("root" + code.name).c_str(), O_PATH);
  struct stat status{};
  if (fstat(found.get(), &status) != 0) return {};
  const KernelMapping::File named{
      fmt::format("{:02x}:{:02x}", major(status.st_dev), minor(status.st_dev)), status.st_ino};
  return named == code.file ? std::move(found) : Fd();
}

// Many linkers put constants and symbols in the mapping of the code, and some look like calls.
Range instructions_in(const Fd& file, uint64_t bytes) {
  const Range whole{0, bytes};
  Elf64_Ehdr header{};
  if (pread(file.get(), &header, sizeof header, 0) != sizeof header ||
      std::memcmp(header.e_ident, ELFMAG, SELFMAG) != 0 || header.e_ident[EI_CLASS] != ELFCLASS64) {
    return whole;
  }
  Range found{bytes, 0};
  for (uint64_t i = 0; i < header.e_shnum; ++i) {
    Elf64_Shdr section{};
    const auto at = static_cast<off_t>(header.e_shoff + i * sizeof section);
    if (pread(file.get(), &section, sizeof section, at) != sizeof section) return whole;
    if ((section.sh_flags & SHF_EXECINSTR) == 0) continue;
    found = {std::min(found.start, section.sh_offset),
             std::max(found.end, section.sh_offset + section.sh_size)};
  }
  return found.empty() ? whole : found.within(whole);
}

bool file_may_make(lines::Calls calls, const ProcessHandle& process, const KernelMapping& code) {
  const Fd file = open_mapped_file(process, code);
  struct stat status{};
  if (fstat(file.get(), &status) != 0) return true;
  const Range part{code.offset, code.offset + code.range.bytes()};
  return may_make(calls, file, part.within(instructions_in(file, status.st_size)));
}

}  // namespace

// In a container it may be a copy in memory. No thread of the program runs a scout's code.
bool is_agent(const std::string& path) {
  return path.find("/libpagelend-agent.so") != std::string::npos ||
         path.starts_with("/memfd:pagelend-agent") ||
         path.starts_with(std::string("/memfd:") + ahead::kFileName);
}

// Opening a device could do something.
Fd open_mapped_file(const ProcessHandle& process, const KernelMapping& code) {
  const Fd found = find_file(process, code);
  struct stat status{};
  if (fstat(found.get(), &status) != 0 || !S_ISREG(status.st_mode)) return {};
  return Fd(open(fmt::format("/proc/self/fd/{}", found.get()).c_str(),
                 O_RDONLY | O_NONBLOCK | O_CLOEXEC));
}

size_t bytes_of(std::span<const Range> codes) {
  size_t bytes = 0;
  for (const Range code : codes) bytes += code.bytes();
  return bytes;
}

std::vector<Range> foreign_code(const ProcessHandle& process, lines::Calls calls) {
  return foreign_code(read_mappings(process, "maps"), calls);
}

std::vector<Range> foreign_code(const std::vector<KernelMapping>& mappings, lines::Calls calls) {
  // A page that has been patched is a mapping of its own, so neighbours are joined.
  std::vector<Range> codes;
  for (const KernelMapping& mapping : mappings) {
    if (!mapping.executable || mapping.anonymous || is_agent(mapping.name) ||
        is_c_library(mapping, mappings) ||
        (calls == lines::Calls::remapping && is_liburing(mapping))) {
      continue;
    }
    if (codes.empty() || codes.back().end != mapping.range.start) codes.push_back(mapping.range);
    codes.back().end = mapping.range.end;
  }
  return codes;
}

bool lacks_calls(const ProcessHandle& process, std::span<const Range> codes, lines::Calls calls) {
  const Fd memory = open_memory(process);
  return !codes.empty() && bytes_of(codes) <= kMaxSearchedBytes &&
         std::ranges::none_of(codes, [&](Range code) { return may_make(calls, memory, code); });
}

bool files_lack_calls(const ProcessHandle& process, std::span<const Range> codes,
                      lines::Calls calls) {
  if (codes.empty() || bytes_of(codes) > kMaxSearchedBytes) return false;
  const std::vector<KernelMapping> mappings = read_mappings(process, "maps");
  return !mappings.empty() && std::ranges::none_of(mappings, [&](const KernelMapping& mapping) {
    return std::ranges::any_of(codes, [&](Range code) { return code.overlaps(mapping.range); }) &&
           file_may_make(calls, process, mapping);
  });
}

bool calls_only_through_agent(const ProcessHandle& process, lines::Calls calls) {
  return lacks_calls(process, foreign_code(process, calls), calls);
}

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
    if (share < effort.least_share || file == nullptr || !read_at(memory, address, code)) continue;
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
    if (read_at(memory, patch.address, found) &&
        std::equal(found.begin(), found.end(), patch.patched.begin())) {
      write_at(memory, patch.address, std::span(patch.original).first(patch.length));
    }
  }
  return true;
}

}  // namespace pagelend::pager
