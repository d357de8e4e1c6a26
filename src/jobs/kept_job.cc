#include "jobs/kept_job.h"

#include <sys/socket.h>

#include "heap/linux/datagrams.h"
#include "heap/linux/keeper_mark.h"

namespace pagelend::pager {
namespace {

/// A keeper sends only a few, but its user could send any number.
constexpr int kMaxMessages = 1024;

}  // namespace

KeptJob::KeptJob(const kept::Found<kept::Job>& job, const std::function<int(int32_t)>& descriptor)
    : keeper(descriptor(job->descriptors[0])), token{job->token[0], job->token[1]} {
  if (const auto parked = job.newest<kept::ParkedFiles>(); parked && (*parked)->descriptors[1] >= 0)
    parked_files = descriptor((*parked)->descriptors[1]);
}

void KeptJob::release_if_finished() const {
  bool has_finished = false;
  job::Message message;
  // One that is left unread would reset the connection, and hide the report.
  for (int left = kMaxMessages;
       left > 0 && recv(keeper, &message, sizeof message, MSG_DONTWAIT) == sizeof message; --left) {
    has_finished |= message.kind == job::Kind::finish;
  }
  if (has_finished) send_parcel(keeper, {.kind = job::Kind::report});
}

void KeptJob::refuse(std::string_view reason) const {
  send_parcel(keeper, {.kind = job::Kind::refused}, reason);
}

void KeptJob::end() const {
  shutdown(keeper, SHUT_RDWR);
  ucred peer{};
  socklen_t bytes = sizeof peer;
  if (getsockopt(keeper, SOL_SOCKET, SO_PEERCRED, &peer, &bytes) == 0)
    halt_job(parked_files, peer.uid);
}

}  // namespace pagelend::pager
