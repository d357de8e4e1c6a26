#include "restart/handover.h"

#include <fcntl.h>

#include <algorithm>
#include <cstring>

namespace pagelend::holder {
namespace {

struct Datagram {
  explicit Datagram(Handover& message) : part{&message, sizeof message} {}

  iovec part;
  alignas(cmsghdr) std::array<char, CMSG_SPACE(Handover::kMaxDescriptors * sizeof(int))> rights{};
  msghdr header{.msg_iov = &part,
                .msg_iovlen = 1,
                .msg_control = rights.data(),
                .msg_controllen = rights.size()};
};

}  // namespace

bool send_descriptors(int socket, std::span<const int> descriptors) {
  Handover message{.count = static_cast<uint32_t>(descriptors.size())};
  std::ranges::copy(descriptors, message.numbers.begin());
  Datagram datagram(message);
  cmsghdr* rights = CMSG_FIRSTHDR(&datagram.header);
  *rights = {.cmsg_len = CMSG_LEN(descriptors.size_bytes()),
             .cmsg_level = SOL_SOCKET,
             .cmsg_type = SCM_RIGHTS};
  std::memcpy(CMSG_DATA(rights), message.numbers.data(), descriptors.size_bytes());
  datagram.header.msg_controllen = descriptors.empty() ? 0 : CMSG_SPACE(descriptors.size_bytes());
  return TEMP_FAILURE_RETRY(sendmsg(socket, &datagram.header, MSG_NOSIGNAL)) == sizeof message;
}

bool receive_descriptors(int socket, Handover& message, std::vector<Fd>& descriptors) {
  Datagram datagram(message);
  descriptors.clear();
  const ssize_t bytes = TEMP_FAILURE_RETRY(recvmsg(socket, &datagram.header, MSG_CMSG_CLOEXEC));
  if (bytes <= 0) return false;
  const cmsghdr* rights = CMSG_FIRSTHDR(&datagram.header);
  for (size_t at = 0; rights != nullptr && CMSG_LEN(at) < rights->cmsg_len; at += sizeof(int)) {
    int fd = -1;
    std::memcpy(&fd, CMSG_DATA(rights) + at, sizeof fd);
    descriptors.emplace_back(fd);
  }
  return bytes == sizeof message && descriptors.size() == message.count;
}

void wait_up_to(int socket, long seconds) {
  const timeval limit{.tv_sec = seconds};
  fcntl(socket, F_SETFL, 0);
  setsockopt(socket, SOL_SOCKET, SO_RCVTIMEO, &limit, sizeof limit);
  setsockopt(socket, SOL_SOCKET, SO_SNDTIMEO, &limit, sizeof limit);
}

}  // namespace pagelend::holder
