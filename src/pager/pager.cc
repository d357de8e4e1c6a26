#include "pager/pager.h"

#include <fcntl.h>
#include <sys/random.h>

#include "admin/listener.h"
#include "pager/jobs/job.h"
#include "pager/jobs/node_parts.h"
#include "pager/limits/allocations.h"

namespace pagelend {
namespace {

using job::Kind;
using pager::Channel;
using pager::DescriptorBudget;
using pager::Job;
using pager::NodeParts;
using pager::Parcel;
using pager::send_parcel;

constexpr size_t kMinCapPages = 256;

/// Whether another message follows it on its connection.
bool has_sequel(Kind kind) { return kind == Kind::want_device || kind == Kind::offer_seal; }

}  // namespace

/// Takes connections, and passes each to the job that it names.
class Pager::Lobby {
 public:
  Lobby(EventLoop& loop, Cache& cache, FileDisk& disk, SealOpener& seals,
        const std::filesystem::path& run_dir)
      : node_{.loop = loop, .cache = cache, .disk = disk, .seals = seals},
        device_(open("/dev/userfaultfd", O_RDWR | O_CLOEXEC)),
        listener_(loop, run_dir / job::kSocketName, SOCK_SEQPACKET,
                  {.accepted = [this](ClientSocket socket,
                                      const ucred& peer) { admit(std::move(socket), peer); },
                   .has_clients = [this] { return !jobs_.empty() || !visitors_.empty(); }}),
        reap_(loop.timers(), [this] { reap(); }) {}

  const PagerCounters& counters() const { return node_.counters; }
  const auto& jobs() const { return jobs_; }

 private:
  void admit(ClientSocket socket, const ucred& peer);
  void reap();
  void on_message(std::unique_ptr<Channel>& channel, Parcel& parcel);
  void start_job(std::unique_ptr<Channel> runner, const Parcel& request);

  NodeParts node_;
  pager::Allocations allocations_{node_.loop.timers(), node_.cache.memory.limit()};
  Fd device_;
  Listener listener_;
  std::map<const Channel*, std::unique_ptr<Channel>> visitors_;
  std::map<job::Token, std::unique_ptr<Job>> jobs_;
  std::vector<job::Token> over_;
  Timer reap_;
};

void Pager::Lobby::admit(ClientSocket socket, const ucred& peer) {
  DescriptorBudget::Ticket ticket = node_.descriptors.take(peer.uid, 1);
  if (!ticket) {
    send_parcel(socket.get(), {.kind = Kind::refused, .number = job::kNodeIsFull},
                "the user has too many processes on the node");
    return;
  }
  auto channel = std::make_unique<Channel>(node_.loop, node_.blocking, std::move(socket), peer,
                                           std::move(ticket));
  channel->set_handler([this, key = channel.get()](Parcel* parcel) {
    std::unique_ptr<Channel>& visitor = visitors_.at(key);
    if (parcel != nullptr) on_message(visitor, *parcel);
    if (parcel == nullptr || !visitor || !has_sequel(parcel->message.kind) ||
        visitor->has_unsent()) {
      visitors_.erase(key);
    }
  });
  visitors_.emplace(channel.get(), std::move(channel));
}

void Pager::Lobby::reap() {
  for (const job::Token& token : std::exchange(over_, {})) jobs_.erase(token);
}

void Pager::Lobby::on_message(std::unique_ptr<Channel>& channel, Parcel& parcel) {
  const job::Message& message = parcel.message;
  if (message.kind == Kind::start) return start_job(std::move(channel), parcel);
  const auto found = jobs_.find(message.token);
  if (found == jobs_.end()) return channel->refuse("its job is over");
  Job& job = *found->second;
  switch (message.kind) {
    case Kind::want_device:
      return channel->send({.kind = Kind::accepted}, {}, device_.get());
    case Kind::join:
    case Kind::join_raw:
      if (!pager::is_userfaultfd(parcel.fd.get()))
        return channel->refuse("no userfaultfd reached the node");
      return job.join(channel, std::move(parcel.fd),
                      {message.number, message.kind == Kind::join_raw});
    case Kind::claim:
      return job.claim(channel, message.process);
    case Kind::offer_seal:
      return job.offer_seal(message.process, parcel.fd);
    case Kind::offer_file:
      return job.offer_file(std::move(channel), message.process, std::move(parcel.fd),
                            message.number);
    case Kind::offer_import:
      return job.offer_import(std::move(channel), message.process, std::move(parcel.fd),
                              message.number);
    case Kind::note:
      return job.note(parcel.text);
    case Kind::unrestricted_ring:
      return job.fail(
          "it has an io_uring ring that was made behind the agent's back, and could empty an "
          "evicted page unseen; make rings through liburing or the C library");
    default:
      return channel->refuse("the node does not know this request");
  }
}

void Pager::Lobby::start_job(std::unique_ptr<Channel> runner, const Parcel& request) {
  job::Token token;
  must(getrandom(&token, sizeof token, 0), "getrandom");
  const std::string step = request.text.substr(0, request.text.find('\n'));
  auto caps = allocations_.around(runner->peer(), step, request.message.process);
  if (request.message.number != 0) {
    caps.push_back(std::make_shared<pager::Allocation>(
        node_.loop.timers(), std::max(request.message.number / kPageBytes, kMinCapPages)));
  }
  jobs_.emplace(token,
                std::make_unique<Job>(node_, std::move(runner), token, std::move(caps), [=, this] {
                  over_.push_back(token);
                  reap_.soon();
                }));
  jobs_.at(token)->describe(request.text);
}

Pager::Pager(EventLoop& loop, Cache& cache, FileDisk& disk, SealOpener& seals,
             const std::filesystem::path& run_dir)
    : lobby_(std::make_unique<Lobby>(loop, cache, disk, seals, run_dir)) {}

Pager::~Pager() = default;

const PagerCounters& Pager::counters() const { return lobby_->counters(); }

std::vector<JobFacts> Pager::jobs() {
  std::vector<JobFacts> facts;
  for (const auto& [token, job] : lobby_->jobs()) facts.push_back(job->facts());
  return facts;
}

}  // namespace pagelend
