#include "core/lender/line_server.h"

#include <algorithm>

namespace pagelend {

// Every line is a miss in the processor's cache, so all are found and prefetched before any is
// copied.
LineServer::Answer LineServer::answer(const HostedPages& pages, const FetchLines& fetch) {
  constexpr size_t kCacheLineBytes = 64;
  Answer answer{.message = {.ticket = fetch.ticket}};
  payload_.clear();
  pages.expect_lines(fetch.set, fetch.lines);
  for (uint8_t position = 0; const LineName name : fetch.lines) {
    if (const auto line = pages.line(fetch.set, name)) {
      for (const Bytes piece : *line) payload_.push_back(piece);
      if (++served_ % (kPageBytes / kLineBytes) == 0) answer.sampled.push_back(name.page);
    } else {
      answer.message.missing.push_back(position);
    }
    ++position;
  }
  for (const Bytes piece : payload_) {
    for (size_t at = 0; at < piece.size(); at += kCacheLineBytes) __builtin_prefetch(&piece[at]);
  }
  answer.payload = payload_;
  return answer;
}

}  // namespace pagelend
