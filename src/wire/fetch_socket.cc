#include "wire/fetch_socket.h"

#include <fcntl.h>
#include <linux/filter.h>

#include "wire/envelope.h"
#include "wire/udp_socket.h"

namespace pagelend {

// The first socket shares its port only now. It was bound without that, which fails if another
// daemon has the port.
FetchSocket::FetchSocket(const Fd& first) {
  const int yes = 1;
  must(setsockopt(first.get(), SOL_SOCKET, SO_REUSEPORT, &yes, sizeof yes), "SO_REUSEPORT");
  fd_ = bind_udp(address_of(first), Port::shared);
  must(set_steering(true) ? 0 : -1, "cannot steer fetches");
  const timeval most{.tv_usec = 50'000};
  must(setsockopt(fd(), SOL_SOCKET, SO_RCVTIMEO, &most, sizeof most), "SO_RCVTIMEO");
  must(fcntl(fd(), F_SETFL, 0), "fcntl");
}

void FetchSocket::set_dscp(int dscp) const { pagelend::set_dscp(fd_, dscp); }

// The filter gives the number of a socket, in the order in which they were bound.
bool FetchSocket::set_steering(bool steers) {
  constexpr uint32_t kStart = kProtocolVersion << 8U | static_cast<uint8_t>(Envelope::Kind::fetch);
  std::array<sock_filter, 4> code{
      {BPF_STMT(BPF_LD | BPF_H | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, kStart, 0, 1),
       BPF_STMT(BPF_RET | BPF_K, steers ? 1U : 0U), BPF_STMT(BPF_RET | BPF_K, 0)}};
  const sock_fprog filter{code.size(), code.data()};
  return setsockopt(fd(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &filter, sizeof filter) == 0;
}

// It fails for a socket that is not connected, but takes effect.
void FetchSocket::shut_down() const { shutdown(fd(), SHUT_RD); }

}  // namespace pagelend
