#include "core/owner/line_client.h"

#include <algorithm>

namespace pagelend {
namespace {

/// A thread that gets no line still has to fetch the page within the fault's deadline.
constexpr uint8_t kMaxTries = 2;
/// The link carries these in about 15 ms. Later lines would come after their thread needs them.
constexpr size_t kMaxClosedBatches = 512;

}  // namespace

LineClient::LineClient(Context& context, Links& links, KnownMirrors& mirrors,
                       OwnerCounters& counters)
    : context_(context),
      links_(links),
      mirrors_(mirrors),
      counters_(counters),
      send_(context.timers, [this] { send_ready(); }),
      ask_again_(context.timers, [this] { ask_again(); }) {
  links.inward.wakes(send_);
  context.router.on<FetchedLines>(
      [this](const Peer& from, auto& reply, Bytes payload) { receive(from, reply, payload); });
}

bool LineClient::ask(Source& source, const Peer& lender, uint64_t version,
                     const LineRequest& request, const std::shared_ptr<LineReceiver>& receiver) {
  if (!request.urgent && closed_.size() >= kMaxClosedBatches) return false;
  const Line line{{request.page, request.line}, version, request.cookie};
  const Mirror* mirror = mirrors_.find_quicker(lender, source.set_id(), request.page);
  if (mirror == nullptr && add(source, {.peer = lender}, line, request.urgent, receiver))
    return true;
  if (mirror == nullptr) mirror = mirrors_.find(lender, source.set_id(), request.page);
  return mirror != nullptr && add(source, *mirror, line, request.urgent, receiver);
}

bool LineClient::add(Source& source, const Mirror& holder, const Line& line, bool urgent,
                     const std::shared_ptr<LineReceiver>& receiver) {
  Batch& batch = open_[holder.peer.boot.low ^ holder.id];
  if (batch.source != &source || batch.receiver != receiver || batch.lender != holder.peer) {
    if (links_.health(holder.peer) != Health::answering) return false;
    close(batch);
    batch = {.source = &source,
             .lender = holder.peer,
             .set = holder.name_of(source.set_id()),
             .receiver = receiver};
    batch.lines.reserve(FetchLines::kMaxLines);
    send_.soon();
  }
  batch.lines.push_back(line);
  if (urgent && !std::exchange(batch.urgent, true)) send_.soon();
  if (batch.lines.size() == FetchLines::kMaxLines) close(batch);
  return true;
}

void LineClient::close(Batch& batch) {
  if (batch.source == nullptr) return;
  batch.urgent ? closed_.push_front(std::move(batch)) : closed_.push_back(std::move(batch));
  batch = {};
}

void LineClient::leave(Source& source) {
  const auto forget = [&](Batch& batch) {
    if (batch.source == &source) batch.source = nullptr;
  };
  for (auto each = open_.begin(); each != open_.end(); ++each) forget(each.value());
  std::ranges::for_each(closed_, forget);
  for (auto& [ticket, batch] : sent_) forget(batch);
  forget(delivering_);
}

// While the window is full, open batches go on filling.
void LineClient::send_ready() {
  for (; !closed_.empty() && (closed_.front().urgent || window_.open()); closed_.pop_front()) {
    start(std::move(closed_.front()));
  }
  for (auto each = open_.begin(); each != open_.end();) {
    if (each->second.urgent || window_.open()) {
      start(std::move(each.value()));
      each = open_.erase(each);
    } else {
      ++each;
    }
  }
}

void LineClient::start(Batch batch) {
  if (batch.source == nullptr) return;
  window_.sent(batch.pages());
  ++last_ticket_;
  transmit(last_ticket_, sent_[last_ticket_] = std::move(batch));
}

void LineClient::transmit(Ticket ticket, Batch& batch) {
  FetchLines message{.ticket = ticket, .set = batch.set};
  message.lines.reserve(batch.lines.size());
  for (const Line& line : batch.lines) message.lines.push_back(line.name);
  ++batch.tries;
  batch.sent = context_.now();
  context_.router.send(batch.lender, message);
  links_.asked(batch.lender);
  ask_again_.no_later_than(batch.sent + links_.patience(batch.lender));
}

void LineClient::ask_again() {
  std::vector<Ticket> hopeless;
  for (auto& [ticket, batch] : sent_) {
    const Time due = batch.sent + links_.patience(batch.lender);
    if (due > context_.now()) {
      ask_again_.no_later_than(due);
    } else if (batch.tries == kMaxTries || batch.source == nullptr) {
      hopeless.push_back(ticket);
    } else {
      links_.late(batch.lender);
      transmit(ticket, batch);
    }
  }
  for (const Ticket ticket : hopeless) finish(ticket, nullptr, {});
}

void LineClient::receive(const Peer& from, const FetchedLines& reply, Bytes payload) {
  links_.heard(from);
  const auto found = sent_.find(reply.ticket);
  if (found == sent_.end() || found->second.lender != from) return;
  const Batch& batch = found->second;
  if (batch.tries == 1) {
    window_.answered(batch.pages(), links_.timed(from, context_.now() - batch.sent));
  }
  finish(reply.ticket, &reply, payload);
}

// A receiver may ask for more, or destroy the source.
void LineClient::finish(Ticket ticket, const FetchedLines* reply, Bytes payload) {
  delivering_ = std::move(sent_.extract(ticket).mapped());
  window_.finished(delivering_.pages());
  std::span<const uint8_t> missing = reply != nullptr ? reply->missing : std::span<const uint8_t>();
  for (size_t at = 0; at < delivering_.lines.size() && delivering_.source != nullptr; ++at) {
    const bool is_missing = !missing.empty() && missing.front() == at;
    const size_t bytes = is_missing ? 0 : std::min(kEncryptedLineBytes, payload.size());
    if (is_missing) missing = missing.subspan(1);
    deliver(delivering_.lines[at], payload.first(bytes));
    payload = payload.subspan(bytes);
  }
  delivering_ = {};
  if (!closed_.empty() || !open_.empty()) send_.soon();
}

void LineClient::deliver(const Line& line, Bytes encrypted) {
  Source& source = *delivering_.source;
  alignas(kLineBytes) std::array<std::byte, kLineBytes> plain;  // NOLINT(*-member-init)
  const PageName page{source.set_id(), line.name.page, line.version};
  if (source.is_current(page.index, page.version) &&
      source.cipher().decrypt_line(page, line.name.line, encrypted, plain)) {
    ++counters_.fetched_lines;
    delivering_.receiver->arrived(line.cookie, plain);
  } else {
    delivering_.receiver->unavailable(line.cookie);
  }
}

}  // namespace pagelend
