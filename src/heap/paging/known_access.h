#pragma once

#include <algorithm>
#include <map>
#include <set>
#include <vector>

#include "heap/paging/process_memory.h"

namespace pagelend::pager {

/// Tells which anonymous memory a process can read or write. The kernel installs pages in memory
/// without access too, from which none can be evicted, and no event reports mprotect. But a fault
/// shows that its address has access, and with it all of the kernel's mapping there.
///
/// Lanes cut memory into more mappings than faults could vouch for, so there the kernel is asked.
class KnownAccess {
 public:
  /// A raw call can take the access away unseen. So a fault is recent only until `most_guesses`
  /// have been admitted after it, and no more than those can go astray.
  KnownAccess(ProcessMemory& memory, size_t most_guesses)
      : memory_(memory), most_guesses_(most_guesses) {}

  void faulted(uintptr_t address);
  /// The range may lose its access.
  void forget(Range range);
  /// Whether the guess lies in one mapping with a recent fault. It must not be in an image.
  bool admit_guess(Range range);

 private:
  struct Fault {
    uintptr_t half = 0;
    size_t guesses_before = 0;
  };

  bool is_readable_stripe(Range range);
  void add_stripe(Range range);
  bool covers(Range range);
  bool prove(Range range);
  void forget_oldest();
  void sort_in();

  ProcessMemory& memory_;
  size_t most_guesses_;
  size_t guesses_ = 0;
  size_t repeats_ = 0;
  /// The halves of the last faults, in the order of time and in that of their addresses.
  std::vector<Fault> recent_ = std::vector<Fault>(std::clamp<size_t>(most_guesses_ / 4, 512, 4096));
  size_t oldest_ = 0;
  size_t next_ = 0;
  std::set<uintptr_t> halves_;
  /// Faults from this one on are not in there yet, since most are never asked about.
  size_t unsorted_ = 0;
  /// The starts, by their ends, of ranges that the kernel has just shown to lie in one mapping with
  /// such a fault. They spare the next few guesses three system calls each.
  std::map<uintptr_t, uintptr_t> proven_;
  /// The same for stripes, or parts of them, that the kernel has called readable. A sample of the
  /// guesses is asked about again, and all is forgotten if one has lost its access.
  std::map<uintptr_t, uintptr_t> stripes_;
  size_t guesses_in_stripes_ = 0;
};

}  // namespace pagelend::pager
