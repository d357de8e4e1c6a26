#include "config/config.h"

#include <algorithm>

namespace pagelend {

std::vector<Address> Config::addresses() const {
  std::vector<Address> known;
  for (const Host& host : hosts) {
    if (host.address.host != 0) known.push_back(host.address);
  }
  return known;
}

Racks Config::racks() const {
  Racks::List list;
  for (const Host& host : hosts) {
    if (host.rack) list.emplace_back(host.address, *host.rack);
  }
  return Racks(std::move(list));
}

std::vector<std::string> Config::names() const {
  std::vector<std::string> all(hosts.size());
  std::ranges::transform(hosts, all.begin(), &Host::name);
  return all;
}

std::optional<size_t> Config::number_of(Address address) const {
  const auto found = std::ranges::find(hosts, address, &Host::address);
  if (address.host == 0 || found == hosts.end()) return std::nullopt;
  return found - hosts.begin();
}

}  // namespace pagelend
