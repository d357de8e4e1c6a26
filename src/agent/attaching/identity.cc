#include "agent/attaching/identity.h"

#include <linux/capability.h>
#include <linux/limits.h>
#include <sys/prctl.h>

#include <string_view>
#include <utility>

#include "agent/base/clock.h"
#include "agent/base/folder.h"
#include "agent/base/objects.h"
#include "agent/evicting/crew.h"
#include "agent/hooks/grant.h"
#include "agent/hooks/libc.h"
#include "agent/process.h"

namespace pagelend::agent {
namespace {

struct Capabilities {
  void read() { call(SYS_capget); }
  void apply() { call(SYS_capset); }
  void call(long number) {
    __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
    sys(number, &header, words);
  }

  __user_cap_data_struct words[_LINUX_CAPABILITY_U32S_3];
};

struct Identity {
  /// Real, effective and saved.
  uid_t user_ids[3];
  gid_t group_ids[3];
  Capabilities capabilities;
  long group_count;
  gid_t groups[NGROUPS_MAX];
};
constinit Identity wanted{};
/// 1 from when `wanted` is complete until the agent's thread has it.
constinit std::atomic<uint32_t> is_wanted = 0;

void use_all_capabilities() {
  Capabilities own{};
  own.read();
  for (auto& word : own.words) word.effective = word.permitted;
  own.apply();
}

// A step fails only where this thread has less already.
void take_wanted() {
  sys(SYS_prctl, PR_SET_KEEPCAPS, 1);
  use_all_capabilities();
  sys(SYS_setgroups, wanted.group_count, wanted.groups);
  sys(SYS_setresgid, wanted.group_ids[0], wanted.group_ids[1], wanted.group_ids[2]);
  sys(SYS_setresuid, wanted.user_ids[0], wanted.user_ids[1], wanted.user_ids[2]);
  wanted.capabilities.apply();
}

/// What /proc says of a thread.
class Status {
 public:
  Status(long folder, const char* thread) {
    char path[40];
    stpcpy(stpcpy(path, thread), "/status");
    const long file = sys(SYS_openat, folder, path, O_RDONLY | O_CLOEXEC);
    sys(SYS_read, file, text_, sizeof text_ - 1);
    sys(SYS_close, file);
  }

  bool is_whole() const { return !field("\nCapBnd:").empty(); }
  bool is_of_program() const {
    return is_whole() && !field("Name:\t").starts_with("pagelend") &&
           !field("\nState:\t").starts_with('Z');
  }
  uint64_t capabilities(const char* name = "\nCapPrm:") const {
    uint64_t bits[1] = {};
    read(name, bits, 16);
    return bits[0];
  }

  void copy_to(Identity& identity) const {
    read("\nUid:", identity.user_ids);
    read("\nGid:", identity.group_ids);
    identity.group_count = read("\nGroups:", identity.groups);
    using Word = __user_cap_data_struct;
    for (const auto& [name, set] :
         {std::pair("\nCapInh:", &Word::inheritable), std::pair("\nCapPrm:", &Word::permitted),
          std::pair("\nCapEff:", &Word::effective)}) {
      identity.capabilities.words[0].*set = static_cast<uint32_t>(capabilities(name));
      identity.capabilities.words[1].*set = static_cast<uint32_t>(capabilities(name) >> 32U);
    }
  }

 private:
  std::string_view field(const char* name) const {
    const char* start = std::strstr(text_, name);
    if (start == nullptr) return "";
    start += std::strlen(name);
    return {start, std::strcspn(start, "\n")};
  }

  // One blank comes before each number. An empty list has a blank too.
  long read(const char* name, auto& numbers, int base = 10) const {
    const std::string_view line = field(name);
    long count = 0;
    for (const char* at = line.begin(); at < line.end() && count < std::ssize(numbers); ++count) {
      const auto [next, error] = std::from_chars(at + 1, line.end(), numbers[count], base);
      if (error != std::errc()) break;
      at = next;
    }
    return count;
  }

  char text_[4096] = {};
};

/// Programs read the time without a system call, so an inherited filter may forbid that.
constinit auto* read_seconds = +[](long* /*unused*/) { return seconds(); };

// The vDSO comes right after the program. The agent's other constructors may start its thread.
__attribute__((constructor(101))) void find_clock() {
  const link_map* vdso = has_gnu_libc() ? program_object().l_next : nullptr;
  if (const Elf64_Sym* time = vdso != nullptr ? find_definition(*vdso, "__vdso_time") : nullptr)
    read_seconds = reinterpret_cast<decltype(read_seconds)>(address_of(*vdso, *time));
}

// Any thread's change makes the process undumpable, and the program may have undone that already.
// False while a hook might be doing so.
bool take_wanted_late() {
  dismiss_crew();
  end_runners();
  if (!process->layout.try_lock()) return false;
  const std::scoped_lock lock(std::adopt_lock, process->layout);
  const long dumpable = sys(SYS_prctl, PR_GET_DUMPABLE);
  take_wanted();
  sys(SYS_prctl, PR_SET_DUMPABLE, dumpable);
  return true;
}

}  // namespace

// A child of vfork has no thread of the agent's. Nor has a process that is not attached, and the
// one that it gets later is a copy of one of its own.
long after_identity_change(long result) {
  if (result != 0 || process == nullptr || process->pid != sys(SYS_getpid)) return result;
  const WithoutScouts with_old_rights;
  const SignalsBlocked signals;
  const std::scoped_lock lock(process->identity);
  sys(SYS_getresuid, wanted.user_ids, wanted.user_ids + 1, wanted.user_ids + 2);
  sys(SYS_getresgid, wanted.group_ids, wanted.group_ids + 1, wanted.group_ids + 2);
  wanted.group_count = sys(SYS_getgroups, std::size(wanted.groups), wanted.groups);
  wanted.capabilities.read();
  is_wanted = 1;
  Session().call(job::Call::Kind::wake_agent, {});
  while (is_wanted == 1) sys(SYS_futex, &is_wanted, FUTEX_WAIT_PRIVATE, 1, 0);
  return result;
}

void follow_identity() {
  if (!process->identity.is_locked() || is_wanted == 0) return;
  take_wanted();
  is_wanted = 0;
  sys(SYS_futex, &is_wanted, FUTEX_WAKE_PRIVATE, 1);
}

// A thread loses its capabilities with the last of its ids of root. Mostly the first has them all.
void follow_raw_identity() {
  static constinit long looked_at = 0;
  static constinit bool is_past_capabilities = false;
  if (!may_open_files() || is_past_capabilities) return;
  if (const long now = read_seconds(nullptr); std::exchange(looked_at, now) == now) return;
  if (!process->identity.try_lock()) return;
  const std::scoped_lock lock(std::adopt_lock, process->identity);
  if (!may_open_files()) return;
  const Status own(AT_FDCWD, "/proc/thread-self");
  is_past_capabilities = own.is_whole() && own.capabilities() == 0;
  if (!own.is_whole() || is_past_capabilities) return;
  bool has_seen_any = false;
  bool are_kept = false;
  for_each_number("/proc/self/task", [&](long folder, const char* name, int /*thread*/) {
    if (are_kept) return;
    const Status other(folder, name);
    if (!other.is_of_program()) return;
    are_kept = (own.capabilities() & ~other.capabilities()) == 0;
    if (!are_kept && !std::exchange(has_seen_any, true)) other.copy_to(wanted);
  });
  if (has_seen_any && !are_kept && !take_wanted_late()) looked_at = 0;
}

void await_look_at_identity() {
  const SignalsBlocked signals;
  const std::scoped_lock lock(process->identity);
}

}  // namespace pagelend::agent
