#include "files/imports/line_checks.h"

namespace pagelend::pager {
namespace {

uint32_t hash_of(const Sketcher& sketcher, const std::byte* line) {
  uint64_t hash = 0;
  for (size_t at = 0; at < kLineBytes; at += kBlockBytes)
    hash ^= sketcher.mac_of_block(at, line + at);
  return static_cast<uint32_t>(hash);
}

struct Checker final : LineReceiver {
  struct Line {
    LineRequest asked;
    uint32_t hash = 0;
    std::array<std::byte, kLineBytes> bytes{};
  };

  void ended(std::span<const Result> results) override {
    std::vector<Result> checked(results.begin(), results.end());
    for (Result& result : checked) {
      const Line& line = lines[result.cookie];
      result.cookie = line.asked.cookie;
      if (result.end != End::landed) continue;
      if (hash_of(*sketcher, line.bytes.data()) != line.hash) {
        result.end = End::lost;
        continue;
      }
      std::memcpy(line.asked.into, line.bytes.data(), kLineBytes);
      result.is_notable = receiver->is_notable(line.asked);
    }
    receiver->ended(checked);
  }

  std::shared_ptr<const Sketcher> sketcher;
  std::shared_ptr<LineReceiver> receiver;
  std::vector<Line> lines;
};

}  // namespace

void LineChecks::record(PageIndex slot, Bytes page) {
  if (!sketcher_) sketcher_ = std::make_shared<Sketcher>();
  for (uint32_t& hash : hashes_[slot]) {
    hash = hash_of(*sketcher_, page.data());
    page = page.subspan(kLineBytes);
  }
}

std::shared_ptr<LineReceiver> LineChecks::divert(std::span<LineRequest> requests,
                                                 std::shared_ptr<LineReceiver> receiver) const {
  auto checker = std::make_shared<Checker>();
  checker->sketcher = sketcher_;
  checker->receiver = std::move(receiver);
  checker->lines.reserve(requests.size());
  for (LineRequest& request : requests) {
    checker->lines.push_back({request, hashes_.find(request.page)->at(request.line)});
    request.into = checker->lines.back().bytes.data();
    request.cookie = checker->lines.size() - 1;
  }
  return checker;
}

}  // namespace pagelend::pager
