#pragma once

#include <netinet/in.h>

#include "core/base/types.h"

namespace pagelend {

inline sockaddr_in to_socket_address(const Address& address) {
  return {
      .sin_family = AF_INET, .sin_port = htons(address.port), .sin_addr = {htonl(address.host)}};
}

inline Address to_address(const sockaddr_in& address) {
  return {ntohl(address.sin_addr.s_addr), ntohs(address.sin_port)};
}

inline sockaddr* generic(sockaddr_in& address) {
  return reinterpret_cast<sockaddr*>(&address);  // NOLINT(*-reinterpret-cast)
}

/// Room for a control message with one number.
struct alignas(cmsghdr) Control : std::array<std::byte, CMSG_SPACE(sizeof(int))> {};

}  // namespace pagelend
