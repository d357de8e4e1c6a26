#include "pager/proc_maps.h"

#include <fstream>
#include <sstream>

namespace pagelend::pager {

std::vector<KernelMapping> parse_mappings(std::istream& text) {
  std::vector<KernelMapping> mappings;
  for (std::string line; std::getline(text, line);) {
    if (line.find('-') < line.find(' ')) {
      KernelMapping& mapping = mappings.emplace_back();
      std::istringstream fields(line);
      char dash = 0;
      std::string access;
      std::string skipped;
      uint64_t inode = 0;
      fields >> std::hex >> mapping.range.start >> dash >> mapping.range.end >> std::dec >>
          access >> skipped >> skipped >> inode >> std::ws;
      std::getline(fields, mapping.name);
      mapping.writable = access.find('w') != std::string::npos;
      mapping.executable = access.find('x') != std::string::npos;
      mapping.shared = access.find('s') != std::string::npos;
      mapping.anonymous = inode == 0 && !mapping.shared;
    } else if (!mappings.empty() && line.starts_with("Rss:")) {
      mappings.back().resident_bytes = std::strtoull(&line[4], nullptr, 10) * 1024;
    } else if (!mappings.empty() && line.starts_with("VmFlags:")) {
      mappings.back().flags = line.substr(8);
    }
  }
  return mappings;
}

std::vector<KernelMapping> read_mappings(pid_t pid, std::string_view file) {
  std::ifstream text(fmt::format("/proc/{}/{}", pid, file));
  return parse_mappings(text);
}

size_t locked_bytes(pid_t pid) {
  std::ifstream text(fmt::format("/proc/{}/status", pid));
  for (std::string line; std::getline(text, line);) {
    if (line.starts_with("VmLck:")) return std::strtoull(&line[6], nullptr, 10) * 1024;
  }
  return 0;
}

size_t resident_bytes(pid_t pid) {
  std::ifstream text(fmt::format("/proc/{}/statm", pid));
  size_t mapped = 0;
  size_t resident = 0;
  text >> mapped >> resident;
  return resident * kHalfBytes;
}

}  // namespace pagelend::pager
