#include "config/rack_list.h"

#include <strings.h>

#include <map>
#include <sstream>

#include "config/host_list.h"
#include "config/toml_file.h"

namespace pagelend {

std::vector<std::string> read_topology(const std::filesystem::path& file) try {
  std::istringstream lines(read_text_file(file));
  std::string text;
  for (std::string line; std::getline(lines, line);) {
    line.resize(std::min(line.find('#'), line.size()));
    line.resize(line.find_last_not_of(" \t\r") + 1);
    text += line.ends_with('\\') ? line.substr(0, line.size() - 1) : line + ' ';
  }
  std::erase(text, '"');
  std::vector<std::string> racks;
  std::istringstream pieces(text);
  // A piece has the value of the last key, and then the next key.
  for (std::string piece, key; std::getline(pieces, piece, '=');) {
    std::istringstream words(piece);
    if (strcasecmp(key.c_str(), "nodes") == 0) words >> racks.emplace_back();
    for (key.clear(); words >> key;) continue;
  }
  if (racks.empty()) reject("{} has no line like: SwitchName=s1 Nodes=n[001-064]", file.native());
  return racks;
} catch (const std::system_error& error) {
  reject("{}", error.what());
}

void assign_racks(const std::vector<std::string>& racks, std::vector<Host>& hosts) {
  std::map<std::string, uint32_t> rack_of;
  for (uint32_t rack = 0; rack < racks.size(); ++rack) {
    for (const std::string& name : expand_host_list(racks[rack])) rack_of.emplace(name, rack);
  }
  for (Host& host : hosts) {
    for (size_t end = 0; end != std::string::npos;) {
      end = host.name.find_first_of("-.:", end + 1);
      const auto found = rack_of.find(host.name.substr(0, end));
      if (found != rack_of.end()) host.rack = found->second;
    }
  }
  if (std::ranges::none_of(hosts, [](const Host& host) { return host.rack.has_value(); }))
    reject("no rack has any of the hosts: call the nodes by the same names in both");
}

}  // namespace pagelend
