#include "status/totals.h"

#include <algorithm>

namespace pagelend {

double figure(const Json& node, const std::string& pointer) {
  const Json::json_pointer path(pointer);
  return node.contains(path) && node[path].is_number() ? node[path].get<double>() : 0;
}

double total(const Json& status, const std::string& pointer) {
  double sum = 0;
  for (const Json& node : status.at("nodes")) sum += figure(node, pointer);
  return sum;
}

double growth(const Json& before, const Json& after, const std::string& pointer) {
  if (!is_up(before) || !is_up(after)) return 0;
  const bool restarted = before.value("boot", "") != after.value("boot", "");
  return figure(after, pointer) - (restarted ? 0 : figure(before, pointer));
}

double total_growth(const Json& before, const Json& after, const std::string& pointer) {
  const Json& earlier = before.at("nodes");
  const Json& later = after.at("nodes");
  double sum = 0;
  for (size_t id = 0; id < std::min(earlier.size(), later.size()); ++id) {
    sum += growth(earlier[id], later[id], pointer);
  }
  return sum;
}

// An index that nobody has pinned gives way to them. Jobs would be short of room before lenders are
// quite full, so a part is left out.
double licensable_bytes(const Json& status) {
  double bytes = total(status, "/borrowable_bytes") + total(status, "/licensed_bytes") -
                 total(status, "/lent_bytes") - total(status, "/unlisted_pinned_bytes");
  for (const Json& node : status.at("nodes")) {
    if (node["state"] == "up")
      bytes += figure(node, "/hosted_bytes") - figure(node, "/lapsed_bytes");
    for (const Json& part : node.value("shared", Json::array()))
      bytes -= figure(part, "/pinned_bytes");
  }
  return std::max(bytes, 0.0) / 16 * 15;
}

}  // namespace pagelend
