#include "volume/nbd/session.h"

#include <algorithm>

namespace pagelend::nbd {
namespace {

constexpr size_t kMaxQueuedPieces = 512;
constexpr uint64_t kMaxReadAheadBytes = uint64_t{3} << 20U;
/// Shorter writes that cover pages in part need so many of them that all are read ahead.
constexpr uint32_t kShortWriteBytes = 128U << 10U;
/// Erased in one step, during which the loop serves nobody else.
constexpr uint64_t kEraseBytes = uint64_t{1} << 20U;

PageIndex page_at(uint64_t offset) { return static_cast<PageIndex>(offset / kPageBytes); }
PageIndex page_after(uint64_t offset) { return page_at(offset + kPageBytes - 1); }

/// What is left of the request, up to the next multiple of `unit`.
uint32_t bytes_to_boundary(const Request& request, uint64_t unit) {
  return static_cast<uint32_t>(
      std::min<uint64_t>(request.length - request.begun, unit - request.next() % unit));
}

}  // namespace

Session::Session(Stream& stream, Terms terms, Window& window, std::function<void()> wake,
                 std::function<bool()> is_turn)
    : stream_(stream),
      terms_(std::move(terms)),
      window_(window),
      wake_(std::move(wake)),
      is_turn_(std::move(is_turn)) {}

bool Session::may_write() const {
  return state_ == State::serving || std::ranges::any_of(requests_, [](const Request& request) {
           return request.command != Command::read && request.unfinished > 0;
         });
}

bool Session::step() {
  took_long_ = false;
  const bool window = has_window();
  if (state_ == State::draining) return drain();
  if (state_ != State::serving || waiting_ || !window) return false;
  if (!current_) return take_request();
  const Place request = *current_;
  if (request->command == Command::write) return write_part(request);
  if (request->error != Error::none || (skips_reads_ && request->command == Command::read)) {
    advance(request, request->length - request->begun);
    return true;
  }
  return request->command == Command::read ? read_part(request) : erase_part(request);
}

// A connection that holds nothing may always go on, so its own progress is what wakes it.
bool Session::has_window() {
  window_.held -= std::exchange(counted_, held_ + stream_.queued_pages());
  window_.held += counted_;
  return stream_.queued_pieces() < kMaxQueuedPieces &&
         (counted_ == 0 || (counted_ < kMaxHeldPages && window_.held < window_.limit));
}

bool Session::take_request() {
  // QEMU repeats an unanswered request on its next connection, but passes ESHUTDOWN on as an error.
  if (stops_ && !skips_reads_) {
    state_ = State::draining;
    return true;
  }
  if (exclusive_ || requests_.size() >= kMaxRequests) return false;
  const std::optional<Bytes> header = stream_.peek(Request::kHeaderBytes);
  if (!header) {
    if (stream_.exhausted()) state_ = State::draining;
    return stream_.exhausted();
  }
  if (!is_turn_()) return false;
  std::optional<Request> parsed = parse_request(*header, terms_);
  const bool reads =
      parsed && (parsed->command == Command::read || parsed->command == Command::block_status);
  if (reads && !may_read()) return false;
  stream_.consume(Request::kHeaderBytes);
  if (!parsed || parsed->command == Command::disconnect) {
    state_ = State::draining;
    return true;
  }
  const auto request = requests_.insert(requests_.end(), std::move(*parsed));
  current_ = request;
  const bool valid = request->error == Error::none;
  if (valid && request->command == Command::read && !skips_reads_) read_ahead(*request, reads_);
  const bool partial = (request->offset | request->length) % kPageBytes != 0;
  if (valid && request->command == Command::write && partial &&
      request->length < kShortWriteBytes) {
    read_ahead(*request, short_writes_);
  }
  took_long_ = request->command == Command::block_status;
  if (request->length == 0 || request->command == Command::block_status) {
    advance(request, request->length);
  }
  return true;
}

bool Session::may_read() {
  const volume::Log& log = terms_.volume->log();
  if (!log.root().strict || skips_reads_ || confirmed_receipts_ == stream_.receipts()) return true;
  if (std::exchange(awaits_witnesses_, true)) return false;
  log.confirm_read(lifetime_.guard([this, receipts = stream_.receipts()] {
    awaits_witnesses_ = false;
    confirmed_receipts_ = receipts;
    wake_();
  }));
  return false;
}

// A client that leaves expects its writes to last, though the protocol does not promise that.
bool Session::drain() {
  if (!requests_.empty()) return false;
  state_ = State::saving;
  terms_.volume->flush(lifetime_.guard([this](std::error_code) {
    state_ = State::ended;
    wake_();
  }));
  return true;
}

bool Session::read_part(Place request) {
  const uint64_t limit = (page_at(request->next()) + kChunkPages) * kPageBytes;
  const uint64_t end = std::min(request->end(), limit);
  if (!terms_.structured_replies && end < request->end()) {
    if (std::ranges::count(requests_, Command::read, &Request::command) > 1) return false;
    exclusive_ = true;
  }
  const PageIndex first = page_at(request->next());
  const size_t pages = page_after(end) - first;
  Chunk& chunk =
      request->chunks.emplace_back(Chunk{request->next(), end, std::vector<Frame>(pages), pages});
  held_ += pages;
  ++request->unfinished;
  advance(request, static_cast<uint32_t>(end - request->next()));
  for (PageIndex i = 0; i < pages; ++i) {
    terms_.volume->read(first + i, lifetime_.guard([this, request, &chunk, i](std::error_code error,
                                                                              const Frame& page) {
      request->fail(error);
      chunk.pages[i] = page;
      if (--chunk.missing == 0) send_chunks(request);
    }));
  }
  return true;
}

// The window grows with the run, so reads at random places fetch nothing extra.
void Session::read_ahead(const Request& request, Streak& streak) {
  if (request.offset != std::exchange(streak.end, request.end())) {
    streak.start = request.offset;
    streak.ahead_until = 0;
  }
  const uint64_t window = std::min(request.offset - streak.start, kMaxReadAheadBytes);
  if (window == 0 || streak.ahead_until > request.end() + window * 2 / 3) return;
  const uint64_t from = std::max(streak.ahead_until, request.end());
  streak.ahead_until = std::min(request.end() + window, terms_.volume->log().size_bytes());
  terms_.volume->read_ahead(page_after(from), page_after(streak.ahead_until));
}

void Session::send_chunks(Place request) {
  for (bool more = true; more && request->chunks.front().missing == 0;) {
    Chunk chunk = std::move(request->chunks.front());
    request->chunks.pop_front();
    more = !request->chunks.empty();
    held_ -= chunk.pages.size();
    const bool last = chunk.end == request->end();
    if (request->error == Error::none) send_data(stream_, terms_, *request, std::move(chunk), last);
    finish_part(request);
  }
}

bool Session::write_part(Place request) {
  const uint32_t bytes = bytes_to_boundary(*request, kPageBytes);
  const std::optional<Bytes> data = stream_.peek(bytes);
  if (!data) {
    if (!stream_.exhausted()) return false;
    request->error = Error::invalid;
    state_ = State::draining;
    advance(request, request->length - request->begun);
    return true;
  }
  // The bytes stay where they are until the next peek.
  stream_.consume(bytes);
  request->error == Error::none ? write_page(request, bytes, *data) : advance(request, bytes);
  return true;
}

bool Session::erase_part(Place request) {
  const volume::Log& log = terms_.volume->log();
  const uint64_t from = request->next();
  if (request->begun == 0)
    request->frees_space = log.has_much_data(page_after(from), page_at(request->end()));
  uint32_t bytes = bytes_to_boundary(*request, kEraseBytes);
  if (from + bytes < log.size_bytes()) bytes -= bytes % kPageBytes;
  const bool no_hole = (request->flags & kNoHole) != 0;
  if (no_hole || from % kPageBytes != 0 || bytes == 0) {
    bytes = bytes_to_boundary(*request, kPageBytes);
    const bool zero_already = !no_hole && log.is_hole(page_at(from)) && log.read_only().empty();
    zero_already ? advance(request, bytes) : write_page(request, bytes, {});
    return true;
  }
  waiting_ = took_long_ = true;
  terms_.volume->erase(page_at(from), page_after(from + bytes),
                       lifetime_.guard([this, request, bytes](std::error_code error) {
                         waiting_ = false;
                         request->fail(error);
                         advance(request, bytes);
                       }));
  return true;
}

// Empty `data` stands for zeros.
void Session::write_page(Place request, uint32_t bytes, Bytes data) {
  const PageIndex page = page_at(request->next());
  const size_t from = request->next() % kPageBytes;
  const auto written = lifetime_.guard([this, request](std::error_code error) {
    --held_;
    request->fail(error);
    finish_part(request);
  });
  waiting_ = true;
  const auto fill = lifetime_.guard([=, this](std::error_code error, const Frame& frame) {
    waiting_ = false;
    request->fail(error);
    if (!error) {
      const MutableBytes to = frame.bytes().subspan(from, bytes);
      data.empty() ? (void)std::ranges::fill(to, std::byte{})
                   : (void)std::copy(data.begin(), data.end(), to.begin());
      ++held_;
      ++request->unfinished;
      terms_.volume->write(page, frame, from, from + bytes, written);
    }
    advance(request, bytes);
  });
  const bool erasing = data.empty() && (request->flags & kNoHole) == 0;
  erasing ? terms_.volume->begin_erasing_part(request->frees_space, fill)
          : terms_.volume->begin_write(page, fill);
}

void Session::advance(Place request, uint32_t bytes) {
  request->begun += bytes;
  wake_();
  if (request->begun < request->length) return;
  current_.reset();
  finish_part(request);
}

void Session::finish_part(Place request) {
  wake_();
  if (--request->unfinished > 0) return;
  const bool writes =
      request->command != Command::read && request->command != Command::block_status;
  if (!writes || request->error != Error::none) {
    reply(request);
    return;
  }
  DiskDone answer = lifetime_.guard([this, request](std::error_code error) {
    request->fail(error);
    wake_();
    // After any other error, the client takes it that its writes are still to be saved.
    if (!error && request->command == Command::flush &&
        std::exchange(terms_.has_lost_writes, false))
      request->fail(make_error_code(std::errc::io_error));
    reply(request);
  });
  const bool saves = request->command == Command::flush || (request->flags & kFua) != 0;
  saves ? terms_.volume->flush(std::move(answer)) : terms_.volume->promise(std::move(answer));
}

void Session::reply(Place request) {
  if (exclusive_ && request->command != Command::read) return held_replies_.push_back(request);
  const bool failed = request->error != Error::none;
  if (request->replying && failed && !terms_.structured_replies) {
    state_ = State::ended;  // A simple reply that has begun cannot carry an error.
  } else if (request->command == Command::block_status && !failed) {
    send_block_status(stream_, terms_.volume->log(), *request);
  } else if (!request->replying || failed) {
    send_result(stream_, terms_, *request);
  }
  requests_.erase(request);
  if (state_ == State::ended) return;
  exclusive_ = false;
  for (const Place held : std::exchange(held_replies_, {})) reply(held);
}

}  // namespace pagelend::nbd
