#include "ahead/lines/line_link.h"

#include "ahead/stubs/run_on.h"

namespace pagelend::pager {
namespace {

/// The loop asks a lender that has been late, for a time that doubles.
constexpr Duration kShortestRest = 10ms;
constexpr Duration kLongestRest = 1s;
/// In one call, so that the seats get their turn.
constexpr int kMostReads = 2;

Time clock_now() { return std::chrono::steady_clock::now(); }

}  // namespace

bool LineLink::ask(const PlacedLine& line, const lines::SharedWindow::Origin& origin, Time now) {
  if (origin.route >= lenders_.size()) lenders_.resize(origin.route + 1);
  Lender& lender = lenders_[origin.route];
  if (now < lender.rests_until) return false;
  Batch& batch = lender.open;
  if (batch.lines.empty()) {
    batch = {.route = origin.route, .due = now + LinePace::kLinger};
    batch.lines.reserve(FetchLines::kMaxLines);
    open_.push_back(origin.route);
  }
  batch.lines.push_back({line, {origin.page, origin.line}, origin.version, {line.way}});
  if (line.urgency < batch.urgency) {
    batch.urgency = line.urgency;
    batch.due = std::min(batch.due, pace_.due(line.urgency, now));
  }
  if (batch.lines.size() < FetchLines::kMaxLines) return true;
  const auto place = batch.urgency == Urgency::fault ? closed_.begin() : closed_.end();
  closed_.insert(place, std::exchange(batch, {}));
  std::erase(open_, origin.route);
  return true;
}

bool LineLink::may_send(const Batch& batch, Time now) const {
  return batch.urgency == Urgency::fault ||
         (now >= desk_.opens_at.load() &&
          in_flight_ <= std::min(desk_.room.load(), most_in_flight_));
}

// While the link is full, open batches go on filling.
void LineLink::send_due(Time now) {
  std::erase_if(open_, [&](uint16_t route) {
    Batch& batch = lenders_[route].open;
    const bool is_next =
        batch.urgency != Urgency::guess || closed_.empty() || batch.due < closed_.front().due;
    if (batch.due > now || !is_next || !may_send(batch, now)) return false;
    send(std::exchange(batch, {}));
    return true;
  });
  for (; !closed_.empty() && may_send(closed_.front(), now); closed_.pop_front())
    send(std::move(closed_.front()));
  socket_.flush();
}

void LineLink::send(Batch batch) {
  const LineRoute& route = *desk_.routes.at(batch.route);
  request_.ticket = ++last_ticket_;
  request_.set = route.set;
  request_.lines.clear();
  for (const Line& line : batch.lines) request_.lines.push_back(line.name);
  header_.clear();
  encode(FetchLines::kType, header_);
  encode(request_, header_);
  batch.sent = clock_now();
  batch.due = batch.sent + ShardLink::kPatience;
  socket_.send(Envelope::Kind::fetch, route.lender, header_);
  in_flight_ += batch.lines.size();
  sent_.emplace(last_ticket_, std::move(batch));
}

// A request is late only if its answer was not there when the socket was emptied.
void LineLink::receive(std::vector<EndedLine>& come, std::deque<PlacedLine>& failed) {
  if (sent_.empty()) return;
  const Time before = clock_now();
  bool has_more = true;
  for (int reads = 0; has_more && reads < kMostReads; ++reads)
    has_more = socket_.receive(std::bind_front(&LineLink::arrived, this));
  const Time now = clock_now();
  std::erase_if(sent_, [&](const auto& entry) {
    const Batch& batch = entry.second;
    if (batch.is_answered ? batch.due > now : has_more || batch.due > before) return false;
    for (const Line& line : batch.lines)
      line.end.has_come ? come.push_back(line.end) : failed.push_front(line.placed);
    in_flight_ -= batch.lines.size();
    report(batch, now);
    return true;
  });
}

void LineLink::report(const Batch& batch, Time now) {
  Lender& lender = lenders_[batch.route];
  if (batch.is_answered) {
    lender.rest = {};
    const auto has_come = [](const Line& line) { return line.end.has_come; };
    const auto lines = static_cast<size_t>(std::ranges::count_if(batch.lines, has_come));
    (void)desk_.answers.push({desk_.routes.at(batch.route)->lender, lines, now - batch.sent});
  } else if (now >= lender.rests_until) {
    lender.rest = std::clamp(2 * lender.rest, kShortestRest, kLongestRest);
    lender.rests_until = now + lender.rest;
  }
}

void LineLink::arrived(const Envelope::Opened& message, Time due) {
  Bytes header = message.header;
  uint8_t type = 0;
  if (message.kind != Envelope::Kind::message || !decode(header, type) ||
      type != FetchedLines::kType || !decode(header, reply_)) {
    return;
  }
  const auto found = sent_.find(reply_.ticket);
  if (found == sent_.end()) return;
  Batch& batch = found->second;
  // A real network would not have brought one in time that is due later.
  if (batch.is_answered || message.from != desk_.routes.at(batch.route)->lender ||
      due > std::max(batch.due, clock_now())) {
    return;
  }
  batch.is_answered = true;
  batch.due = due;
  decrypt(batch, message.payload, reply_.missing);
}

void LineLink::decrypt(Batch& batch, Bytes payload, std::span<const uint8_t> missing) {
  const LineRoute& route = *desk_.routes.at(batch.route);
  const auto place_of = [&](size_t at) { return window_.bytes_of(batch.lines[at].placed.way); };
  const auto open = [&](size_t at, Bytes encrypted) {
    auto& [placed, name, version, end] = batch.lines[at];
    const MutableBytes plain(place_of(at), kLineBytes);
    end.has_come =
        route.cipher->decrypt_line({route.set, name.page, version}, name.line, encrypted, plain);
    end.runs_on = end.has_come && placed.urgency == Urgency::guess &&
                  lines::may_run_on(plain, placed.address % kLineBytes);
  };
  for_each_line(batch.lines.size(), payload, missing, place_of, open);
}

ShardLink::Wait LineLink::wait(Time now) const {
  Time until = kNever;
  for (const auto& [ticket, batch] : sent_) until = std::min(until, batch.due);
  for (const uint16_t route : open_) {
    const Batch& batch = lenders_[route].open;
    if (batch.due > now) until = std::min(until, batch.due);
  }
  // The node's cap may hold some back.
  if (!open_.empty() || !closed_.empty()) until = std::min(until, now + LinePace::kShortLinger);
  return {sent_.empty() ? -1 : socket_.descriptor(), until};
}

}  // namespace pagelend::pager
