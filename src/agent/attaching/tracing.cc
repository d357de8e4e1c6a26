#include "agent/attaching/tracing.h"

#include <sched.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <string_view>

#include "abi/protocol.h"
#include "agent/base/proc_file.h"
#include "agent/filter/filters.h"
#include "agent/hooks/grant.h"

namespace pagelend::agent {
namespace {

constexpr const char* kOurs = "/proc/self/status";
constexpr std::string_view kTracer = "\nTracerPid:\t";
constexpr std::string_view kFilters = "\nSeccomp_filters:\t";

bool is_traced = false;
bool is_hiding = false;
int flags = 0;

/// It is -1 if the file has no such line.
int number_in(const char* path, std::string_view name) {
  char room[4096];
  const std::span<char> text = ProcFile(path).read(std::span<char>(room), 0);
  const auto found = std::ranges::search(text, name);
  int number = -1;
  if (!found.empty()) std::from_chars(&found.back() + 1, text.data() + text.size(), number);
  return number;
}

// The agent's filters are inherited from an earlier program of the job, which the tracer may not
// be.
bool is_outside_job(const char* tracers_environment) {
  constexpr std::string_view kName = job::kTokenVariable;
  const ProcFile file(tracers_environment);
  char room[4096];
  for (size_t at = 0;; at += sizeof room - kName.size()) {
    const std::span<char> text = file.read(std::span<char>(room), at);
    if (!std::ranges::search(text, kName).empty()) return false;
    if (text.size() < sizeof room) return !text.empty();
  }
}

std::array<char, 32> file_of(int tracer, std::string_view name) {
  std::array<char, 32> path{"/proc/"};
  std::ranges::copy(name, std::to_chars(&path[6], &path[20], tracer).ptr);
  return path;
}

// Each stop counts as a wait. The node traces this thread too, in a stopped process, and makes
// none.
bool is_stopped_at_each_call() {
  constexpr const char* kThreads = "/proc/thread-self/status";
  constexpr std::string_view kWaits = "\nvoluntary_ctxt_switches:\t";
  if (number_in(kThreads, kTracer) <= 0) return false;
  const int before = number_in(kThreads, kWaits);
  return number_in(kThreads, kWaits) - before >= 4;
}

}  // namespace

// A filter that the tracer lacks may be the one by which it chooses calls, as under strace's
// --seccomp-bpf. A thread without a tracer would get ENOSYS for those.
void look_at_tracer() {
  const int tracer = number_in(kOurs, kTracer);
  is_traced = tracer > 0;
  if (!is_traced) return;
  const int more =
      number_in(kOurs, kFilters) - number_in(file_of(tracer, "/status").data(), kFilters);
  if (more == 0 || (more == count_filters() && is_outside_job(file_of(tracer, "/environ").data())))
    flags = CLONE_UNTRACED;
}

bool has_tracer() { return is_traced; }

bool may_have_foreign_filter() {
  return number_in("/proc/thread-self/status", kFilters) != count_filters();
}

bool sees_tracers_thread() {
  constexpr std::string_view kProcess = "\nTgid:\t";
  return is_traced && number_in("/proc/thread-self/status", kProcess) != number_in(kOurs, kProcess);
}

int flags_against_tracer() { return flags; }

// The other thread has the rest of this one's stack.
void run_untraced(int (*work)(void*), void* argument) {
  constexpr int kFlags = CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD |
                         CLONE_SYSVSEM | CLONE_VFORK | CLONE_UNTRACED;
  char* stack = static_cast<char*>(__builtin_frame_address(0)) - kOsPageBytes;
  is_hiding = !is_traced && may_open_files() && is_stopped_at_each_call();
  if (is_hiding && !failed(start_task(work, argument, stack, kFlags))) return;
  is_hiding = false;
  work(argument);
}

bool is_hiding_from_tracer() { return is_hiding; }

}  // namespace pagelend::agent
