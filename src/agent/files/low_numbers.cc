#include "agent/files/low_numbers.h"

#include <sys/resource.h>

#include "agent/base/clock.h"
#include "agent/process.h"
#include "files/reads/client.h"

namespace pagelend::agent {
namespace {

/// An open gets its number before it waits for anything, so one that lasts this long has it.
constexpr long kLongestTakingNs = 250'000'000;
/// The program itself may be the server that the borrower waits for.
constexpr long kLongestLoanSeconds = 3L * reads::kSilenceSeconds;

constexpr uint64_t kRound = uint64_t{1} << 32U;
/// Counts the present round's NumberTaken, and above that the rounds.
constinit std::atomic<uint64_t> takers = 0;
constinit std::atomic<int> borrowers = 0;

void forget_takers() {
  for (uint64_t seen = takers; !takers.compare_exchange_weak(seen, round_up(seen + 1, kRound));) {
  }
}

bool are_borrowed() { return borrowers > 0 && process->has_own_read_lanes; }

}  // namespace

// It is below 1024, since a larger table of descriptors slows every fork.
int lowest_own_number() {
  rlimit limit{};
  sys(SYS_getrlimit, RLIMIT_NOFILE, &limit);
  return static_cast<int>(std::min<rlim_t>(limit.rlim_cur, 1024) * 7 / 8);
}

NumbersBorrowed::NumbersBorrowed() {
  ++borrowers;
  for (const long end = nanoseconds() + kLongestTakingNs; takers % kRound != 0;)
    nanoseconds() < end ? pause_briefly() : forget_takers();
}

NumbersBorrowed::~NumbersBorrowed() { --borrowers; }

void NumbersBorrowed::forget_parents() {
  borrowers = 0;
  forget_takers();
}

NumberTaken::NumberTaken() : round_(takers++ / kRound) {
  if (!are_borrowed()) return;
  for (const long end = seconds() + kLongestLoanSeconds; are_borrowed() && seconds() < end;) {
    leave();
    pause_briefly();
    round_ = takers++ / kRound;
  }
}

void NumberTaken::leave() const {
  for (uint64_t seen = takers;
       seen / kRound == round_ && !takers.compare_exchange_weak(seen, seen - 1);) {
  }
}

}  // namespace pagelend::agent
