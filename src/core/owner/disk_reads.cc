#include "core/owner/disk_reads.h"

#include <algorithm>

namespace pagelend {

DiskReads::DiskReads(Timers& timers, Memory& memory, Backing& backing, Done done)
    : memory_(memory),
      backing_(backing),
      done_(std::move(done)),
      start_(timers, [this] { start_requests(); }) {}

void DiskReads::read(PageIndex index, bool urgent) {
  const auto [place, is_new] = wanted_.try_emplace(index);
  Wanted& wanted = place->second;
  wanted.urgent |= urgent;
  if (wanted.request) wanted.request->urgent |= urgent;
  if (!is_new) return;
  fresh_.push_back(index);
  start_.soon();
}

void DiskReads::cancel(PageIndex index) {
  const auto page = wanted_.extract(index);
  if (page.empty()) return;
  if (Request* request = page.mapped().request.get()) request->withdrawn = --request->wanted == 0;
}

void DiskReads::start_requests() {
  std::vector<PageIndex> fresh = std::exchange(fresh_, {});
  std::ranges::sort(fresh);
  fresh.erase(std::unique(fresh.begin(), fresh.end()), fresh.end());
  std::erase_if(fresh, [this](PageIndex index) { return !wanted_.contains(index); });
  for (auto first = fresh.begin(); first != fresh.end();) {
    auto end = first + 1;
    // Reading over a gap of a run costs a disk less than a request does.
    while (end != fresh.end() && *end - *first < Backing::kMaxReadPages &&
           *end - end[-1] <= kRunPages) {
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
  backing_.read(std::move(pages), request,
                [request, alive = std::weak_ptr(self_)](std::vector<PageRead> read) {
                  for (PageRead& page : read) {
                    if (alive.expired()) return;
                    DiskReads& self = **alive.lock();
                    const auto found = self.wanted_.find(page.index);
                    if (found == self.wanted_.end() || found->second.request != request) continue;
                    self.wanted_.erase(found);
                    const Frame frame = std::move(page.frame);
                    self.memory_.charge_frame(frame);
                    self.done_(page.index, page.intact ? frame : Frame{});
                  }
                });
}

}  // namespace pagelend
