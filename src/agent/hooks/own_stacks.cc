#include "agent/hooks/own_stacks.h"

#include <algorithm>
#include <span>
#include <utility>

#include "agent/base/apart.h"
#include "agent/base/folder.h"
#include "agent/hooks/grant.h"
#include "agent/hooks/libc.h"

namespace pagelend::agent {
namespace {

/// Only a session fills one. It is free if it has no attributes.
struct Named {
  std::atomic<uintptr_t> attributes;
  std::atomic<uintptr_t> top;
  uint64_t serial;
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
  static constinit uint64_t namings = 0;
  place->serial = ++namings;
  place->top = top;
  place->attributes = attributes;
  most_named = std::max<size_t>(most_named, place - places.begin() + 1);
  return true;
}

// Attributes that are initialised anew without being destroyed no longer name their stack. But a
// copy of them may, so the latest few keep their pins.
void forget_oldest_at(uintptr_t attributes) {
  constexpr size_t kKept = 128;
  size_t count = 0;
  Named* oldest = nullptr;
  for (Named& each : used()) {
    if (each.attributes != attributes) continue;
    ++count;
    if (oldest == nullptr || each.serial < oldest->serial) oldest = &each;
  }
  if (count >= kKept) oldest->attributes = 0;
}

/// These belong to the Session.
struct Pin {
  uintptr_t top;
  bool is_needed;
};
constinit Pin pins[4096]{};
constinit size_t pin_count = 0;
constexpr size_t kPinsBetweenReviews = 64;
constinit size_t next_review = kPinsBetweenReviews;

/// It has the node's pages whole, however those are aligned.
Range around(uintptr_t top) {
  return {pages_below(top).start - kOsPageBytes, pages_below(top).end + kOsPageBytes};
}

void keep_pins_near(uintptr_t address) {
  for (Pin& pin : std::span(pins, pin_count))
    pin.is_needed |= around(pin.top).overlaps(around(address));
}

bool is_agents(long threads, const char* thread) {
  constexpr std::string_view kName = "pagelend";
  char text[32] = {};
  stpcpy(stpcpy(text, thread), "/comm");
  const long file = sys(SYS_openat, threads, text, O_RDONLY | O_CLOEXEC);
  sys(SYS_read, file, text, kName.size());
  sys(SYS_close, file);
  return std::string_view(text).starts_with(kName);
}

// A thread's robust list starts beside its id. One that is just starting or ending has none.
bool keep_pins_of_threads(long caller) {
  bool has_seen_caller = false;
  bool knows_all = true;
  for_each_number("/proc/self/task", [&](long threads, const char* entry, int thread) {
    uintptr_t list = 0;
    size_t bytes = 0;
    if (sys(SYS_get_robust_list, thread, &list, &bytes) == -ESRCH) return;
    has_seen_caller |= thread == caller;
    list != 0 ? keep_pins_near(list) : void(knows_all &= is_agents(threads, entry));
  });
  return knows_all && has_seen_caller;
}

// Attributes come first, since a thread starts while they still name its stack. A listing can skip
// a thread if another ends meanwhile, so there are two.
void unpin_finished(const Session& session) {
  for (Pin& pin : std::span(pins, pin_count)) pin.is_needed = false;
  for (const Named& each : used()) {
    if (each.attributes != 0) keep_pins_near(each.top);
  }
  const long caller = sys(SYS_gettid);
  bool is_sure = false;
  run_apart(session, [&] {
    is_sure = std::ranges::all_of(std::array{caller, caller}, keep_pins_of_threads);
  });
  if (!is_sure) return;
  for (const Pin& pin : std::span(pins, std::exchange(pin_count, 0))) {
    pin.is_needed ? void(pins[pin_count++] = pin)
                  : void(session.call(job::Call::Kind::unpin, around(pin.top)));
  }
}

// One that finds no room here stays. No review takes a page from a running thread, known or not.
void remember_pin(const Session& session, uintptr_t top) {
  if (has_other_pins || std::ranges::count(std::span(pins, pin_count), top, &Pin::top) > 0) return;
  if (pin_count < std::size(pins)) pins[pin_count++] = {top};
  if (--next_review > 0) return;
  if (may_open_files()) unpin_finished(session);
  next_review = kPinsBetweenReviews;
}

}  // namespace

void on_thread_stack(uintptr_t attributes, uintptr_t top) {
  if (process == nullptr) return;
  const Session session;
  forget_oldest_at(attributes);
  if (!name(named, attributes, top)) return pin_for_good(session, pages_below(top));
  session.call(job::Call::Kind::pin, pages_below(top));
  remember_pin(session, top);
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
