#include "files/reads/server.h"

#include <fcntl.h>
#include <sys/random.h>

#include "agent/protocol.h"

namespace pagelend::reads {
namespace {

using Kind = Answer::Kind;
using Verb = Request::Verb;

/// Read-ahead yields to faults on the disk, until its reader has waited for a tick or two.
constexpr Duration kTick = 100ms;
/// It waits so long only for a load, which hurrying would double.
constexpr Duration kBetweenHurries = 10ms;
/// Pages that nobody comes for stay once or twice this long.
constexpr uint64_t kTicksUnwanted = 10;
/// Enough for a hard disk's queue. Fetches that wait for longer would not wait for their load.
constexpr size_t kMostAheadPages = (size_t{6} << 20U) / kPageBytes;
/// What a reader gets at a time while others hold all that may be staged, as when they hang.
constexpr PageIndex kFewPages = 4;
/// Reads of the disk are aligned to this.
constexpr PageIndex kSpanPages = Backing::kMaxReadPages;
/// The kernel doubles it, so one answer can be sent while the last is read.
constexpr int kSocketBytes = kRunPages * kPageBytes;

PageIndex page_of(uint64_t offset) { return static_cast<PageIndex>(offset / kPageBytes); }
PageIndex pages_before(uint64_t end) { return page_of(end + kPageBytes - 1); }

}  // namespace

struct Server::Opening {
  const Stream* opener;
  uid_t user;
  pager::DescriptorBudget::Ticket ticket;
  std::shared_ptr<pager::Index> index;
  /// Null until the first read.
  std::unique_ptr<StagedPages> pages;
};

struct Server::Stream {
  Stream(ClientSocket end, uid_t owner) : socket(std::move(end)), user(owner) {}

  uint64_t end() const { return request.offset + request.bytes; }
  /// Those of the next answer end here.
  PageIndex end_of_pages() const { return pages_before(answered); }

  /// The last answer waits for room. A reader that is inside another is cut off.
  void finish(std::optional<Answer> last = {}) {
    unsent = last && !say(*last) ? last : std::nullopt;
    if (unsent && (is_in_answer || errno != EAGAIN)) shutdown(socket.get(), SHUT_RDWR);
    reading = nullptr;
    is_waiting = false;
    watch->set_events(unsent ? EPOLLOUT : EPOLLIN);
  }
  bool say(const Answer& answer) const {
    return !is_in_answer &&
           send(socket.get(), &answer, sizeof answer, MSG_NOSIGNAL) == sizeof answer;
  }
  void wait() {
    is_waiting = true;
    watch->set_events(0);
  }
  /// Sends the rest of one answer, or of as much as fits. If it cannot, it sees to what follows.
  bool send_pages(uint64_t& sent_bytes);

  ClientSocket socket;
  uid_t user;
  pager::Reader reader;
  pager::DescriptorBudget::Ticket ticket;
  std::optional<Watch> watch;
  std::shared_ptr<Fd> seal;

  Request request;
  std::shared_ptr<Opening> reading;
  /// What the reader will probably ask for next.
  uint64_t expected_bytes = 0;
  /// The next byte to send, and where the answer ends that has it.
  uint64_t next = 0;
  uint64_t answered = 0;
  bool is_in_answer = false;
  std::optional<Answer> unsent;
  /// For the node, and not for the reader.
  bool is_waiting = false;
  uint64_t ticks_waited = 0;
  Lifetime lifetime;
};

bool Server::Stream::send_pages(uint64_t& sent_bytes) {
  Answer head{Kind::data, static_cast<uint32_t>(answered - next), request.handle, next};
  const size_t head_bytes = is_in_answer ? 0 : sizeof head;
  std::array<iovec, kRunPages + 1> parts{{{&head, head_bytes}}};
  msghdr message{.msg_iov = parts.data(), .msg_iovlen = 1};
  for (uint64_t at = next; at < answered; at += parts.at(message.msg_iovlen++).iov_len) {
    const StagedPages::Page* staged = reading->pages->find(page_of(at));
    if (staged == nullptr || staged->empty()) {
      if (staged != nullptr) reading->pages->drop(page_of(at));
      staged == nullptr ? wait() : finish(Answer{Kind::damaged});
      return false;
    }
    const Bytes rest = Bytes(*staged).subspan(at % kPageBytes);
    parts.at(message.msg_iovlen) = {const_cast<std::byte*>(rest.data()),
                                    std::min(rest.size(), answered - at)};
  }
  const ssize_t sent = sendmsg(socket.get(), &message, MSG_NOSIGNAL);
  is_waiting = false;
  ticks_waited = 0;
  if (sent > static_cast<ssize_t>(head_bytes)) {
    const PageIndex first = page_of(next);
    next += static_cast<size_t>(sent) - head_bytes;
    sent_bytes += static_cast<size_t>(sent) - head_bytes;
    is_in_answer = next < answered;
    for (PageIndex page = first; page < page_of(next); ++page) reading->pages->drop(page);
  }
  if (next < answered) watch->set_events(EPOLLOUT);
  return next == answered;
}

Server::Server(EventLoop& loop, Memory& memory, pager::Indexes& indexes,
               pager::BlockingPool& blocking, pager::DescriptorBudget& descriptors,
               uint64_t& sent_bytes, const kept::Estate* /*earlier*/)
    : loop_(loop),
      memory_(memory),
      indexes_(indexes),
      blocking_(blocking),
      descriptors_(descriptors),
      sent_bytes_(sent_bytes),
      pages_arrived_(loop.timers(),
                     [this] {
                       for (const auto& stream : streams_) {
                         if (stream->reading && stream->is_waiting) go_on(*stream);
                       }
                     }),
      hurry_(loop.timers(), [this] { hurry_awaited(); }),
      tick_(loop.timers(), [this] { tick(); }) {}

Server::~Server() = default;

Fd Server::add_stream(pager::Reader reader, const std::function<ClientSocket(Fd)>& adopt) {
  const uid_t user = reader.rights.user;
  const auto earlier =
      std::ranges::count_if(streams_, [user](const auto& each) { return each->user == user; });
  pager::DescriptorBudget::Ticket ticket = descriptors_.take_for_stream(user, earlier);
  std::array<int, 2> ends{};
  if (!ticket || socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0) return {};
  fcntl(ends[0], F_SETFL, O_NONBLOCK);
  setsockopt(ends[0], SOL_SOCKET, SO_SNDBUF, &kSocketBytes, sizeof kSocketBytes);
  Stream& stream = *streams_.emplace_back(std::make_unique<Stream>(adopt(Fd(ends[0])), user));
  stream.ticket = std::move(ticket);
  stream.reader = std::move(reader);
  stream.watch.emplace(loop_, ends[0], EPOLLIN,
                       [this, &stream](uint32_t events) { on_ready(stream, events); });
  return Fd(ends[1]);
}

void Server::on_ready(Stream& stream, uint32_t events) {
  tick_.no_later_than(loop_.timers().now() + kTick);
  if (events == EPOLLOUT) return stream.unsent ? stream.finish(stream.unsent) : go_on(stream);
  if (events != EPOLLIN || !take_request(stream)) end(stream);
}

void Server::end(const Stream& stream) {
  std::erase_if(openings_, [&](const auto& each) { return each.second->opener == &stream; });
  std::erase_if(streams_, [&](const auto& each) { return each.get() == &stream; });
}

bool Server::take_request(Stream& stream) {
  // ClientSocket consumes only the first part of a message.
  struct {
    job::Message message;
    Request request;
  } whole;
  job::Datagram datagram(whole.message, nullptr, 0);
  msghdr& header = *datagram.to_receive(blocking_.has_room(stream.user));
  header.msg_iov[0] = {&whole, sizeof whole};
  const ssize_t bytes = stream.socket.receive(header);
  if (bytes < 0 && errno == EAGAIN) return true;
  Fd fd(datagram.received_fd());
  const bool is_sound = bytes == sizeof whole && whole.message.version == job::kProtocolVersion;
  const Verb verb = is_sound ? whole.request.verb : Verb::close;
  if (verb == Verb::seal) {
    stream.seal = blocking_.keep(stream.user, std::move(fd));
  } else if (verb == Verb::open || verb == Verb::open_named || verb == Verb::open_for) {
    open(stream, std::move(fd), whole.request);
  } else {
    blocking_.close(stream.user, std::move(fd));
    const auto found = openings_.find(whole.request.handle);
    const bool is_users = found != openings_.end() && found->second->user == stream.user;
    if (verb == Verb::read) {
      stream.reading = is_users ? found->second : nullptr;
      start_read(stream, whole.request);
    } else if (!is_users) {
      if (verb != Verb::close) stream.finish(Answer{Kind::refused});
    } else if (verb == Verb::judge) {
      judge(stream, *found->second);
    } else if (verb == Verb::digests) {
      send_digests(stream, *found->second, whole.request.offset);
    } else {
      openings_.erase(found);
    }
  }
  return is_sound;
}

void Server::open(Stream& stream, Fd file, const Request& request) {
  const auto opened = [this, &stream, is_agents = request.verb != Verb::open_for](
                          const std::shared_ptr<pager::Index>& index, const auto& why_not) {
    const Answer no_room{Kind::refused, Answer::kNoRoom};
    if (why_not == pager::Indexes::kNoRoom) return stream.finish(no_room);
    if (!index)
      return stream.finish(
          Answer{Kind::refused, why_not == kOpenForWriting ? Answer::kHasWriter : 0});
    // An opening has no descriptor of its own, but counting one bounds their number. An agent can
    // read and check a local file alone, so that takes none of those for paging large ones.
    const bool is_needed = !is_agents || index->seal().is_on_server();
    auto ticket = descriptors_.take_for_file(stream.user, 1, is_needed ? index->bytes() : 0);
    if (!ticket && is_needed) return stream.finish(no_room);
    const Seal& seal = index->seal();
    Handle handle = 0;
    if (ticket) {
      // A handle of an earlier daemon must not name another file here.
      must(getrandom(&handle, sizeof handle, 0), "getrandom");
      openings_[handle] =
          std::make_shared<Opening>(Opening{&stream, stream.user, std::move(ticket), index});
    }
    stream.finish(Answer{Kind::opened, 0, handle, index->bytes(),
                         seal.has_digests() ? seal.sealed_fingerprint() : Sha256{}});
  };
  const std::shared_ptr<Fd> seal = std::exchange(stream.seal, nullptr);
  stream.wait();
  pager::Indexes::Request shown{std::move(file), seal ? std::move(*seal) : Fd(), stream.user,
                                request.verb != Verb::open};
  if (request.verb == Verb::open_for) {
    shown.caller = static_cast<uid_t>(request.bytes);
  } else {
    shown.reader = stream.reader;
    // It gets no handle then, but it does get the node's verdict on the file.
    shown.may_overdraw = true;
    if (tag_of(request.fingerprint) != 0) shown.fingerprint = request.fingerprint;
  }
  indexes_.open(std::move(shown), stream.lifetime.guard(opened));
}

void Server::judge(Stream& stream, const Opening& opening) {
  const auto answer = [&stream](ChangeWatch::Verdict verdict) {
    using enum ChangeWatch::Verdict;
    if (verdict == unknown) return stream.finish(Answer{Kind::refused});
    stream.finish(Answer{verdict == unchanged ? Kind::opened : Kind::damaged});
  };
  stream.wait();
  indexes_.consult(*opening.index, stream.user, std::mem_fn(&Seal::judge_file),
                   stream.lifetime.guard(answer));
}

void Server::send_digests(Stream& stream, const Opening& opening, uint64_t group) {
  const auto answer = [&stream](const std::vector<Sha256>& digests) {
    const Bytes bytes = std::as_bytes(std::span(digests));
    if (!stream.say({Kind::data, static_cast<uint32_t>(bytes.size())}) ||
        send(stream.socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL) != std::ssize(bytes)) {
      shutdown(stream.socket.get(), SHUT_RDWR);
    }
    stream.finish();
  };
  stream.wait();
  indexes_.consult(
      *opening.index, stream.user,
      [group](const Seal& seal) { return seal.digests_by_any_means(group); },
      stream.lifetime.guard(answer));
}

void Server::start_read(Stream& stream, const Request& request) {
  const uint64_t size = stream.reading ? stream.reading->index->bytes() : 0;
  if (request.offset >= size || request.bytes > size - request.offset)
    return stream.finish(Answer{Kind::refused});
  if (Opening& opening = *stream.reading; !opening.pages) {
    opening.pages = std::make_unique<StagedPages>(
        memory_, std::shared_ptr<PageSet>(opening.index, &opening.index->pages()), staged_,
        [this] { pages_arrived_.soon(); });
  }
  stream.request = request;
  stream.next = stream.answered = request.offset;
  stream.expected_bytes = 8 * passes_.note(request, loop_.timers().now());
  go_on(stream);
}

// The passes share an eighth of the node while that is free, and a sixteenth otherwise.
void Server::ask_for_pages(const Stream& stream) {
  const size_t limit = memory_.limit();
  const size_t for_all = std::clamp(memory_.room() + staged_, limit / 16, limit / 8);
  const auto lead = static_cast<PageIndex>(
      staged_ < limit / 4 ? std::min(for_all / passes_.count(loop_.timers().now()), kMostAheadPages)
                          : 0);
  const PageIndex first = page_of(stream.next);
  const PageIndex unit = lead >= 2 * kSpanPages ? kSpanPages : kRunPages;
  const PageIndex wanted = pages_before(stream.end() + stream.expected_bytes);
  const bool is_long = wanted - page_of(stream.request.offset) >= kSpanPages;
  const PageIndex end =
      std::min({(first + lead) / unit * unit, is_long ? (wanted + unit - 1) / unit * unit : wanted,
                pages_before(stream.reading->index->bytes())});
  StagedPages& pages = *stream.reading->pages;
  pages.ask(first, stream.end_of_pages(), is_long ? Urgency::ahead : Urgency::fault);
  // A later request may have taken its pages already.
  const bool leads = passes_.leads(stream.request, loop_.timers().now());
  pages.ask(stream.end_of_pages(), leads ? end : std::min(end, pages_before(stream.end())),
            Urgency::ahead);
}

void Server::go_on(Stream& stream) {
  do {
    if (stream.next == stream.end()) {
      drop_last_page(stream);
      return stream.finish();
    }
    const PageIndex first = page_of(stream.next);
    if (stream.next < stream.answered) {
      // Another reader may have taken them.
      stream.reading->pages->ask(first, stream.end_of_pages(), Urgency::fault);
      continue;
    }
    const PageIndex unit = staged_ < memory_.limit() / 4 ? kRunPages : kFewPages;
    stream.answered = std::min(stream.end(), uint64_t{first / unit + 1} * unit * kPageBytes);
    ask_for_pages(stream);
  } while (stream.send_pages(sent_bytes_));
  if (stream.is_waiting) hurry_.no_later_than(loop_.timers().now() + kBetweenHurries);
}

// A read that ends inside a page leaves it for the next, which may never come.
void Server::drop_last_page(const Stream& stream) {
  const size_t most = memory_.limit() / (stream.expected_bytes > 0 ? 4 : 32);
  StagedPages& pages = *stream.reading->pages;
  if (staged_ > most && pages.find(page_of(stream.next)) != nullptr)
    pages.drop(page_of(stream.next));
}

void Server::hurry_awaited() {
  for (const auto& stream : streams_) {
    if (!stream->is_waiting || !stream->reading || stream->ticks_waited >= 2) continue;
    if (stream->reading->index->seal().is_on_server()) continue;  // As in `tick`.
    hurry_.no_later_than(loop_.timers().now() + kBetweenHurries);
    const PageIndex first = page_of(stream->next);
    const SharedSet* set = stream->reading->index->shared();
    if (set != nullptr && !set->awaits_load(first))
      stream->reading->pages->hurry(first, stream->end_of_pages());
  }
}

void Server::tick() {
  const bool is_due = ++ticks_ % kTicksUnwanted == 0;
  bool has_work = staged_ > 0;
  for (const auto& stream : streams_) {
    // An answer needs all its pages at once, however long the last of them takes.
    if (is_due && stream->is_waiting && stream->reading)
      stream->reading->pages->ask(page_of(stream->next), stream->end_of_pages(), Urgency::fault);
    // Its handle may have been closed.
    if (is_due && stream->reading.use_count() == 1) stream->reading->pages->drop_unwanted();
    if (!stream->is_waiting) continue;
    has_work = true;
    if (is_due) stream->say({});
    // A hurried page of a server's file would not wait for the node that is loading it.
    if (++stream->ticks_waited < 2 || !stream->reading ||
        stream->reading->index->seal().is_on_server())
      continue;
    const PageIndex first = page_of(stream->next);
    stream->reading->pages->hurry(first, (first / kSpanPages + 1) * kSpanPages);
  }
  if (is_due) {
    for (const auto& [handle, opening] : openings_) {
      if (opening->pages) opening->pages->drop_unwanted();
    }
  }
  if (has_work) tick_.start_in(kTick);
}

}  // namespace pagelend::reads
