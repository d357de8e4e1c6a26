#include "files/mount/node_streams.h"

#include <poll.h>

#include "admin/unix_socket.h"
#include "heap/linux/datagrams.h"

namespace pagelend::mount {

Fd NodeStreams::connect() const try {
  const Fd link = connect_unix(run_dir_ / job::kSocketName, SOCK_SEQPACKET);
  pager::send_parcel(link.get(), {.kind = job::Kind::want_reads});
  pollfd answered{link.get(), POLLIN};
  poll(&answered, 1, reads::kSilenceSeconds * 1000);
  std::optional<pager::Parcel> answer = pager::receive_parcel(link.get());
  return answer ? std::move(answer->fd) : Fd();
} catch (const std::system_error&) {
  return {};
}

NodeStreams::Stream NodeStreams::take() {
  const Time began = Time::clock::now();
  std::unique_lock lock(mutex_);
  Stream stream;
  if (began < away_until_) return stream;
  if (!idle_.empty()) {
    stream = std::move(idle_.back());
    idle_.pop_back();
    return stream;
  }
  lock.unlock();
  stream.socket = connect();
  stream.client = reads::Client(stream.socket.get());
  lock.lock();
  if (!stream.socket) away_until_ = began + reads::kAwayFactor * (Time::clock::now() - began);
  return stream;
}

NodeStreams::Status NodeStreams::use(const std::function<Status(reads::Client&)>& ask) {
  Stream stream = take();
  const Status status = stream.socket ? ask(stream.client) : Status::lost;
  const std::scoped_lock lock(mutex_);
  status == Status::lost ? idle_.clear() : idle_.push_back(std::move(stream));
  return status;
}

}  // namespace pagelend::mount
