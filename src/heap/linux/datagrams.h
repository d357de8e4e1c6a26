#pragma once

#include <optional>
#include <string>

#include "abi/protocol.h"
#include "os/client_socket.h"

namespace pagelend::pager {

/// A message of the job socket, with what came with it.
struct Parcel {
  job::Message message;
  std::string text;
  Fd fd;
  /// It came with too many descriptors, and nothing more can be read from its socket.
  bool has_excess = false;
};

/// None of these waits. They set errno on failure, to EAGAIN if it is worth trying again.
bool send_parcel(int socket, job::Message message, std::string_view text = {}, int fd = -1);
std::optional<Parcel> receive_parcel(int socket);
std::optional<Parcel> receive_parcel(ClientSocket& socket, bool takes_fd);

/// The value of job::kTokenVariable.
inline std::string to_text(const job::Token& token) {
  return fmt::format("{:016x}{:016x}", token.high, token.low);
}

}  // namespace pagelend::pager
