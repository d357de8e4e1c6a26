#include "config/resolve.h"

#include <fmt/format.h>
#include <ifaddrs.h>
#include <netinet/in.h>
#include <sys/utsname.h>

#include <algorithm>
#include <fstream>

#include "config/name_lookups.h"
#include "os/fd.h"

namespace pagelend {
namespace {

/// Jobs may be waiting for the node.
constexpr Duration kLookupPatience = 1s;

bool is_this_machine(uint32_t host) {
  const Fd probe(must(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "cannot open a socket"));
  const sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(host)}};
  return host != 0 &&
         bind(probe.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
}

void check_reachable(const Config& config, const Host& self) {
  const auto elsewhere = [](Address address) { return !is_loopback(address.host); };
  if (elsewhere(self.address) || std::ranges::none_of(config.addresses(), elsewhere)) return;
  throw std::runtime_error(fmt::format(
      "{} resolves to {}, which other nodes cannot reach: give it the machine's network "
      "address in /etc/hosts, or list addresses in hosts",
      self.name, dotted(self.address.host)));
}

std::vector<size_t> own_hosts(const Config& config, const std::string& name) {
  std::vector<size_t> matches;
  for (size_t number = 0; number < config.hosts.size(); ++number) {
    const Host& host = config.hosts[number];
    if ((name.empty() || host.name == name) && is_this_machine(host.address.host)) {
      matches.push_back(number);
    }
  }
  return matches;
}

}  // namespace

bool is_loopback(uint32_t host) { return host >> 24U == IN_LOOPBACKNET; }

std::vector<std::string> resolve_hosts(Config& config, const std::string& name) {
  utsname machine{};
  uname(&machine);
  NameLookups lookups(config.hosts, name.empty() ? machine.nodename : name);
  while (!lookups.fill(config.hosts, kLookupPatience) && own_hosts(config, name).empty()) {
  }
  std::vector<std::string> unknown;
  for (const Host& host : config.hosts) {
    if (host.address.host == 0) unknown.push_back(host.name);
  }
  return unknown;
}

size_t find_self(const Config& config, const std::string& name) {
  const std::vector<size_t> matches = own_hosts(config, name);
  if (matches.empty()) {
    throw std::runtime_error(fmt::format(
        "{} has an address of this machine: add the machine to hosts, under a name that resolves "
        "to its address",
        name.empty() ? "no entry of hosts" : "no entry of hosts called " + name));
  }
  if (matches.size() > 1) {
    throw std::runtime_error(
        fmt::format("both {} and {} are this machine: remove one from hosts, or choose with --host",
                    config.hosts[matches[0]].name, config.hosts[matches[1]].name));
  }
  check_reachable(config, config.hosts[matches.front()]);
  return matches.front();
}

unsigned link_gbps(const Config& config) {
  if (const auto& local = config.injected)
    return local->net_delay == 0us ? Injected::kMaxLinkGbps : local->link_gbps;
  ifaddrs* all = nullptr;
  int mbps = 0;
  for (ifaddrs* at = getifaddrs(&all) == 0 ? all : nullptr; at != nullptr; at = at->ifa_next) {
    const auto* address = reinterpret_cast<const sockaddr_in*>(at->ifa_addr);
    if (address != nullptr && address->sin_family == AF_INET &&
        ntohl(address->sin_addr.s_addr) == config.address().host) {
      std::ifstream(fmt::format("/sys/class/net/{}/speed", at->ifa_name)) >> mbps;
    }
  }
  freeifaddrs(all);
  return mbps > 0 ? static_cast<unsigned>(std::max(mbps / 1000, 1)) : Injected().link_gbps;
}

std::string dotted(uint32_t host) {
  return fmt::format("{}.{}.{}.{}", host >> 24U, (host >> 16U) & 255U, (host >> 8U) & 255U,
                     host & 255U);
}

std::string name_by_address(Address address) {
  const std::string host = dotted(address.host);
  return address.port == kDefaultPort ? host : fmt::format("{}:{}", host, address.port);
}

}  // namespace pagelend
