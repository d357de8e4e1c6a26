#include "files/reads/client.h"

#include <sys/stat.h>

#include <algorithm>

#include "agent/base/system.h"
#include "agent/protocol.h"

namespace pagelend::reads {
namespace {

using agent::sys;
using Status = Client::Status;

constexpr int kWaitsASecond = 10;

}  // namespace

uint64_t inode_of_socket(int fd) {
  struct stat status{};
  return sys(SYS_fstat, fd, &status) == 0 && S_ISSOCK(status.st_mode) ? status.st_ino : 0;
}

Client::Client(int socket, bool knows_all_verbs, uint64_t inode)
    : socket_(socket), inode_(inode), knows_all_verbs_(knows_all_verbs) {
  const timeval wait{.tv_usec = 1'000'000 / kWaitsASecond};
  sys(SYS_setsockopt, socket_, SOL_SOCKET, SO_RCVTIMEO, &wait, sizeof wait);
}

int Client::socket() const {
  const int number = __atomic_load_n(&socket_, __ATOMIC_SEQ_CST);
  return inode_ == 0 || inode_of_socket(number) == inode_ ? number : -1;
}

// A failure shows in `receive`.
void Client::send(Request request, int fd) const {
  job::Message message{.kind = job::Kind::want_reads};
  job::Datagram datagram(message, reinterpret_cast<char*>(&request), sizeof request);
  if (sys(SYS_sendmsg, socket(), datagram.to_send(fd), MSG_NOSIGNAL | MSG_DONTWAIT) !=
      sizeof message + sizeof request) {
    sys(SYS_shutdown, socket(), SHUT_RDWR);
  }
}

Status Client::receive(std::span<std::byte>& buffer, Waiter* waiter) const {
  for (int waits = 0; !buffer.empty();) {
    const long got = sys(SYS_recvfrom, socket(), buffer.data(), buffer.size(), 0, 0, 0);
    if (got > 0) {
      buffer = buffer.subspan(static_cast<size_t>(got));
      waits = 0;
    } else if (got == -EAGAIN && ++waits < kSilenceSeconds * kWaitsASecond) {
      if (waiter != nullptr) waiter->waits();
    } else if (got != -EINTR) {
      return got == -EFAULT ? Status::bad_buffer : Status::lost;
    }
  }
  return Status::ok;
}

Status Client::receive(Answer& answer, Waiter* waiter) const {
  do {
    std::span<std::byte> bytes = std::as_writable_bytes(std::span(&answer, 1));
    if (receive(bytes, waiter) != Status::ok) return Status::lost;
  } while (answer.kind == Answer::Kind::waiting);
  if (answer.kind == Answer::Kind::refused) return Status::refused;
  return answer.kind == Answer::Kind::damaged ? Status::damaged : Status::ok;
}

Status Client::take(std::span<std::byte>& buffer, Waiter* waiter) {
  if (next_ == answered_) {
    Answer answer;
    if (const Status status = receive(answer, waiter); status != Status::ok) {
      asked_ = next_;
      return status;
    }
    if (answer.kind != Answer::Kind::data || !is_at(answer.handle, answer.offset))
      return Status::lost;
    answered_ += answer.bytes;
  }
  std::span<std::byte> part = buffer.first(std::min(buffer.size(), answered_ - next_));
  const Status status = receive(part, waiter);
  const auto got = static_cast<size_t>(part.data() - buffer.data());
  buffer = buffer.subspan(got);
  next_ += got;
  return status;
}

Status Client::skip_unread(Waiter* waiter) {
  // Nobody reads it, so all threads share it.
  static std::byte bin[16 << 10];
  while (next_ < asked_) {
    std::span<std::byte> part = bin;
    if (take(part, waiter) >= Status::bad_buffer) return Status::lost;
  }
  return Status::ok;
}

void Client::show(int file, int seal, bool is_named, const Sha256& fingerprint) {
  if (seal >= 0) send({Request::Verb::seal}, seal);
  send({.verb = is_named ? Request::Verb::open_named : Request::Verb::open,
        .fingerprint = fingerprint},
       file);
}

void Client::show_for(uint32_t user, int file, int seal) {
  if (seal >= 0) send({Request::Verb::seal}, seal);
  send({.verb = Request::Verb::open_for, .bytes = user}, file);
}

Status Client::judge(Handle handle, Waiter* waiter) {
  if (!knows_all_verbs_) return Status::refused;
  send({Request::Verb::judge, handle});
  Answer answer;
  return skip_unread(waiter) == Status::ok ? receive(answer, waiter) : Status::lost;
}

Status Client::digests(Handle handle, uint64_t group, std::span<std::byte> buffer, Waiter* waiter) {
  if (!knows_all_verbs_) return Status::damaged;
  if (skip_unread(waiter) != Status::ok) return Status::lost;
  send({Request::Verb::digests, handle, group});
  Answer answer;
  if (const Status status = receive(answer, waiter); status != Status::ok) return status;
  if (answer.bytes == 0) return Status::damaged;
  return answer.bytes == buffer.size() ? receive(buffer, waiter) : Status::lost;
}

Status Client::opened(Handle& handle, uint64_t file_bytes, Waiter* waiter) {
  Answer answer;
  Status status = skip_unread(waiter);
  if (status == Status::ok) status = receive(answer, waiter);
  refusal_ = status == Status::refused ? answer.bytes : 0;
  if (status != Status::ok) return status;
  if (answer.kind != Answer::Kind::opened) return Status::lost;
  if (answer.offset != file_bytes) {
    close(answer.handle);
    return Status::refused;
  }
  handle = answer.handle;
  fingerprint_ = answer.fingerprint;
  return Status::ok;
}

Status Client::read(Handle handle, uint64_t offset, std::span<std::byte> buffer, uint64_t more,
                    Waiter* waiter) {
  Status status = Status::ok;
  if (!is_at(handle, offset)) {
    status = skip_unread(waiter);
    handle_ = handle;
    first_ = next_ = answered_ = asked_ = offset;
  }
  while (status == Status::ok && !buffer.empty()) {
    if (next_ == asked_) {
      asked_ += buffer.size() + more;
      send({Request::Verb::read, handle, next_, asked_ - next_});
    }
    status = take(buffer, waiter);
  }
  return status;
}

}  // namespace pagelend::reads
