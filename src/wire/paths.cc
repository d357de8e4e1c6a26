#include "wire/paths.h"

#include <net/ethernet.h>
#include <netinet/ip.h>
#include <netinet/udp.h>

#include "os/fd.h"
#include "wire/socket_address.h"

namespace pagelend {

int mtu_towards(const Address& peer) {
  const Fd probe(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  sockaddr_in address = to_socket_address(peer);
  int mtu = ETHERMTU;
  socklen_t size = sizeof mtu;
  if (connect(probe.get(), generic(address), sizeof address) == 0) {
    getsockopt(probe.get(), IPPROTO_IP, IP_MTU, &mtu, &size);
  }
  return mtu;
}

size_t Paths::room_for(size_t bytes, const Address& peer, Time now) {
  constexpr size_t kFitsAnyRoute = 1024;
  if (bytes <= kFitsAnyRoute) return kFitsAnyRoute;
  if (now >= expires_) {
    mtus_.clear();
    expires_ = now + 10s;
  }
  const auto [entry, is_new] = mtus_.try_emplace(peer.host);
  if (is_new) entry.value() = mtu_towards(peer);
  return static_cast<size_t>(std::min(entry->second, most_mtu)) - sizeof(iphdr) - sizeof(udphdr);
}

}  // namespace pagelend
