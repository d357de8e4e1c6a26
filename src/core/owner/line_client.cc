#include "core/owner/line_client.h"

#include <algorithm>

namespace pagelend {
namespace {

/// A thread that gets no line still has to fetch the page within the fault's deadline.
constexpr uint8_t kMaxTries = 2;

uint64_t key_of(const void* source, const Peer& target, uint64_t mirror) {
  return target.boot.low ^ mirror ^ std::hash<const void*>()(source);
}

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
  if (request.urgency != Urgency::fault && closed_.size() >= kMaxClosedBatches) return false;
  const auto open = open_.find(key_of(&source, lender, 0));
  Batch* batch = open != open_.end() ? &open.value() : nullptr;
  if (batch == nullptr || batch->source != &source) {
    const Mirror* mirror = mirrors_.find_quicker(lender, source.set_id(), request.page);
    batch = mirror == nullptr ? batch_for(source, {.peer = lender}) : nullptr;
    if (batch == nullptr && mirror == nullptr)
      mirror = mirrors_.find(lender, source.set_id(), request.page);
    if (mirror != nullptr) batch = batch_for(source, *mirror);
    if (batch == nullptr) return false;
  }
  if (batch->lines.empty() || batch->lines.back().receiver != receiver.get())
    batch->receivers.push_back(receiver);
  batch->lines.push_back({request, version, receiver.get()});
  if (batch->target.id == 0)
    receiver->located(request, {{batch->set, request.page, version}, lender, &batch->cipher});
  if (request.urgency < batch->urgency) hasten(*batch, request.urgency);
  if (batch->lines.size() == FetchLines::kMaxLines) close(*batch);
  return true;
}

LineClient::Batch* LineClient::batch_for(Source& source, const Mirror& target) {
  if (links_.health(target.peer) != Health::answering) return nullptr;
  Batch& batch = open_[key_of(&source, target.peer, target.id)];
  if (batch.source == &source) return &batch;
  close(batch);
  batch.source = &source;
  batch.cipher = source.shared_cipher();
  batch.set = source.set_id();
  batch.target = target;
  batch.changes = changes_;
  batch.lines.reserve(FetchLines::kMaxLines);
  batch.due = context_.now() + LinePace::kLinger;
  send_.no_later_than(batch.due);
  return &batch;
}

void LineClient::hasten(Batch& batch, Urgency urgency) {
  batch.urgency = urgency;
  if (urgency == Urgency::fault) return send_.soon();
  batch.due = std::min(batch.due, pace_.due(urgency, context_.now()));
  send_.no_later_than(batch.due);
}

void LineClient::close(Batch& batch) {
  if (batch.lines.empty()) return;
  batch.urgency == Urgency::fault ? closed_.push_front(std::move(batch))
                                  : closed_.push_back(std::move(batch));
  batch = {};
  send_.soon();
}

void LineClient::leave(Source& source) {
  const auto forget = [&](Batch& batch) {
    if (batch.source == &source) batch.source = nullptr;
  };
  for (auto each = open_.begin(); each != open_.end(); ++each) forget(each.value());
  std::ranges::for_each(closed_, forget);
  for (auto& [ticket, batch] : sent_) forget(batch);
}

// While the window is full, open batches go on filling.
void LineClient::send_ready() {
  const auto may_go = [this](const Batch& batch) {
    return batch.urgency == Urgency::fault || window_.open();
  };
  for (auto each = open_.begin(); each != open_.end();) {
    const Batch& batch = each->second;
    const bool is_due = batch.urgency == Urgency::fault || batch.due <= context_.now();
    if (!is_due) send_.no_later_than(batch.due);
    const bool is_next =
        batch.urgency != Urgency::guess || closed_.empty() || batch.due < closed_.front().due;
    if (is_due && is_next && may_go(batch)) {
      start(std::move(each.value()));
      each = open_.erase(each);
    } else {
      ++each;
    }
  }
  for (; !closed_.empty() && may_go(closed_.front()); closed_.pop_front()) {
    start(std::move(closed_.front()));
  }
}

void LineClient::start(Batch batch) {
  if (batch.lines.empty()) return;
  if (batch.source == nullptr) {
    send_.soon();
    return deliver(batch);
  }
  window_.sent(batch.pages());
  Batch& sent = sent_[++last_ticket_] = std::move(batch);
  transmit(last_ticket_, sent);
}

void LineClient::transmit(Ticket ticket, Batch& batch) {
  const Peer& lender = batch.target.peer;
  FetchLines message{.ticket = ticket, .set = batch.target.name_of(batch.set)};
  message.lines.reserve(batch.lines.size());
  for (const Line& line : batch.lines) {
    message.lines.push_back({line.request.page, line.request.line});
  }
  ++batch.tries;
  batch.sent = context_.now();
  context_.router.send(lender, message);
  links_.asked(lender);
  ask_again_.no_later_than(batch.sent + links_.patience(lender));
}

void LineClient::ask_again() {
  std::vector<Ticket> hopeless;
  for (auto& [ticket, batch] : sent_) {
    const Time due = batch.sent + links_.patience(batch.target.peer);
    if (due > context_.now()) {
      ask_again_.no_later_than(due);
    } else if (batch.tries < kMaxTries && batch.source != nullptr) {
      links_.late(batch.target.peer);
      transmit(ticket, batch);
    } else {
      hopeless.push_back(ticket);
    }
  }
  for (const Ticket ticket : hopeless) finish(ticket);
}

void LineClient::receive(const Peer& from, const FetchedLines& reply, Bytes payload) {
  links_.heard(from);
  const auto found = sent_.find(reply.ticket);
  if (found == sent_.end() || found->second.target.peer != from) return;
  Batch& batch = found->second;
  if (batch.tries == 1) {
    window_.answered(batch.pages(), links_.timed(from, context_.now() - batch.sent));
  }
  if (batch.source != nullptr && !payload.empty()) batch.open(payload, reply.missing);
  finish(reply.ticket);
}

void LineClient::heard_of(const Answer& answer) {
  const size_t pages = pages_of(answer.lines);
  counters_.fetched_lines += answer.lines;
  links_.heard(answer.lender);
  links_.inward.carried(pages, pages);
  window_.answered(pages, links_.timed(answer.lender, answer.round_trip));
}

void LineClient::finish(Ticket ticket) {
  const auto entry = sent_.extract(ticket);
  window_.finished(entry.mapped().pages());
  deliver(entry.mapped());
  if (!closed_.empty() || !open_.empty()) send_.soon();
}

void LineClient::deliver(const Batch& batch) {
  using enum LineReceiver::End;
  std::array<LineReceiver::Result, FetchLines::kMaxLines> results;  // NOLINT(*-member-init)
  size_t told = 0;
  for (size_t at = 0; const auto& [request, version, receiver] : batch.lines) {
    const bool is_right = batch.passed[at] && batch.source != nullptr &&
                          (last_change(request.page) <= batch.changes ||
                           batch.source->is_current(request.page, version));
    counters_.fetched_lines += is_right ? 1 : 0;
    results.at(at) = {request.cookie, is_right ? landed : lost, batch.notable[at]};
    ++at;
    if (at < batch.lines.size() && batch.lines[at].receiver == receiver) continue;
    receiver->ended(std::span(results).first(at).subspan(std::exchange(told, at)));
  }
}

void LineClient::Batch::open(Bytes payload, std::span<const uint8_t> missing) {
  passed.reset();
  const auto place_of = [this](size_t at) { return lines[at].request.into; };
  for_each_line(lines.size(), payload, missing, place_of, [this](size_t at, Bytes encrypted) {
    const auto& [request, version, receiver] = lines[at];
    passed[at] = cipher->decrypt_line({set, request.page, version}, request.line, encrypted,
                                      {request.into, kLineBytes});
    notable[at] = passed[at] && receiver->is_notable(request);
  });
}

}  // namespace pagelend
