#include "pager/linux/userfault_memory.h"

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

std::span<const KernelMessage> UserfaultMemory::read(Client& client) {
  std::array<uffd_msg, 64> room;  // NOLINT(*-member-init): the kernel fills it.
  messages_.clear();
  for (const uffd_msg& message : installer_.read(client, userfault_, room)) {
    messages_.push_back(decode(message));
  }
  return messages_;
}

}  // namespace pagelend::pager
