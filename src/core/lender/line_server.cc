#include "core/lender/line_server.h"

#include <algorithm>

namespace pagelend {

// Every line is a miss in the processor's cache, so all are found and prefetched before any is
// copied.
LineServer::Answer LineServer::answer(const HostedPages& pages, const FetchLines& fetch) {
  constexpr size_t kCacheLineBytes = 64;
  Answer answer{.message = {.ticket = fetch.ticket}};
  std::array<HostedPages::Encrypted, FetchLines::kMaxLines> found;
  size_t count = 0;
  for (uint8_t position = 0; const LineName name : fetch.lines) {
    if (const auto line = pages.line(fetch.set, name)) {
      const auto [ciphertext, tag] = found.at(count++) = *line;
      for (size_t at = 0; at < kLineBytes; at += kCacheLineBytes)
        __builtin_prefetch(&ciphertext[at]);
      __builtin_prefetch(tag.data());
      if (++served_ % (kPageBytes / kLineBytes) == 0) answer.sampled.push_back(name.page);
    } else {
      answer.message.missing.push_back(position);
    }
    ++position;
  }
  payload_.resize(FetchLines::kMaxLines * kEncryptedLineBytes);
  auto end = payload_.begin();
  for (const auto& line : std::span(found).first(count)) {
    for (const Bytes piece : line) end = std::copy(piece.begin(), piece.end(), end);
  }
  answer.payload = {payload_.begin(), end};
  return answer;
}

}  // namespace pagelend
