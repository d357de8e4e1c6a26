#include "heap/linux/inboxes.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <ranges>

#include "os/inherit_descriptor.h"

namespace pagelend::pager {
namespace {

using Kind = KernelMessage::Kind;

constexpr uint32_t kBell = job::kMostLanes + 1;
constexpr const char* kStrayed =
    "it has moved memory to addresses at which another userfaultfd must watch it";
constexpr const char* kLostOrder =
    "it has changed the pages by which the node tells its forks apart";

bool is_same(const KernelMessage& event, const kept::Event* record) {
  if (record == nullptr) return false;
  const KernelMessage made = message_of(*record);
  return std::tie(made.kind, made.range, made.to, made.child) ==
         std::tie(event.kind, event.range, event.to, event.child);
}

std::vector<KernelMessage> unheard_in(const kept::Messages& earlier, const kept::Event* last) {
  const std::span room(reinterpret_cast<const uffd_msg*>(earlier.messages.data()),
                       kept::Messages::kMessages);
  std::vector<KernelMessage> events;
  for (size_t place = 1; const uffd_msg& message : room) {
    const bool may_be_made = place++ == earlier.hearing;
    if (message.event == 0 || !is_event(message)) continue;
    if (!may_be_made || !is_same(decode(message), last)) events.push_back(decode(message));
  }
  return events;
}

}  // namespace

Inboxes::Inboxes(Timers& timers, const Userfault& userfault, std::function<void(const char*)> fail)
    : userfault_(userfault),
      fail_(std::move(fail)),
      all_{std::make_shared<Inbox>(userfault)},
      look_again_(timers, [this] { look_again(); }),
      wake_strays_(timers, [this] { userfault_.wake_all(); }) {}

void Inboxes::set_owner(kept::Id process) {
  owner_ = process;
  for (const auto& inbox : all_) inbox->record().set_owner(process);
}

void Inboxes::add_lanes() {
  bell_ = std::make_shared<Fd>(must(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd"));
  poll_ = Fd(must(epoll_create1(EPOLL_CLOEXEC), "epoll_create1"));
  epoll_event rung{.events = EPOLLIN, .data = {.u32 = kBell}};
  must(epoll_ctl(poll_.get(), EPOLL_CTL_ADD, bell_->get(), &rung), "epoll_ctl");
  for (size_t lane = 0; lane < userfault_.blocking().lanes().size(); ++lane)
    all_.push_back(std::make_shared<Inbox>(userfault_, lane, bell_));
  set_owner(owner_);
  poll_those_to_read();
}

// A lane's fork without the main one's has been heard, or its child has died.
std::vector<KernelMessage> Inboxes::inherit(const kept::Estate::Node& process,
                                            const kept::Event* last) {
  std::vector<KernelMessage> events;
  const auto records = process.all<kept::Messages>();
  for (size_t place = 0; place < std::min(records.size(), all_.size()); ++place) {
    for (const KernelMessage& event : unheard_in(*records[place], last)) {
      if (event.kind != Kind::fork || !has_lanes()) {
        events.push_back(event);
      } else if (place == 0 || is_mid_fork()) {
        all_[place]->inherit_fork(inherit_descriptor(process, event.child));
      }
    }
  }
  if (is_mid_fork()) look_again();
  return events;
}

bool Inboxes::gather() {
  origins_.clear();
  if (userfault_.lock().is_stalled()) return false;
  if (poll_) {
    gather_from_all();
  } else if (all_[0]->fill(false)) {
    take(*all_[0]);
  }
  if (unheard_.empty()) return false;
  userfault_.forget_answers();
  return true;
}

// After an event no other inbox is read, since the next daemon could not tell which came first.
void Inboxes::gather_from_all() {
  std::array<epoll_event, kBell + 1> room{};
  const std::span ready(room.data(),
                        std::max(epoll_wait(poll_.get(), room.data(), kBell + 1, 0), 0));
  eventfd_t rings = 0;
  if (std::ranges::any_of(ready, [](epoll_event each) { return each.data.u32 == kBell; }))
    eventfd_read(bell_->get(), &rings);
  for (const auto& inbox : all_) {
    if (inbox->userfault().gate().has_unheard() && inbox->may_have_kept()) take(*inbox);
  }
  for (const epoll_event each : ready) {
    const uint32_t place = each.data.u32;
    if ((each.events & EPOLLERR) != 0) fail_(kTampered);
    if (place == kBell || !unheard_.empty()) continue;
    all_[place]->fill(place == 0) ? take(*all_[place]) : void(put_off_ |= 1U << place);
  }
  if (rings > 0 || !unheard_.empty()) take_back();
  if (is_mid_fork()) follow_fork(rings > 0);
  if (put_off_ == 0 && !is_mid_fork()) {
    next_look_ = kRetryDelay;
  } else if (!look_again_.running()) {
    look_again_.start_in(std::exchange(next_look_, std::min(2 * next_look_, kLongestRetryDelay)));
  }
  poll_those_to_read();
}

void Inboxes::take(Inbox& inbox) {
  if (inbox.userfault().gate().has_unheard()) unheard_.push_back(&inbox);
  for (uffd_msg& message : inbox.take())
    message.event == UFFD_EVENT_FORK ? take_fork(inbox, message) : give(inbox, message);
}

// Until there are stripes a lane watches only its anchor, and a child needs no copy of it.
void Inboxes::take_fork(Inbox& inbox, uffd_msg& fork) {
  const bool is_main = &inbox == all_[0].get();
  if (is_main && !has_lanes()) return give(inbox, fork);
  if (has_lanes() && (inbox.parked() != nullptr || is_main == is_mid_fork()))
    return fail_(kLostOrder);
  inbox.park(fork);
  if (!has_lanes()) inbox.drop_child();
}

void Inboxes::give(Inbox& inbox, uffd_msg& message) {
  messages_.push_back(decode(message));
  origins_.emplace_back(&inbox, &message);
  if (has_lanes()) check(inbox, messages_.back());
}

// Memory that is not paged may have had its watcher before there were lanes, or have grown where no
// agent tells of that. Whatever serves a fault there wakes only the lane.
void Inboxes::check(const Inbox& inbox, const KernelMessage& message) {
  const BlockingUserfault& process = userfault_.blocking();
  const auto is_its = [&](Range range) {
    return process.first_piece(range) == range &&
           process.watcher_of(range.start).fd() == inbox.fd();
  };
  if (message.kind == Kind::fault) {
    if (!is_its({message.fault.address, message.fault.address + 1}) && !wake_strays_.running())
      wake_strays_.start_in(1ms);
  } else if (message.kind != Kind::discard && message.range.overlaps(job::kFirstAnchor)) {
    fail_(kLostOrder);
  } else if (message.kind == Kind::move) {
    const Range to{message.to, message.to + message.range.bytes()};
    const bool keeps_lanes = job::is_in_arena(message.range) && job::is_in_arena(to) &&
                             (to.start - message.range.start) % process.stripes().period() == 0;
    if (!keeps_lanes && !is_its(to)) fail_(kStrayed);
  }
}

// A thread that is killed inside a fork gives no more events, and then the child's memory dies.
void Inboxes::follow_fork(bool looks_for_failure) {
  has_whole_fork_ = std::ranges::all_of(all_, &Inbox::parked);
  if (has_whole_fork_) {
    give(*all_[0], *all_[0]->parked());
  } else if (!looks_for_failure || !has_dead_memory(decode(*all_[0]->parked()).child) ||
             std::ranges::any_of(all_, &Inbox::may_have_kept)) {
    return;
  }
  for (const auto& inbox : all_) {
    if (inbox->parked() != nullptr) unheard_.push_back(inbox.get());
    if (!has_whole_fork_) inbox->drop_child();
  }
}

std::vector<Fd> Inboxes::child_lanes() const {
  std::vector<Fd> lanes;
  for (const auto& inbox : all_ | std::views::drop(has_whole_fork_ ? 1 : all_.size()))
    lanes.emplace_back(decode(*inbox->parked()).child);
  return lanes;
}

std::vector<Fd> Inboxes::abandon_fork() {
  take_back();
  std::vector<Fd> children;
  for (const auto& inbox : all_) {
    if (inbox->parked() == nullptr || has_whole_fork_) continue;
    children.emplace_back(inbox->unpark());
    inbox->finish();
  }
  return children;
}

void Inboxes::hearing(const KernelMessage* event) {
  if (const std::optional<size_t> last = std::exchange(hearing_, {})) {
    const auto [inbox, message] = origins_[*last];
    inbox->done(*message);
  }
  if (event != nullptr) {
    const auto [inbox, message] = origins_[hearing_.emplace(event - messages_.data())];
    return inbox->hearing(*message);
  }
  if (unheard_.empty()) return;
  if (std::exchange(has_whole_fork_, false)) std::ranges::for_each(all_, &Inbox::unpark);
  std::ranges::for_each(std::exchange(unheard_, {}), &Inbox::finish);
  poll_those_to_read();
}

bool Inboxes::lend(const std::shared_ptr<job::Control>& control) {
  const auto is_open = [](const auto& inbox) {
    return inbox->userfault().gate().is_open_to(UserfaultGate::Who::loop);
  };
  if (are_lent_) return true;
  if (!has_lanes() || !control || control->lanes_turn >= job::Control::kWantsLanesStill ||
      !std::ranges::all_of(all_, is_open)) {
    return false;
  }
  for (const auto& inbox : all_ | std::views::drop(1)) inbox->lend(control);
  are_lent_ = true;
  poll_those_to_read();
  return true;
}

void Inboxes::take_back() {
  if (!std::exchange(are_lent_, false)) return;
  for (const auto& inbox : all_) inbox->userfault().gate().set_lent(false);
  poll_those_to_read();
}

void Inboxes::look_again() {
  put_off_ = 0;
  if (is_mid_fork()) eventfd_write(bell_->get(), 1);
  poll_those_to_read();
}

void Inboxes::poll_those_to_read() {
  for (uint32_t place = 0; poll_ && place < all_.size(); ++place) {
    const uint32_t bit = 1U << place;
    const bool is_wanted =
        all_[place]->parked() == nullptr && (put_off_ & bit) == 0 && (place == 0 || !are_lent_);
    if (is_wanted == ((polled_ & bit) != 0)) continue;
    polled_ ^= bit;
    epoll_event readable{.events = EPOLLIN, .data = {.u32 = place}};
    const int change = is_wanted ? EPOLL_CTL_ADD : EPOLL_CTL_DEL;
    if (epoll_ctl(poll_.get(), change, all_[place]->fd(), &readable) != 0)
      fail_("the node cannot wait for another of its userfaultfds");
  }
}

}  // namespace pagelend::pager
