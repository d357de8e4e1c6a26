#include "files/mount/node_streams.h"

#include <poll.h>

#include "heap/linux/datagrams.h"
#include "os/shared_file.h"
#include "os/unix_socket.h"

namespace pagelend::mount {
namespace {

/// Throws std::system_error unless the node accepts in time. Gives the answer's descriptor.
Fd await_acceptance(const Fd& link) {
  pollfd answered{link.get(), POLLIN};
  poll(&answered, 1, reads::kSilenceSeconds * 1000);
  std::optional<pager::Parcel> answer = pager::receive_parcel(link.get());
  must(answer && answer->message.kind == job::Kind::accepted ? 0 : -1, "the node has not accepted");
  return std::move(answer->fd);
}

}  // namespace

/// The node keeps the lanes for as long as `link` is open.
struct NodeStreams::Shared {
  explicit Shared(Fd asked) : link(std::move(asked)) {}

  Fd link;
  Mapping page{await_acceptance(link).get(), sizeof(reads::JobPage), PROT_READ | PROT_WRITE};
  Mapping lanes{await_acceptance(link).get(), sizeof(reads::Lanes), PROT_READ | PROT_WRITE};
};

Fd NodeStreams::connect() const {
  return connect_unix(run_dir_ / job::kSocketName, SOCK_SEQPACKET);
}

std::vector<NodeStreams::Stream> NodeStreams::ask_for_lanes() const try {
  Fd link = connect();
  pager::send_parcel(link.get(), {.kind = job::Kind::want_reads});
  const auto shared = std::make_shared<Shared>(std::move(link));
  const reads::Connection connection{shared->lanes.at<reads::Lanes>(0),
                                     shared->page.at<reads::JobPage>(0)};
  std::vector<Stream> streams;
  streams.reserve(reads::kLanes);
  for (size_t lane = 0; lane < reads::kLanes; ++lane)
    streams.push_back({shared, {connection, lane}});
  return streams;
} catch (const std::system_error&) {
  return {};
}

NodeStreams::Stream NodeStreams::take() {
  const Time began = Time::clock::now();
  std::unique_lock lock(mutex_);
  if (began < away_until_) return {};
  if (idle_.empty()) {
    lock.unlock();
    const std::vector<Stream> more = ask_for_lanes();
    lock.lock();
    idle_.insert(idle_.begin(), more.begin(), more.end());
    if (more.empty()) {
      away_until_ = began + reads::kAwayFactor * (Time::clock::now() - began);
      return {};
    }
  }
  Stream stream = std::move(idle_.back());
  idle_.pop_back();
  return stream;
}

NodeStreams::Status NodeStreams::use(const std::function<Status(reads::Client&)>& ask) {
  Stream stream = take();
  const Status status = stream.client.is_served() ? ask(stream.client) : Status::lost;
  const std::scoped_lock lock(mutex_);
  status == Status::lost ? idle_.clear() : idle_.push_back(std::move(stream));
  return status;
}

bool NodeStreams::show(reads::Client& client, const reads::Request& request, int file,
                       int seal) const try {
  const job::Message message = client.show(request);
  const Fd link = connect();
  if (seal >= 0) pager::send_parcel(link.get(), reads::for_seal(message), {}, seal);
  pager::send_parcel(link.get(), message, {}, file);
  await_acceptance(link);
  return true;
} catch (const std::system_error&) {
  return false;
}

}  // namespace pagelend::mount
