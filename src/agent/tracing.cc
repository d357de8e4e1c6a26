#include "agent/tracing.h"

#include <sched.h>

#include <algorithm>
#include <charconv>
#include <string_view>

#include "agent/proc_file.h"

namespace pagelend::agent {
namespace {

constexpr const char* kOurs = "/proc/self/status";

bool is_traced = false;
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

}  // namespace

// A filter that the tracer lacks may be the one by which it chooses calls, as under strace's
// --seccomp-bpf. A thread without a tracer would get ENOSYS for those.
void look_at_tracer() {
  constexpr std::string_view kFilters = "\nSeccomp_filters:\t";
  const int tracer = number_in(kOurs, "\nTracerPid:\t");
  is_traced = tracer > 0;
  if (!is_traced) return;
  char path[32] = "/proc/";
  std::ranges::copy("/status", std::to_chars(&path[6], &path[20], tracer).ptr);
  if (number_in(kOurs, kFilters) == number_in(path, kFilters)) flags = CLONE_UNTRACED;
}

bool has_tracer() { return is_traced; }

bool sees_tracers_thread() {
  constexpr std::string_view kProcess = "\nTgid:\t";
  return is_traced && number_in("/proc/thread-self/status", kProcess) != number_in(kOurs, kProcess);
}

int flags_against_tracer() { return flags; }

}  // namespace pagelend::agent
