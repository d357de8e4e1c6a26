#include "heap/linux/userfault_memory.h"

namespace pagelend::pager {
namespace {

using Kind = KernelMessage::Kind;

KernelMessage decode(const uffd_msg& message) {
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

}  // namespace

static_assert(sizeof(uffd_msg) == kept::Messages::kMessageBytes);

std::vector<KernelMessage> UserfaultMemory::unheard(const kept::Messages& earlier,
                                                    const kept::Event* last) {
  const std::span room(reinterpret_cast<const uffd_msg*>(earlier.messages.data()),
                       kept::Messages::kMessages);
  const auto is_last = [last](const KernelMessage& event) {
    if (last == nullptr) return false;
    const KernelMessage made = message_of(*last);
    return std::tie(made.kind, made.range, made.to, made.child) ==
           std::tie(event.kind, event.range, event.to, event.child);
  };
  std::vector<KernelMessage> events;
  for (size_t place = 1; place <= room.size(); ++place) {
    const uffd_msg& message = room[place - 1];
    if (place < earlier.hearing || message.event == 0 || message.event == UFFD_EVENT_PAGEFAULT)
      continue;
    if (place > earlier.hearing || !is_last(decode(message))) events.push_back(decode(message));
  }
  return events;
}

void UserfaultMemory::hearing(const KernelMessage* event) {
  if (event == nullptr && record_->hearing == 0) return;
  kept::in_order();
  record_->hearing = (event != nullptr ? static_cast<size_t>(event - messages_.data())
                                       : kept::Messages::kMessages) +
                     1;
  kept::in_order();
  if (event != nullptr) return;
  std::memset(record_->messages.data(), 0, messages_.size() * sizeof(uffd_msg));
  kept::in_order();
  record_->hearing = 0;
}

std::span<const KernelMessage> UserfaultMemory::read(Client& client) {
  const std::span room(reinterpret_cast<uffd_msg*>(record_->messages.data()),
                       kept::Messages::kMessages);
  messages_.clear();
  for (const uffd_msg& message : installer_.read(client, userfault_, room)) {
    messages_.push_back(decode(message));
  }
  return messages_;
}

}  // namespace pagelend::pager
