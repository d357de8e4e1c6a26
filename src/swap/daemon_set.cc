#include "swap/daemon_set.h"

#include "core/base/check.h"
#include "os/unix_socket.h"
#include "store/checksum.h"

namespace pagelend::swap {
namespace {

using Kind = PageMessage::Kind;

constexpr Duration kConnectInterval = 200ms;
/// These take 8 MiB. A daemon that is further behind is dropped, and loses its lent copies.
constexpr size_t kMaxUnsent = size_t{1} << 18U;

uint32_t checksum_of(Bytes page) { return std::max(static_cast<uint32_t>(checksum(page)), 1U); }

Fd try_to_connect(const std::filesystem::path& socket) {
  try {
    return connect_unix(socket);
  } catch (const std::system_error&) {
    return {};
  }
}

}  // namespace

DaemonSet::DaemonSet(EventLoop& loop, Memory& memory, Backing& backing,
                     std::filesystem::path socket, Duration check_interval)
    : loop_(loop),
      memory_(memory),
      backing_(backing),
      socket_(std::move(socket)),
      check_interval_(check_interval),
      check_daemon_(loop.timers(), [this] { check_daemon(); }),
      connect_(loop.timers(), [this] { connect_again(); }) {
  use(try_to_connect(socket_));
}

void DaemonSet::fetch(PageIndex index, Urgency urgency, FetchDone done) {
  const uint64_t ticket = ++last_ticket_;
  fetches_.emplace(index, Fetch{ticket, urgency, daemon_answers(), std::move(done)});
  if (!daemon_answers()) return read_disk(index, ticket);
  send({Kind::fetch, static_cast<uint8_t>(urgency), 0, index, ticket});
}

void DaemonSet::evicted(PageIndex index, Frame frame, Age /*age*/) {
  if (checksums_[index] != 0) return;
  PL_CHECK(static_cast<bool>(frame));
  checksums_[index] = checksum_of(frame.bytes());
  end_ = std::max(end_, index + 1);
  send({.kind = Kind::stored, .index = index, .number = 1}, silent_ ? Frame() : std::move(frame));
}

void DaemonSet::on_disk(PageIndex /*first*/, PageIndex count) { PL_CHECK(count == 0); }

void DaemonSet::forget(PageIndex index) {
  checksums_[index] = 0;
  send({.kind = Kind::forget, .index = index});
  while (fetches_.contains(index)) answer(fetches_.find(index), {Outcome::superseded});
}

// Opening a socket by its name can wait for the journal of that name's file system.
void DaemonSet::connect_again() {
  connector_.run(
      [this, done = lifetime_.guard([this](Fd& socket) { use(std::move(socket)); })]() mutable {
        loop_.post([done, socket = std::make_shared<Fd>(try_to_connect(socket_))]() mutable {
          done(*socket);
        });
      });
}

void DaemonSet::use(Fd socket) {
  if (!socket) return connect_.start_in(kConnectInterval);
  link_.emplace(
      loop_, std::move(socket),
      [this](const PageMessage& message, Bytes page) { receive(message, page); },
      [this] { disconnect(); });
  link_lifetime_.emplace();
  pinged_ = silent_ = false;
  // Runs that are cut short by dead pages could be too many to queue, so the daemon is told of the
  // whole range. If it reads a dead page, what it lends is forgotten before the index is used
  // again.
  if (end_ > 0) send({.kind = Kind::stored, .number = end_});
}

void DaemonSet::disconnect() {
  link_.reset();
  link_lifetime_.reset();
  daemons_read_.clear();
  check_daemon_.cancel();
  connect_.start_in(kConnectInterval);
  take_fetches_back();
}

void DaemonSet::send(const PageMessage& message, Frame page) {
  if (!link_) return;
  link_->send(message, std::move(page));
  check_daemon_.no_later_than(loop_.timers().now() + check_interval_);
}

void DaemonSet::receive(const PageMessage& message, Bytes page) {
  pinged_ = silent_ = false;
  if (message.kind == Kind::read_page) {
    daemons_read_.push_back({message.index, memory_.take_prepaid_frame()});
  }
  if (message.kind == Kind::read) read_for_daemon(message.number, message.detail != 0);
  if (message.kind != Kind::fetched) return;
  const auto fetch = find(message.index, message.number);
  if (fetch == fetches_.end()) return;
  if (!page.empty() && checksum_of(page) == checksums_[message.index]) {
    answer(fetch, {static_cast<Outcome>(message.detail), page});
  } else if (std::exchange(fetch->second.at_daemon, false)) {
    read_disk(message.index, message.number);
  }
}

void DaemonSet::check_daemon() {
  if (link_->unsent() > kMaxUnsent) return disconnect();
  if (silent_ || (fetches_.empty() && link_->unsent() == 0)) return;
  if (!std::exchange(pinged_, true)) return send({.kind = Kind::ping});
  silent_ = true;
  link_->drop_unsent_pages();
  take_fetches_back();
}

void DaemonSet::take_fetches_back() {
  std::vector<std::pair<PageIndex, uint64_t>> taken;
  for (auto& [index, fetch] : fetches_) {
    if (std::exchange(fetch.at_daemon, false)) taken.emplace_back(index, fetch.ticket);
  }
  for (const auto& [index, ticket] : taken) read_disk(index, ticket);
}

void DaemonSet::read_disk(PageIndex index, uint64_t ticket) {
  const auto fetch = find(index, ticket);
  if (fetch == fetches_.end()) return;
  if (fetch->second.urgency == Urgency::guess) return answer(fetch, {Outcome::skipped});
  backing_.read({{index, memory_.take_prepaid_frame()}},
                std::make_shared<Precedence>(Precedence{.urgent = true}),
                lifetime_.guard([this, index, ticket](const std::vector<PageRead>& read) {
                  answer(find(index, ticket), read[0].intact
                                                  ? Fetched{Outcome::disk, read[0].frame.bytes()}
                                                  : Fetched{Outcome::damaged});
                }));
}

void DaemonSet::read_for_daemon(uint64_t ticket, bool urgent) {
  backing_.read(std::exchange(daemons_read_, {}),
                std::make_shared<Precedence>(Precedence{.urgent = urgent}),
                link_lifetime_->guard([this, ticket](const std::vector<PageRead>& read) {
                  for (const PageRead& page : read) {
                    send({.kind = Kind::page_read, .index = page.index, .number = ticket},
                         page.intact ? page.frame : Frame());
                  }
                }));
}

DaemonSet::Fetches::iterator DaemonSet::find(PageIndex index, uint64_t ticket) {
  const auto [first, end] = fetches_.equal_range(index);
  const auto found =
      std::find_if(first, end, [ticket](const auto& each) { return each.second.ticket == ticket; });
  return found == end ? fetches_.end() : found;
}

void DaemonSet::answer(Fetches::iterator fetch, const Fetched& fetched) {
  if (fetch != fetches_.end()) fetches_.extract(fetch).mapped().done(fetched);
}

}  // namespace pagelend::swap
