#include "heap/linux/proc_maps.h"

#include <fcntl.h>
#include <sys/ioctl.h>

#include <filesystem>
#include <fstream>
#include <sstream>

#include "abi/span.h"
#include "os/hung_processes.h"

namespace pagelend::pager {

std::vector<KernelMapping> parse_mappings(std::istream& text) {
  std::vector<KernelMapping> mappings;
  for (std::string line; std::getline(text, line);) {
    if (line.find('-') < line.find(' ')) {
      KernelMapping& mapping = mappings.emplace_back();
      std::istringstream fields(line);
      char dash = 0;
      std::string access;
      fields >> std::hex >> mapping.range.start >> dash >> mapping.range.end >> access >>
          mapping.offset >> std::dec >> mapping.file.first >> mapping.file.second >> std::ws;
      std::getline(fields, mapping.name);
      mapping.readable = access.starts_with('r');
      mapping.writable = access.find('w') != std::string::npos;
      mapping.executable = access.find('x') != std::string::npos;
      mapping.shared = access.find('s') != std::string::npos;
      mapping.anonymous = mapping.file.second == 0 && !mapping.shared;
    } else if (!mappings.empty() && line.starts_with("Rss:")) {
      mappings.back().resident_bytes = std::strtoull(&line[4], nullptr, 10) * 1024;
    } else if (!mappings.empty() && line.starts_with("VmFlags:")) {
      mappings.back().flags = line.substr(8);
    }
  }
  std::erase_if(mappings, [](const KernelMapping& mapping) {
    return mapping.range.within(job::kRemapStaging) == mapping.range;
  });
  return mappings;
}

// The first thread may have exited, and then shows none.
std::vector<KernelMapping> read_mappings(pid_t pid, std::string_view file) {
  std::error_code gone;
  for (std::filesystem::directory_iterator thread(fmt::format("/proc/{}/task", pid), gone), end;
       thread != end; thread.increment(gone)) {
    std::ifstream text(thread->path() / file);
    if (auto mappings = parse_mappings(text); !mappings.empty()) return mappings;
  }
  return {};
}

std::vector<KernelMapping> read_mappings(const ProcessHandle& process, std::string_view file) {
  return process.look_inside([file](pid_t thread) {
    std::ifstream text(fmt::format("/proc/{}/{}", thread, file));
    return parse_mappings(text);
  });
}

bool does_another_map(const ProcessHandle& process, uintptr_t address, uint64_t inode) {
  // It dies after its process, and only when it next gets a core.
  const auto is_runner = [](pid_t other) {
    const std::string name = status_line(other, "Name:\t");
    return name.empty() || name == ahead::kRunnerName;
  };
  const auto maps_it = [=](pid_t other) {
    if (other == getpid() ||
        (other == process.pid() && process.life() != ProcessHandle::Life::gone))
      return false;
    const std::vector<KernelMapping> mappings = read_mappings(other, "maps");
    const auto has_address = [&](const auto& each) { return each.range.contains(address); };
    const auto is_file = [&](const auto& each) {
      return each.file.second == inode && each.name.starts_with("/memfd:");
    };
    return std::ranges::any_of(mappings, has_address) && std::ranges::any_of(mappings, is_file) &&
           !is_runner(other);
  };
  return !select_unless_hung(all_processes(), maps_it).empty();
}

size_t locked_bytes(pid_t thread) {
  return std::strtoull(status_line(thread, "VmLck:\t").c_str(), nullptr, 10) * 1024;
}

// PROCMAP_QUERY came after the headers that we build with.
std::optional<Range> readable_mapping_at(const Fd& maps, uintptr_t address) {
  constexpr uint64_t kOnlyIfReadable = 1;
  struct Query {
    uint64_t bytes = sizeof(Query);
    uint64_t flags = kOnlyIfReadable;
    uint64_t address;
    Range found;
    std::array<uint64_t, 8> unused{};
  } query{.address = address};
  if (ioctl(maps.get(), _IOWR('f', 17, Query), &query) == 0) return query.found;
  return errno == ENOENT ? std::optional(Range{}) : std::nullopt;
}

Fd open_pagemap(const ProcessHandle& process) { return process.open("pagemap", O_RDONLY); }

std::vector<uintptr_t> populated_halves(const Fd& pagemap, Range range, size_t most) {
  constexpr uint64_t kPresentOrSwapped = uint64_t{3} << 62U;
  std::array<uint64_t, 2048> entries{};
  std::vector<uintptr_t> halves;
  for (uintptr_t at = range.start; at < range.end && halves.size() < most;) {
    const size_t count = std::min(entries.size(), (range.end - at) / kOsPageBytes);
    const auto bytes = static_cast<ssize_t>(count * sizeof(uint64_t));
    const auto offset = static_cast<off_t>(at / kOsPageBytes * sizeof(uint64_t));
    if (pread(pagemap.get(), entries.data(), bytes, offset) != bytes) break;
    for (size_t i = 0; i < count; ++i, at += kOsPageBytes) {
      if ((entries[i] & kPresentOrSwapped) != 0 && halves.size() < most) halves.push_back(at);
    }
  }
  return halves;
}

ProcessSize size_of(const ProcessHandle& process) {
  return process.look([](pid_t thread) {
    ProcessSize size;
    std::ifstream text(fmt::format("/proc/{}/status", thread));
    for (std::string line; std::getline(text, line);) {
      const auto bytes = [&] {
        return std::strtoull(&line[line.find(':') + 1], nullptr, 10) * 1024;
      };
      if (line.starts_with("VmRSS:")) size.resident = bytes();
      if (line.starts_with("RssAnon:")) size.anonymous = bytes();
      if (line.starts_with("VmData:") || line.starts_with("VmStk:")) size.writable += bytes();
      if (line.starts_with("VmPTE:")) size.page_tables = bytes();
      if (line.starts_with("Threads:")) size.threads = bytes() / 1024;
    }
    return size;
  });
}

}  // namespace pagelend::pager
