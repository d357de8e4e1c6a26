#pragma once

// What a holder says to the next daemon, which may be of a later release. Each datagram is one of
// these, with as many descriptors as it numbers. The first has the file of records and the file of
// frames, and the last has none.

#include <sys/socket.h>

#include <array>
#include <span>
#include <vector>

#include "core/kept/format.h"
#include "os/fd.h"

namespace pagelend::holder {

inline constexpr const char* kSocketName = "holder.sock";

struct Handover {
  static constexpr size_t kMaxDescriptors = 250;

  uint32_t format = kept::kFormat;
  uint32_t count = 0;
  /// What the earlier daemon called them.
  std::array<int32_t, kMaxDescriptors> numbers{};
};

/// These two wait. They are false if the connection has ended or its time limit has passed.
bool send_descriptors(int socket, std::span<const int> descriptors);
bool receive_descriptors(int socket, Handover& message, std::vector<Fd>& descriptors);

/// Makes the socket's calls wait, each for at most this many seconds.
void wait_up_to(int socket, long seconds);

}  // namespace pagelend::holder
