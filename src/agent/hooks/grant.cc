#include "agent/hooks/grant.h"
#include "agent/attaching/passage.h"

#include <fcntl.h>
#include <sys/prctl.h>

#include <charconv>

#include "agent/base/apart.h"
#include "agent/entering/site_calls.h"
#include "agent/hooks/split_remap.h"

namespace pagelend::agent {
namespace {

using Manager = job::Grant::Manager;

/// With less than this to spare, counting again and again would cost more than asking.
constexpr size_t kWorthCountingBytes = size_t{256} << 10U;

/// What a process may have, of its own and again of files, before it is attached. That counts as
/// its code.
constexpr size_t kUnattachedBytes = size_t{3} << 20U;
size_t shared_bytes = 0;

/// Grant::protected_bytes, which a forked child inherits here.
uint64_t protected_bytes = 0;

/// The node then does all the counting.
constinit std::atomic<bool> may_not_open = false;
/// While it was attached. Its children inherit this.
bool has_forked = false;

bool may_share_much(Range range) { return has_forked && range.bytes() >= size_t{2} << 20U; }

// The fields are pages: all, resident, of files, code, nothing, and writable.
uint64_t count_needed() {
  if (may_not_open || has_other_threads()) return job::kEverywhere.end;
  const long file = sys(SYS_open, "/proc/thread-self/statm", O_RDONLY | O_CLOEXEC);
  char text[128];
  const long bytes = sys(SYS_read, file, text, sizeof text);
  sys(SYS_close, file);
  // A program that is setting up a container has no /proc for a while.
  if (file == -ENOENT && has_passage() && process->control == nullptr) return process->promised;
  if (bytes <= 0) return job::kEverywhere.end;
  uint64_t fields[6] = {};
  const char* at = text;
  for (uint64_t& field : fields) {
    if (at < text + bytes) at = std::from_chars(at, text + bytes, field).ptr + 1;
  }
  return own_grant().needed_by(fields[5] * kOsPageBytes, (fields[1] - fields[2]) * kOsPageBytes);
}

void promise(uint64_t bytes) {
  process->promised = bytes;
  process->promised_mappings = {};
}

// A process that has lost its node gets none.
void take_nodes_count(int64_t answer) {
  if (answer > 0) promise(answer);
}

}  // namespace

job::Grant& own_grant() {
  return process->control != nullptr ? process->control->grant : process->first_grant;
}

void ask_for(const Session& session, size_t bytes) {
  if (!session.is_granted()) return;
  const job::Grant& grant = own_grant();
  bytes = round_up(std::min(bytes, job::kEverywhere.end), kOsPageBytes);
  if (process->promised != 0 && process->promised + bytes <= grant.bytes) {
    process->promised += bytes;
    return;
  }
  promise(count_needed() + bytes);
  if (process->promised + kWorthCountingBytes > grant.bytes)
    take_nodes_count(session.call(job::Call::Kind::grant, {}, bytes));
}

void count_mapped(const Session& /*session*/, Range mapping) {
  *std::ranges::min_element(process->promised_mappings, {}, &Range::bytes) = mapping;
}

// Only the kernel knows what else the unmapping has freed.
void count_unmapped(const Session& /*session*/, Range range) {
  for (Range& mapping : process->promised_mappings) {
    const Range gone = mapping.within(range);
    if (gone.empty()) continue;
    process->promised -= std::min<uint64_t>(gone.bytes(), process->promised);
    mapping.end = gone.start;
  }
}

bool may_ask_later(const Session& session, size_t bytes) {
  const bool later = session.is_granted() && bytes >= job::Call::kLargeMappingBytes &&
                     (process->promised == 0 || process->promised + bytes > own_grant().bytes) &&
                     session.attach();
  if (later) own_grant().asks_later = 1;
  return later;
}

void ask_for_mapping(const Session& session, Range mapping) {
  promise(count_needed());
  if (process->promised + kWorthCountingBytes <= own_grant().bytes) return;
  take_nodes_count(session.call(job::Call::Kind::grant_mapping, mapping));
  if (own_grant().untouched_bytes != 0) note_split();
}

void reserve_for_move(const Session& session, Range range) {
  process->promised_mappings = {};
  if (session.is_granted() && (own_grant().untouched_bytes != 0 || may_share_much(range)))
    session.call(job::Call::Kind::reserve, range);
}

void reserve_for_discard(const Session& session, Range range) {
  if (session.is_granted() && may_share_much(range))
    session.call(job::Call::Kind::reserve, range, 1);
}

void note_fork() { has_forked = true; }

void count_protected(const Session& /*session*/, size_t bytes) {
  protected_bytes =
      std::min(protected_bytes + std::min(bytes, job::kEverywhere.end), job::kEverywhere.end);
  own_grant().protected_bytes = protected_bytes;
}

void count_shared(const Session& session, size_t bytes) {
  if (process->control != nullptr) return;
  shared_bytes += std::min(bytes, job::kEverywhere.end);
  if (shared_bytes > kUnattachedBytes) session.attach();
}

void leave_counting_to_node(const Session& session) {
  may_not_open = session.attach() || process->obstacle != nullptr;
}

bool may_open_files() { return !may_not_open; }

bool may_be_granted() {
  return process->control == nullptr || process->control->grant.manager != Manager::node;
}

void enter_grant(const Session& session) {
  job::Grant& grant = own_grant();
  if (process->control == nullptr) grant.bytes.store(kUnattachedBytes, std::memory_order_relaxed);
  grant.protected_bytes.store(protected_bytes, std::memory_order_relaxed);
  grant.agent_bytes.store(sizeof(Process) + own_data().bytes() + site_stack_bytes(),
                          std::memory_order_relaxed);
  ++grant.hooks;
  if (grant.manager == Manager::changing) session.call(job::Call::Kind::grant, {});
  follow_takeover();
}

void leave_grant() {
  own_grant().asks_later.store(0, std::memory_order_release);
  ++own_grant().hooks;
}

void follow_takeover() {
  if (process->has_small_pages || may_be_granted()) return;
  process->has_small_pages = true;
  sys(SYS_prctl, PR_SET_THP_DISABLE, 1);
}

}  // namespace pagelend::agent
