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

/// Counts those that have entered since it was last reset.
class Count {
 public:
  /// Gives the round, for `leave`.
  uint64_t enter() { return word_++ / kRound; }
  void leave(uint64_t round) {
    for (uint64_t seen = word_;
         seen / kRound == round && !word_.compare_exchange_weak(seen, seen - 1);) {
    }
  }
  void reset() {
    for (uint64_t seen = word_; !word_.compare_exchange_weak(seen, round_up(seen + 1, kRound));) {
    }
  }
  bool is_zero() const { return word_ % kRound == 0; }

 private:
  static constexpr uint64_t kRound = uint64_t{1} << 32U;
  std::atomic<uint64_t> word_ = 0;
};

constinit Count takers;
constinit Count borrowers;

bool are_borrowed() { return !borrowers.is_zero() && process->has_own_read_lanes; }

}  // namespace

// It is below 1024, since a larger table of descriptors slows every fork.
int end_of_own_numbers() {
  rlimit limit{};
  sys(SYS_getrlimit, RLIMIT_NOFILE, &limit);
  return static_cast<int>(std::min<rlim_t>(limit.rlim_cur, 1024));
}

int lowest_own_number() { return end_of_own_numbers() * 7 / 8; }

NumbersBorrowed::NumbersBorrowed() : round_(borrowers.enter()) {
  for (const long end = nanoseconds() + kLongestTakingNs; !takers.is_zero();)
    nanoseconds() < end ? pause_briefly() : takers.reset();
}

NumbersBorrowed::~NumbersBorrowed() { borrowers.leave(round_); }

void NumbersBorrowed::forget_parents() {
  borrowers.reset();
  takers.reset();
}

NumberTaken::NumberTaken() : round_(takers.enter()) {
  if (!are_borrowed()) return;
  for (const long end = seconds() + kLongestLoanSeconds; are_borrowed();) {
    takers.leave(round_);
    seconds() < end ? pause_briefly() : borrowers.reset();
    round_ = takers.enter();
  }
}

NumberTaken::~NumberTaken() { takers.leave(round_); }

}  // namespace pagelend::agent
