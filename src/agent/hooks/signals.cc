#include "agent/hooks/signals.h"

#include <bit>

#include "agent/hooks/grant.h"
#include "agent/hooks/libc.h"
#include "agent/hooks/raw_code.h"
#include "agent/process.h"

namespace pagelend::agent {
namespace {

constexpr uint64_t bit_of(int number) {
  return 0 < number && number <= 64 ? uint64_t{1} << (number - 1U) : 0;
}

constexpr uint64_t kIgnoredByDefault =
    bit_of(SIGCHLD) | bit_of(SIGCONT) | bit_of(SIGURG) | bit_of(SIGWINCH);

/// libc gives them their handlers without passing a hook.
constexpr uint64_t kOfLibc = bit_of(__SIGRTMIN) | bit_of(__SIGRTMIN + 1);

/// Only these are worth asking about. The kernel has the last word, since a raw call passes no
/// hook.
constinit std::atomic<uint64_t> perhaps_ignored = ~kOfLibc;
constinit bool sees_new_actions = false;

bool is_ignored(int number) {
  struct {
    sighandler_t handler;
    uint64_t flags, restorer, mask;
  } action{};
  return !failed(sys(SYS_rt_sigaction, number, nullptr, &action, sizeof action.mask)) &&
         (action.handler == SIG_IGN ||
          (action.handler == SIG_DFL && (bit_of(number) & kIgnoredByDefault) != 0));
}

constinit Found<char, find_libc_variable> has_one_thread("__libc_single_threaded");
/// A bit for each fork that is under way, since a handler may fork inside one. It is set if that
/// fork has blocked SIGCONT, so with several threads all are 0.
constinit std::atomic<uint64_t> blockers_of_continues = 0;

// Asking is left out where no other thread could be woken, or a filter might forbid it. A raw call
// that sets a handler would wait for no hook.
uint64_t ignored_signals() {
  uint64_t ignored = 0;
  if (!sees_new_actions || !may_open_files() || has_one_thread.get() == nullptr ||
      *has_one_thread.get() != 0 || !lacks_raw(job::RawCall::sigaction)) {
    return ignored;
  }
  for (uint64_t left = perhaps_ignored; left != 0; left &= left - 1) {
    const int number = std::countr_zero(left) + 1;
    if (is_ignored(number)) {
      ignored |= bit_of(number);
      continue;
    }
    // Another thread may be ignoring it just now.
    perhaps_ignored &= ~bit_of(number);
    if (is_ignored(number)) perhaps_ignored |= bit_of(number);
  }
  return ignored;
}

/// Does nothing if `change` gives false, and says the same.
template <class Change>
bool update(Change change) {
  for (OpenSignals before = process->open_signals;;) {
    OpenSignals after = before;
    if (!change(after)) return false;
    if (process->open_signals.compare_exchange_weak(before, after)) return true;
  }
}

// A child of vfork shares the count of hooks, but has actions of its own. And its parent's threads
// may have died inside theirs.
void begin_change(const auto& must_wait) {
  constexpr timespec kPause{.tv_nsec = 100'000};
  update([](OpenSignals& open) {
    ++open.changes_begun;
    return ++open.changes > 0;
  });
  while (process->open_signals.load().hooks > 0 && must_wait() && !borrows_memory())
    sys(SYS_nanosleep, &kPause, nullptr);
}

// A handler may have forked meanwhile, and a child's count starts at zero.
void end_change() {
  update([](OpenSignals& open) { return open.changes-- > 0; });
}

}  // namespace

uint64_t block_signals(uint64_t signals) {
  uint64_t before = 0;
  sys(SYS_rt_sigprocmask, SIG_BLOCK, &signals, &before, sizeof signals);
  return before;
}

// The hook is counted only once no handler can run, since that might wait for it.
SignalsBlocked::SignalsBlocked() {
  const OpenSignals seen = process != nullptr ? process->open_signals.load() : OpenSignals{0, 1};
  const uint64_t ignored = seen.changes == 0 ? ignored_signals() : 0;
  before_ = block_signals(~ignored);
  if (ignored == 0) return;
  is_counted_ = update([seen](OpenSignals& open) {
    ++open.hooks;
    return open.changes_begun == seen.changes_begun;
  });
  if (!is_counted_) block_signals(kEverySignal);
}

SignalsBlocked::~SignalsBlocked() {
  if (is_counted_) update([](OpenSignals& open) { return open.hooks-- > 0; });
  sys(SYS_rt_sigprocmask, SIG_SETMASK, &before_, 0, sizeof before_);
}

NewAction::NewAction(int number) : signal_(bit_of(number)) {
  if (signal_ != 0) begin_change([number] { return is_ignored(number); });
}

NewAction::~NewAction() {
  if (signal_ == 0) return;
  perhaps_ignored |= signal_ & ~kOfLibc;
  end_change();
}

void await_hooks_with_open_signals() {
  begin_change([] { return true; });
  end_change();
}

void begin_queueing_continues() {
  const bool blocks = process->control != nullptr && has_one_thread.get() != nullptr &&
                      *has_one_thread.get() != 0 &&
                      (block_signals(bit_of(SIGCONT)) & bit_of(SIGCONT)) == 0;
  blockers_of_continues = 2 * blockers_of_continues + (blocks ? 1 : 0);
}

void end_queueing_continues() {
  constexpr uint64_t kContinue = bit_of(SIGCONT);
  if (blockers_of_continues.exchange(blockers_of_continues / 2) % 2 == 0) return;
  sys(SYS_rt_sigprocmask, SIG_UNBLOCK, &kContinue, nullptr, sizeof kContinue);
}

void expect_every_new_action() { sees_new_actions = true; }

bool sees_every_new_action() { return sees_new_actions; }

}  // namespace pagelend::agent
