#include "core/lender/serving.h"

#include <algorithm>

namespace pagelend {
namespace {

/// Those of sets that are gone go with the rest.
constexpr size_t kMostPermits = 1024;
/// In one report. Beyond them, pages seem older than they are until they are next served.
constexpr size_t kMostUses = 8192;
constexpr size_t kMostUsers = 8;

}  // namespace

void Serving::set_open(bool is_open) {
  const auto alone = pages_.keep_readers_out();
  is_open_ = is_open;
  if (!is_open) permits_.clear();
}

void Serving::permit(const SetId& set, const Peer* owner) {
  asked();
  if (!is_open_) return;
  const auto address = owner != nullptr ? std::optional(owner->address) : std::nullopt;
  if (const auto found = permits_.find(set); found != permits_.end() && found->second == address)
    return;
  const auto alone = pages_.keep_readers_out();
  if (permits_.size() == kMostPermits) permits_.clear();
  permits_[set] = address;
}

bool Serving::is_permitted(const SetId& set, const Peer& user) const {
  const auto found = permits_.find(set);
  return found != permits_.end() && found->second.value_or(user.address) == user.address;
}

void Serving::note(const SetId& set, const Peer& user, std::span<const PageIndex> pages,
                   bool are_lines) {
  const std::scoped_lock lock(report_lock_);
  report_.pages += pages.size();
  report_.line_requests += are_lines ? 1 : 0;
  if (report_.pages > kMostUses) return;
  Uses& uses = report_.sets[set];
  if (uses.users.size() < kMostUsers && std::ranges::count(uses.users, user) == 0)
    uses.users.push_back(user);
  std::vector<PageIndex>& list = are_lines ? uses.sampled : uses.pages;
  list.insert(list.end(), pages.begin(), pages.end());
}

Serving::Report Serving::take_report() {
  const std::scoped_lock lock(report_lock_);
  return std::exchange(report_, {});
}

Serving::Clerk::Clerk(Serving& serving, Outlet& outlet) : serving_(serving), outlet_(outlet) {
  router_.on<FetchPages>([this](const Peer& from, auto& fetch, Bytes) { answer(from, fetch); });
  router_.on<FetchLines>([this](const Peer& from, auto& fetch, Bytes) { answer(from, fetch); });
}

void Serving::Clerk::answer(const Peer& from, Bytes header) {
  if (!router_.deliver(from, header, {})) outlet_.leave_to_loop(header);
}

template <class Message>
void Serving::Clerk::leave_to_loop(const Message& message) {
  std::vector<std::byte> header;
  encode(Message::kType, header);
  encode(message, header);
  outlet_.leave_to_loop(header);
}

// The pages are locked for one reply at a time, so the loop waits for no more than that.
void Serving::Clerk::answer(const Peer& from, const FetchPages& fetch) {
  if (fetch.pages.size() > FetchPages::kMaxPages) return;
  const HostedPages& pages = serving_.pages_;
  const Peer& user = fetch.owner.boot ? fetch.owner : from;
  FetchPages rest{.set = fetch.set, .owner = fetch.owner};
  served_.clear();
  for (auto next = fetch.pages.begin(); next != fetch.pages.end();) {
    std::shared_lock lock = pages.lock_for_reading();
    const bool is_permitted = serving_.is_permitted(fetch.set, user);
    std::array<Bytes, 2 * kMaxPagesInMessage> payload;
    size_t pieces = 0;
    reply_.found.clear();
    for (; next != fetch.pages.end() && pieces < payload.size(); ++next) {
      if (!is_permitted || !pages.contains({fetch.set, next->index})) {
        rest.pages.push_back(*next);
        continue;
      }
      const auto [encrypted, tag, line_tags] = pages.as_stored({fetch.set, next->index});
      payload.at(pieces++) = encrypted;
      payload.at(pieces++) = tag;
      reply_.found.push_back(next->ticket);
      served_.push_back(next->index);
    }
    if (pieces == 0) break;
    reply_.room = serving_.room_;
    reply_.pages = static_cast<uint32_t>(pages.size(fetch.set));
    router_.send(from, reply_, std::span(payload).first(pieces));
    lock.unlock();
    outlet_.flush();
  }
  if (!served_.empty()) serving_.note(fetch.set, user, served_, false);
  if (!rest.pages.empty()) leave_to_loop(rest);
}

void Serving::Clerk::answer(const Peer& from, const FetchLines& fetch) {
  if (fetch.lines.size() > FetchLines::kMaxLines) return;
  const Peer& user = fetch.owner.boot ? fetch.owner : from;
  std::shared_lock lock = serving_.pages_.lock_for_reading();
  if (!serving_.is_permitted(fetch.set, user)) {
    lock.unlock();
    return leave_to_loop(fetch);
  }
  const LineServer::Answer answer = lines_.answer(serving_.pages_, fetch);
  router_.send(from, answer.message, answer.payload);
  lock.unlock();
  outlet_.flush();
  serving_.note(fetch.set, user, answer.sampled, true);
}

}  // namespace pagelend
