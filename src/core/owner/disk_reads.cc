#include "core/owner/disk_reads.h"

#include <algorithm>

namespace pagelend {
namespace {

constexpr Duration kLongestGathering = 3ms;

}  // namespace

DiskReads::DiskReads(Timers& timers, Memory& memory, Backing& backing, SourceChoice& choice,
                     Done done)
    : timers_(timers),
      memory_(memory),
      backing_(backing),
      choice_(choice),
      done_(std::move(done)),
      start_(timers, [this] { start_requests(); }) {}

DiskReads::~DiskReads() {
  for (const auto& [index, wanted] : wanted_) {
    if (wanted.request) wanted.request->withdrawn = true;
  }
}

void DiskReads::read(PageIndex index, bool urgent) {
  const auto [place, is_new] = wanted_.try_emplace(index);
  Wanted& wanted = place->second;
  if (urgent && !std::exchange(wanted.urgent, true)) ++urgent_pages_;
  if (urgent && wanted.request && !std::exchange(wanted.request->urgent, true))
    wanted.request->promoted = timers_.now();
  if (is_new && fresh_.empty()) gather_until_ = timers_.now() + kLongestGathering;
  if (is_new) fresh_.push_back(index);
  if (wanted.request) return;
  if (urgent) gather_until_ = {};
  start_.soon();
}

void DiskReads::cancel(PageIndex index) {
  const auto page = wanted_.extract(index);
  if (page.empty()) return;
  urgent_pages_ -= page.mapped().urgent ? 1 : 0;
  if (Request* request = page.mapped().request.get()) request->withdrawn = --request->wanted == 0;
}

// A long read-ahead gets its memory a run at a time, and would take a request for each.
bool DiskReads::more_is_coming() const {
  return memory_.awaited() > 0 && !choice_.disk_is_quick() && timers_.now() < gather_until_ &&
         fresh_.size() >= kRunPages / 2 && fresh_.size() < Backing::kMaxReadPages;
}

void DiskReads::start_requests() {
  if (more_is_coming()) return start_.start_at(gather_until_);
  std::vector<PageIndex> fresh = std::exchange(fresh_, {});
  std::ranges::sort(fresh);
  fresh.erase(std::unique(fresh.begin(), fresh.end()), fresh.end());
  std::erase_if(fresh, [this](PageIndex index) { return !wanted_.contains(index); });
  // Reading over a gap of a run costs a slow disk less than a request does.
  const PageIndex step = choice_.disk_is_quick() ? 1 : kRunPages;
  for (auto first = fresh.begin(); first != fresh.end();) {
    auto end = first + 1;
    while (end != fresh.end() && *end - *first < Backing::kMaxReadPages && *end - end[-1] <= step) {
      ++end;
    }
    start_request({first, end});
    first = end;
  }
}

void DiskReads::start_request(std::span<const PageIndex> indexes) {
  const auto request = std::make_shared<Request>();
  request->wanted = indexes.size();
  std::vector<PageRead> pages;
  for (const PageIndex index : indexes) {
    Wanted& wanted = wanted_.at(index);
    wanted.request = request;
    request->urgent |= wanted.urgent;
    pages.push_back({.index = index, .frame = memory_.take_prepaid_frame()});
  }
  auto time =
      lifetime_.guard([this, request, backlog = reading_ += pages.size(), start = timers_.now(),
                       worked = timers_.worked()](const std::vector<PageRead>& read) {
        reading_ -= read.size();
        if (!request->withdrawn)
          choice_.timed(read.size(), backlog, time_since(start, read), timers_.worked() - worked);
      });
  auto report = lifetime_.guard([this, request](PageRead& page) {
    const auto found = wanted_.find(page.index);
    if (found == wanted_.end() || found->second.request != request) return;
    urgent_pages_ -= found->second.urgent ? 1 : 0;
    wanted_.erase(found);
    const Frame frame = std::move(page.frame);
    memory_.charge_frame(frame);
    done_(page.index, page.intact ? frame : Frame{});
  });
  backing_.read(std::move(pages), request,
                [time = std::move(time), report = std::move(report)](auto read) mutable {
                  time(read);
                  for (PageRead& page : read) report(page);
                });
}

void DiskReads::sample(PageIndex index) {
  backing_.read({{.index = index, .frame = memory_.take_frame()}},
                std::make_shared<Precedence>(Precedence{.urgent = true}),
                lifetime_.guard([this, start = timers_.now()](const std::vector<PageRead>& read) {
                  choice_.sampled(time_since(start, read));
                }));
}

// A disk is not quick for failing quickly.
Duration DiskReads::time_since(Time start, const std::vector<PageRead>& read) const {
  return std::ranges::any_of(read, &PageRead::intact) ? timers_.now() - start : Duration::max();
}

}  // namespace pagelend
