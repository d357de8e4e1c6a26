#include "agent/attaching/identity.h"

#include <linux/capability.h>
#include <linux/limits.h>
#include <sys/prctl.h>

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

// A step fails only where this thread has less than the caller already.
void follow_identity() {
  if (!process->identity.is_locked() || is_wanted == 0) return;
  sys(SYS_prctl, PR_SET_KEEPCAPS, 1);
  use_all_capabilities();
  sys(SYS_setgroups, wanted.group_count, wanted.groups);
  sys(SYS_setresgid, wanted.group_ids[0], wanted.group_ids[1], wanted.group_ids[2]);
  sys(SYS_setresuid, wanted.user_ids[0], wanted.user_ids[1], wanted.user_ids[2]);
  wanted.capabilities.apply();
  is_wanted = 0;
  sys(SYS_futex, &is_wanted, FUTEX_WAKE_PRIVATE, 1);
}

}  // namespace pagelend::agent
