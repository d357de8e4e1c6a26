#include "agent/hooks/own_stacks.h"

#include <algorithm>
#include <span>

#include "agent/hooks/libc.h"

namespace pagelend::agent {
namespace {

/// Only a session fills one. It is free if it has no attributes.
struct Named {
  std::atomic<uintptr_t> attributes;
  std::atomic<uintptr_t> top;
};
constinit Named named[1024]{};
constinit std::atomic<size_t> most_named = 0;
/// Some pin is not among those, so that none may end.
constinit bool has_other_pins = false;

std::span<Named> used() { return {named, most_named}; }

Range pages_below(uintptr_t top) {
  return {round_down(top - kOsPageBytes, kOsPageBytes), round_up(top, kOsPageBytes)};
}

bool name(std::span<Named> places, uintptr_t attributes, uintptr_t top) {
  const auto place =
      std::ranges::find_if(places, [](const Named& each) { return each.attributes == 0; });
  if (place == places.end()) return false;
  place->top = top;
  place->attributes = attributes;
  most_named = std::max<size_t>(most_named, place - places.begin() + 1);
  return true;
}

}  // namespace

void on_thread_stack(uintptr_t attributes, uintptr_t top) {
  if (process == nullptr) return;
  const Session session;
  if (!name(named, attributes, top)) return pin_for_good(session, pages_below(top));
  session.call(job::Call::Kind::pin, pages_below(top));
}

// Such attributes are often never destroyed, so they leave most places to the others.
void on_attributes_of_thread(uintptr_t attributes) {
  const uintptr_t top = stack_named_by(attributes);
  if (top == 0) return;
  const Session session;
  forget_stack(attributes, top);
  name(std::span(named).first(std::size(named) / 4), attributes, top);
}

uintptr_t stack_named_by(uintptr_t attributes) {
  static constinit Found<int(uintptr_t, uintptr_t*, size_t*), find_in_libc> get_stack(
      "pthread_attr_getstack");
  uintptr_t start = 0;
  size_t bytes = 0;
  if (most_named != 0 && get_stack.get() != nullptr) get_stack.get()(attributes, &start, &bytes);
  return start + bytes;
}

// Both must match, since other attributes may name the same stack, or have had the same address.
void forget_stack(uintptr_t attributes, uintptr_t top) {
  for (Named& each : used()) {
    if (each.attributes == attributes && each.top == top) return void(each.attributes = 0);
  }
}

void pin_for_good(const Session& session, Range range) {
  has_other_pins = true;
  session.call(job::Call::Kind::pin, range);
}

void unpin_discarded(const Session& session, Range range) {
  const auto is_inside = [range](const Named& each) {
    return each.attributes != 0 && pages_below(each.top).overlaps(range);
  };
  if (most_named == 0 || has_other_pins || session.is_granted()) return;
  if (std::ranges::none_of(used(), is_inside)) session.call(job::Call::Kind::unpin, range);
}

}  // namespace pagelend::agent
