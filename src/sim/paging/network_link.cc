#include "sim/paging/network_link.h"

#include "sim/paging/fiber.h"

namespace pagelend::sim {

using End = ShardFetch::End;

bool NetworkLink::ask(Ticket ticket, const Locator& locator, bool is_awaited) {
  Fiber::may_pause();
  if (requests_.size() >= (is_awaited ? 2 * window_ : window_)) return false;
  PL_CHECK(requests_.emplace(ticket, Request{++asked_ * kTickets + ticket, locator}).second);
  return true;
}

void NetworkLink::flush() {
  Fiber::may_pause();
  for (auto& [ticket, request] : requests_) {
    if (request.sent != kNever) continue;
    request.sent = clock_();
    const PageName& name = request.locator.name;
    std::vector<std::byte> header;
    encode(FetchPages::kType, header);
    encode(FetchPages{name.set, {{request.number, name.index}}, host_.peer()}, header);
    host_.world().network.send(self_, request.locator.lender, {.header = header});
  }
}

void NetworkLink::receive(const Answered& answered) {
  for (Fiber::may_pause(); !packets.empty(); packets.pop_front()) {
    const FetchedPages reply = packets.front().as<FetchedPages>().value_or(FetchedPages{});
    for (const Ticket number : reply.found.empty() ? reply.missing : reply.found) {
      const auto request = requests_.find(number % kTickets);
      if (request == requests_.end() || request->second.number != number) continue;
      const Locator& locator = request->second.locator;
      std::array<std::byte, kPageBytes> page{};
      End end = reply.found.empty() ? End::missing : End::rejected;
      if ((*locator.cipher)->decrypt(locator.name, packets.front().payload, page)) end = End::found;
      answer(request->first, end, end == End::found ? page : Bytes(), reply, answered);
    }
  }
  const auto is_late = [this](const auto& each) {
    return each.second.sent <= clock_() - kPatience;
  };
  for (auto late = requests_.end();
       (late = std::ranges::find_if(requests_, is_late)) != requests_.end();)
    answer(late->first, End::late, {}, {}, answered);
}

void NetworkLink::answer(Ticket ticket, End end, Bytes page, const FetchedPages& reply,
                         const Answered& answered) {
  const Request request = requests_.extract(ticket).mapped();
  const PageName& name = request.locator.name;
  Fiber::may_pause();
  answered(ticket, page,
           {end, name.index, name.version, request.locator.lender, clock_() - request.sent,
            reply.room, reply.pages});
}

ShardLink::Wait NetworkLink::wait() const {
  Fiber::may_pause();
  Time oldest = kNever;
  for (const auto& [ticket, request] : requests_) oldest = std::min(oldest, request.sent);
  return {.until = oldest == kNever ? kNever : oldest + kPatience};
}

}  // namespace pagelend::sim
