#include "heap/link/foreign_code.h"

#include <elf.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <cstring>
#include <filesystem>

#include "abi/span.h"

namespace pagelend::pager {
namespace {

/// Searching code makes it resident, and takes about a millisecond for each MiB.
constexpr size_t kMaxSearchedBytes = size_t{256} << 20U;
/// How the names of glibc's files start. Those with a version are from before 2.34.
constexpr const char* kCLibraryNames[] = {"libc.so.6", "ld-linux-x86-64.so.2", "libc-2.", "ld-2.",
                                          "libpthread-2."};

// Its raw calls map and unmap only its own rings.
bool is_liburing(const KernelMapping& code) {
  return std::filesystem::path(code.name).filename().native().starts_with("liburing.so.");
}

bool may_make(lines::Calls calls, const Fd& memory, Range code) {
  constexpr size_t kStepBytes = size_t{64} << 10U;
  std::vector<uint8_t> bytes;
  for (uint64_t start = code.start; start < code.end; start += kStepBytes) {
    const Range part = code.within({start, start + kStepBytes});
    const Range around = code.within(
        {start - std::min(start, lines::kSystemCallReach), part.end + lines::kSystemCallReach});
    bytes.resize(around.bytes());
    if (!read_code(memory, around.start, bytes) ||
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

Fd open_memory(const ProcessHandle& process) { return process.open("mem", O_RDWR); }

bool read_code(const Fd& memory, uint64_t address, std::span<uint8_t> bytes) {
  return pread(memory.get(), bytes.data(), bytes.size(), static_cast<off_t>(address)) ==
         std::ssize(bytes);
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

}  // namespace pagelend::pager
