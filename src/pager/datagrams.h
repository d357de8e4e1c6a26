#pragma once

#include <optional>
#include <string>

#include "agent/protocol.h"
#include "os/fd.h"

namespace pagelend::pager {

/// A message of the job socket, with what came with it.
struct Parcel {
  job::Message message;
  std::string text;
  Fd fd;
};

/// Neither of these waits. They set errno on failure, to EAGAIN if it is worth trying again.
bool send_parcel(int socket, job::Message message, std::string_view text = {}, int fd = -1);
/// Without `takes_fd`, the kernel drops any descriptor, which unlike closing it waits for nobody.
std::optional<Parcel> receive_parcel(int socket, bool takes_fd = true);

}  // namespace pagelend::pager
