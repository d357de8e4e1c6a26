#include "heap/linux/inbox.h"

#include <sys/eventfd.h>

#include "core/base/check.h"

namespace pagelend::pager {

using Who = UserfaultGate::Who;

static_assert(sizeof(uffd_msg) == kept::Messages::kMessageBytes);

KernelMessage decode(const uffd_msg& message) {
  using Kind = KernelMessage::Kind;
  const auto& about = message.arg;
  switch (message.event) {
    case UFFD_EVENT_PAGEFAULT:
      return {.fault = {.address = about.pagefault.address,
                        .write = (about.pagefault.flags & UFFD_PAGEFAULT_FLAG_WRITE) != 0,
                        .protection = (about.pagefault.flags & UFFD_PAGEFAULT_FLAG_WP) != 0,
                        .thread = static_cast<pid_t>(about.pagefault.feat.ptid)}};
    case UFFD_EVENT_REMAP:
      return {.kind = Kind::move,
              .range = {about.remap.from, about.remap.from + about.remap.len},
              .to = about.remap.to};
    case UFFD_EVENT_FORK:
      return {.kind = Kind::fork, .child = static_cast<int>(about.fork.ufd)};
    default:
      return {.kind = message.event == UFFD_EVENT_UNMAP ? Kind::unmap : Kind::discard,
              .range = {about.remove.start, about.remove.end}};
  }
}

Inbox::Inbox(Userfault process, size_t lane, std::shared_ptr<Fd> bell)
    : process_(std::move(process)),
      own_(process_.blocking().lanes()[lane]),
      bit_(1U << lane),
      bell_(std::move(bell)) {}

std::span<uffd_msg> Inbox::room() const {
  return {reinterpret_cast<uffd_msg*>(record_->messages.data()), kept::Messages::kMessages};
}

bool Inbox::fill(bool singly) {
  if (!own_.gate().begin_read(Who::loop)) return false;
  untaken_ = singly ? 0 : own_.read(room()).size();
  while (singly && untaken_ < room().size() && !own_.read(room().subspan(untaken_, 1)).empty())
    singly = !is_event(room()[untaken_++]);
  own_.gate().end_read(std::ranges::any_of(room().first(untaken_), is_event));
  return true;
}

bool Inbox::may_have_kept() const {
  return own_.gate().is_being_read() || (own_.gate().has_unheard() && untaken_ > 0);
}

std::span<uffd_msg> Inbox::take() { return room().first(std::exchange(untaken_, 0)); }

void Inbox::hearing(const uffd_msg& event) {
  kept::in_order();
  record_->hearing = static_cast<size_t>(&event - room().data()) + 1;
  kept::in_order();
}

void Inbox::done(uffd_msg& event) {
  kept::in_order();
  event.event = 0;
  kept::in_order();
  record_->hearing = 0;
  kept::in_order();
}

void Inbox::finish() {
  if (parked_ != nullptr) return;
  let_agent_go_on();
  own_.gate().heard();
}

void Inbox::inherit_fork(Fd child) {
  PL_CHECK(own_.gate().begin_read(Who::loop));
  own_.gate().end_read(true);
  parked_ = room().data();
  *parked_ = {.event = UFFD_EVENT_FORK, .arg = {.fork = {static_cast<uint32_t>(child.release())}}};
}

int Inbox::unpark() {
  if (parked_ == nullptr) return -1;
  const int child = decode(*parked_).child;
  done(*std::exchange(parked_, nullptr));
  return child;
}

void Inbox::drop_child() {
  if (parked_ == nullptr) return;
  const Userfault closed_apart{Fd(unpark())};
}

void Inbox::lend(std::shared_ptr<job::Control> control) {
  control_ = std::move(control);
  own_.gate().set_lent(true);
}

void Inbox::let_agent_go_on() const {
  if (control_) control_->lanes_turn &= ~bit_;
}

// An unheard event keeps its bit in the turn, since the agent's orders do not show it yet.
Lane::Read Inbox::read(std::span<Fault> faults) {
  UserfaultGate& gate = own_.gate();
  if (!gate.begin_read(Who::shard))
    return {gate.is_open_to(Who::shard) || gate.is_being_read() ? Found::busy : Found::event};
  const bool is_wanted = control_->lanes_turn.fetch_or(bit_) >= job::Control::kWantsLanesStill;
  const std::span<uffd_msg> messages =
      is_wanted ? std::span<uffd_msg>()
                : own_.read(room().first(std::min(faults.size(), room().size())));
  const bool has_event = std::ranges::any_of(messages, is_event);
  if (has_event) {
    untaken_ = messages.size();
  } else {
    let_agent_go_on();
    std::ranges::transform(messages, faults.begin(), [](auto& each) { return decode(each).fault; });
  }
  gate.end_read(has_event);
  if (!has_event && !is_wanted) return {Found::faults, faults.first(messages.size())};
  eventfd_write(bell_->get(), 1);
  return {Found::event};
}

}  // namespace pagelend::pager
