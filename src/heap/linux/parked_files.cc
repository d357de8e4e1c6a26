#include "heap/linux/parked_files.h"

#include <sys/socket.h>

#include <cstring>

#include "os/inherit_descriptor.h"

namespace pagelend::pager {
namespace {

/// The kernel's SCM_MAX_FD.
constexpr size_t kMaxFilesAMessage = 253;
/// The socket holds at least 270 messages, and the largest job's files fill 65.
constexpr size_t kMessagesBetweenRenewals = 32;

bool send_files(int socket, std::span<const int> files) {
  alignas(cmsghdr) char rights[CMSG_SPACE(kMaxFilesAMessage * sizeof(int))] = {};
  const msghdr message{.msg_control = rights, .msg_controllen = CMSG_SPACE(files.size_bytes())};
  cmsghdr* header = CMSG_FIRSTHDR(&message);
  *header = {
      .cmsg_len = CMSG_LEN(files.size_bytes()), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
  std::memcpy(CMSG_DATA(header), files.data(), files.size_bytes());
  return sendmsg(socket, &message, MSG_DONTWAIT | MSG_NOSIGNAL) == 0;
}

}  // namespace

ParkedFiles::ParkedFiles(BlockingCalls blocking, const kept::Place& place) : blocking_(blocking) {
  uint64_t messages = 0;
  if (place.earlier) {
    const auto earlier = place.earlier->the<kept::ParkedFiles>();
    sender_ = inherit_descriptor(earlier, earlier->descriptors[0]);
    receiver_ = std::make_shared<Fd>(inherit_descriptor(earlier, earlier->descriptors[1]));
    messages = earlier->messages;
    // The earlier count must stay true until the loop runs, since another daemon may start from it.
    dropping_ = true;
    blocking_.run([] {}, lifetime_.guard([this] { dropping_ = false; }));
  } else {
    int ends[2] = {-1, -1};
    socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends);
    sender_ = Fd(ends[0]);
    receiver_ = std::make_shared<Fd>(ends[1]);
  }
  record_ = {place.owner, {{sender_.get(), receiver_->get()}, messages}};
  // Closing a file that the user had sent us could block.
  shutdown(sender_.get(), SHUT_RD);
}

bool ParkedFiles::add(std::span<const int> files) {
  for (size_t count = 0; !files.empty(); files = files.subspan(count), ++record_->messages) {
    count = std::min(files.size(), kMaxFilesAMessage);
    if (!send_files(sender_.get(), files.first(count))) return false;
  }
  return true;
}

bool ParkedFiles::is_due_for_renewal() const {
  return !dropping_ && record_->messages >= messages_after_renewal_ + kMessagesBetweenRenewals;
}

// Receiving takes a lock that the user can hold, so the blocking pool does it.
bool ParkedFiles::keep_only(std::span<const int> files) {
  const size_t old = std::exchange(record_->messages, 0);
  if (!add(files)) return false;
  messages_after_renewal_ = record_->messages;
  dropping_ = true;
  const auto drop = [old, receiver = receiver_] {
    for (size_t i = 0; i < old; ++i) recv(receiver->get(), nullptr, 0, MSG_DONTWAIT);
  };
  blocking_.run(drop, lifetime_.guard([this] { dropping_ = false; }));
  return true;
}

}  // namespace pagelend::pager
