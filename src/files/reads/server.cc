#include "files/reads/server.h"

#include <bit>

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
/// One part can be sent while the last is read.
constexpr PageIndex kRingPages = kRingBytes / kPageBytes;

PageIndex page_of(uint64_t offset) { return static_cast<PageIndex>(offset / kPageBytes); }
PageIndex pages_before(uint64_t end) { return page_of(end + kPageBytes - 1); }

}  // namespace

struct Server::Opening {
  const Peer* opener;
  uid_t user;
  pager::DescriptorBudget::Ticket ticket;
  std::shared_ptr<pager::Index> index;
  /// Null until the first read.
  std::unique_ptr<StagedPages> pages;
};

/// The node's end of a lane.
struct Server::Stream {
  Stream(Memory& memory, Peer& owner, size_t index, size_t& all_ring_pages)
      : peer(owner), ring(memory, owner.lanes(), index, all_ring_pages) {}

  uint64_t end() const { return request.offset + request.bytes; }
  /// Those of the next part end here.
  PageIndex end_of_pages() const { return pages_before(part_end); }

  void finish(std::optional<Answer> answer = {}) {
    if (answer) ring.answer(*answer);
    reading = nullptr;
    is_waiting = is_busy = false;
  }
  /// Sends the rest of one part, or as much as `room` allows. False if some is left.
  bool send_pages(size_t& room, uint64_t& sent_bytes);

  Peer& peer;
  uid_t user = peer.reader.rights.user;
  Ring ring;
  /// For the request of that number.
  std::pair<uint32_t, std::shared_ptr<Fd>> seal;

  Request request;
  std::shared_ptr<Opening> reading;
  /// What the reader will probably ask for next.
  uint64_t expected_bytes = 0;
  /// The next byte to send, and where the part ends that has it. A part's pages are asked for
  /// together.
  uint64_t next = 0;
  uint64_t part_end = 0;
  /// For pages.
  bool is_waiting = false;
  /// With something that no new request can cancel.
  bool is_busy = false;
  uint64_t ticks_waited = 0;
  Lifetime lifetime;
};

bool Server::Stream::send_pages(size_t& room, uint64_t& sent_bytes) {
  // Each arrival would wake the reader for a few pages.
  for (PageIndex page = end_of_pages(); page-- > page_of(next);) {
    is_waiting = reading->pages->find(page) == nullptr;
    if (is_waiting) return false;
  }
  while (next < part_end && room > 0) {
    const PageIndex page = page_of(next);
    const StagedPages::Page* staged = reading->pages->find(page);
    if (staged->empty()) {
      reading->pages->drop(page);
      finish(Answer{Kind::damaged});
      return false;
    }
    const Bytes rest = Bytes(*staged).subspan(next % kPageBytes);
    const size_t bytes = std::min({rest.size(), part_end - next, room});
    ring.give(rest.first(bytes));
    next += bytes;
    room -= bytes;
    sent_bytes += bytes;
    ticks_waited = 0;
    if (page_of(next) > page) reading->pages->drop(page);
  }
  ring.tell();
  return next == part_end;
}

Server::Server(EventLoop& loop, Memory& memory, pager::Indexes& indexes,
               pager::BlockingPool& blocking, pager::DescriptorBudget& descriptors,
               uint64_t& sent_bytes)
    : loop_(loop),
      memory_(memory),
      indexes_(indexes),
      blocking_(blocking),
      descriptors_(descriptors),
      sent_bytes_(sent_bytes),
      peers_(loop, descriptors,
             {.rang = std::bind_front(&Server::on_ring, this),
              .gone = std::bind_front(&Server::on_gone, this)}),
      pages_arrived_(loop.timers(),
                     [this] {
                       for (const auto& [key, stream] : streams_) {
                         // The loop is awake, so it need not wait for the bell that tells of room.
                         if (stream->reading && (stream->is_waiting || stream->ring.is_half_free()))
                           go_on(*stream);
                       }
                     }),
      hurry_(loop.timers(), [this] { hurry_awaited(); }),
      tick_(loop.timers(), [this] { tick(); }) {}

Server::~Server() = default;

Server::Stream& Server::stream_of(Peer& peer, size_t lane) {
  tick_.no_later_than(loop_.timers().now() + kTick);
  std::unique_ptr<Stream>& stream = streams_[{&peer, lane}];
  if (!stream) stream = std::make_unique<Stream>(memory_, peer, lane, ring_pages_);
  return *stream;
}

void Server::on_ring(Peer& peer, uint64_t pending) {
  if ((pending & Lanes::kHasClosed) != 0) {
    for (std::atomic<Handle>& place : peer.lanes().closed) {
      const Handle handle = place != 0 ? place.exchange(0) : 0;
      if (find(peer.reader.rights.user, handle)) openings_.erase(handle);
    }
  }
  for (pending %= Lanes::kHasClosed; pending != 0; pending &= pending - 1)
    look_at(stream_of(peer, static_cast<size_t>(std::countr_zero(pending))));
}

void Server::on_gone(const Peer& peer) {
  std::erase_if(openings_, [&](const auto& each) { return each.second->opener == &peer; });
  streams_.erase(streams_.lower_bound({&peer, 0}), streams_.lower_bound({&peer, kLanes}));
}

std::shared_ptr<Server::Opening> Server::find(uid_t user, Handle handle) const {
  const auto found = openings_.find(handle);
  return found != openings_.end() && found->second->user == user ? found->second : nullptr;
}

bool Server::take_request(Stream& stream, bool has_file) {
  const std::optional<Request> request =
      stream.is_busy ? std::nullopt : stream.ring.take_request(has_file);
  if (!request) return false;
  stream.finish();
  stream.request = *request;
  stream.ticks_waited = 0;
  return true;
}

void Server::look_at(Stream& stream) {
  if (!take_request(stream, false)) {
    if (stream.reading && !stream.is_waiting) go_on(stream);
    return;
  }
  const std::shared_ptr<Opening> opening = find(stream.user, stream.request.handle);
  if (!opening) return stream.finish(Answer{Kind::refused});
  if (stream.request.verb == Verb::judge) return judge(stream, *opening);
  if (stream.request.verb == Verb::digests) return send_digests(stream, *opening);
  start_read(stream, opening);
}

void Server::show(pager::Channel& channel, pager::Parcel& parcel) {
  const auto [lane, number] = std::bit_cast<Showing>(parcel.message.number);
  Peer* peer = peers_.find(parcel.message.process);
  if (peer == nullptr || lane >= kLanes) return channel.refuse("the node has no such reader");
  Stream& stream = stream_of(*peer, lane);
  if (parcel.message.kind == job::Kind::show_seal) {
    stream.seal = {number, blocking_.keep(stream.user, std::move(parcel.fd))};
    return;
  }
  const auto [seals_number, seal] = std::exchange(stream.seal, {});
  if (!take_request(stream, true)) return channel.refuse("its lane is busy");
  // A reader that has given a request up may have written another since.
  if (stream.ring.number() != number) return stream.ring.put_request_back();
  channel.send({.kind = job::Kind::accepted});
  open(stream, std::move(parcel.fd), seal && seals_number == number ? std::move(*seal) : Fd());
}

void Server::open(Stream& stream, Fd file, Fd shown_seal) {
  const Request& request = stream.request;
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
    const Handle handle = ticket ? new_secret() : 0;
    if (ticket) {
      openings_[handle] =
          std::make_shared<Opening>(Opening{&stream.peer, stream.user, std::move(ticket), index});
    }
    stream.finish(Answer{Kind::opened, 0, handle, index->bytes(), seal.sealed_fingerprint()});
  };
  stream.is_busy = true;
  pager::Indexes::Request shown{std::move(file), std::move(shown_seal), stream.user,
                                request.verb != Verb::open};
  if (request.verb == Verb::open_for) {
    shown.caller = static_cast<uid_t>(request.bytes);
  } else {
    shown.reader = stream.peer.reader;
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
  stream.is_busy = true;
  indexes_.consult(*opening.index, stream.user, std::mem_fn(&Seal::judge_file),
                   stream.lifetime.guard(answer));
}

void Server::send_digests(Stream& stream, const Opening& opening) {
  const uint64_t group = stream.request.offset;
  const auto answer = [&stream](const std::vector<Sha256>& digests) {
    if (digests.empty() || std::span(digests).size_bytes() != stream.request.bytes)
      return stream.finish(Answer{Kind::damaged});
    stream.ring.begin(pages_before(stream.request.bytes), [&stream, digests] {
      stream.ring.give(std::as_bytes(std::span(digests)));
      stream.ring.tell();
      stream.finish();
    });
  };
  stream.is_busy = true;
  indexes_.consult(
      *opening.index, stream.user,
      [group](const Seal& seal) { return seal.digests_by_any_means(group); },
      stream.lifetime.guard(answer));
}

void Server::start_read(Stream& stream, const std::shared_ptr<Opening>& opening) {
  const Request& request = stream.request;
  const uint64_t size = opening->index->bytes();
  if (request.offset >= size || request.bytes == 0 || request.bytes > size - request.offset)
    return stream.finish(Answer{Kind::refused});
  if (!opening->pages) {
    opening->pages = std::make_unique<StagedPages>(
        memory_, std::shared_ptr<PageSet>(opening->index, &opening->index->pages()), staged_,
        [this] { pages_arrived_.soon(); });
  }
  stream.next = stream.part_end = request.offset;
  stream.expected_bytes = 8 * passes_.note(request, loop_.timers().now());
  const PageIndex most = ring_pages_ < memory_.limit() / 16 ? kRingPages : kFewPages;
  stream.is_busy = true;
  stream.ring.begin(std::min(pages_before(request.bytes), most), [this, &stream, opening] {
    stream.is_busy = false;
    stream.reading = opening;
    go_on(stream);
  });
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
  // The room is counted once, so that a quick reader does not keep the loop to itself.
  size_t room = stream.ring.room();
  do {
    if (stream.next == stream.end()) {
      drop_last_page(stream);
      stream.finish();
      break;
    }
    const PageIndex first = page_of(stream.next);
    if (stream.next < stream.part_end) {
      // Another reader may have taken them.
      stream.reading->pages->ask(first, stream.end_of_pages(), Urgency::fault);
      continue;
    }
    const PageIndex unit = staged_ < memory_.limit() / 4 ? kRunPages : kFewPages;
    stream.part_end = std::min(stream.end(), uint64_t{first / unit + 1} * unit * kPageBytes);
    ask_for_pages(stream);
  } while (stream.send_pages(room, sent_bytes_));
  if (stream.reading && !stream.is_waiting && !stream.ring.await_room()) {
    stream.is_waiting = true;
    pages_arrived_.soon();
  }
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
  for (const auto& [key, stream] : streams_) {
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
  bool has_work = staged_ > 0 || ring_pages_ > 0;
  for (const auto& [key, stream] : streams_) {
    // A part needs all its pages at once, however long the last of them takes.
    if (is_due && stream->is_waiting && stream->reading)
      stream->reading->pages->ask(page_of(stream->next), stream->end_of_pages(), Urgency::fault);
    // Its handle may have been closed.
    if (is_due && stream->reading.use_count() == 1) stream->reading->pages->drop_unwanted();
    if (!stream->is_waiting && !stream->is_busy) {
      if (is_due && stream->ring.free_if_idle()) stream->finish();
      continue;
    }
    has_work = true;
    if (is_due) stream->ring.wake_reader();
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
