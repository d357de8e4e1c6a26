#include "launch/census.h"

#include <fmt/core.h>

#include <fstream>
#include <vector>

#include "abi/names.h"
#include "abi/say.h"
#include "abi/self_sizing.h"
#include "admin/job_facts.h"
#include "heap/linux/proc_maps.h"
#include "heap/linux/proc_threads.h"
#include "os/cpu_meter.h"
#include "os/descendants.h"

namespace pagelend {
namespace {

constexpr Duration kShortestPause = 50ms;
/// The pause grows with the job, so that looking takes half a percent of a core at most.
constexpr int kPausePerWork = 200;
/// Less than this counts as a process's code and tables. Apptainer's own processes have as much.
constexpr size_t kAllowedKib = size_t{16} << 10U;
constexpr size_t kMaxNamed = 24;

uint64_t number_in_status(pid_t process, const char* field) {
  return std::strtoull(status_line(process, field).c_str(), nullptr, 10);
}

bool is_large(pid_t process) {
  return number_in_status(process, "RssAnon:") + number_in_status(process, "RssShmem:") >
         kAllowedKib;
}

// The list has only what lies below the process's root.
bool lacks_proc(pid_t process) {
  std::ifstream mounts(fmt::format("/proc/{}/mounts", process));
  for (std::string line; std::getline(mounts, line);) {
    if (line.find(" /proc ") != std::string::npos) return false;
  }
  return mounts.is_open();
}

// A new child has no thread of the agent's yet. If its parent has hidden its mappings, so has it.
bool has_agent(pid_t process, const std::string& name) {
  const auto name_of = [](pid_t thread) { return status_line(thread, "Name:\t"); };
  for (const pid_t thread : threads_of(process)) {
    if (name_of(thread) == "pagelend") return true;
  }
  if (lacks_proc(process)) return false;
  const std::vector<pager::KernelMapping> mappings = pager::read_mappings(process, "maps");
  if (mappings.empty())
    return name_of(static_cast<pid_t>(number_in_status(process, "PPid:"))) == name;
  return std::ranges::any_of(mappings, [](const auto& mapping) {
    return mapping.name.find("pagelend-agent") != std::string::npos;
  });
}

bool is_named_by_agent(pid_t process) {
  return has_variable(process, fmt::format("{}={}", kNamedVariable, own_id_of(process)));
}

std::vector<std::string> words_in(pid_t process, const char* name) {
  std::ifstream file(fmt::format("/proc/{}/{}", process, name));
  std::vector<std::string> words;
  for (std::string word; std::getline(file, word, '\0');) words.push_back(word);
  return words;
}

std::vector<const char*> pointers_to(const std::vector<std::string>& words) {
  std::vector<const char*> pointers(words.size());
  std::ranges::transform(words, pointers.begin(), &std::string::c_str);
  return pointers;
}

std::string_view sizing_advice_for(pid_t process) {
  const std::vector<std::string> arguments = words_in(process, "cmdline");
  if (agent::sizing_advice(pointers_to(arguments), {}).empty()) return {};
  const std::vector<std::string> environment = words_in(process, "environ");
  return agent::sizing_advice(pointers_to(arguments), pointers_to(environment));
}

}  // namespace

int Census::take(pid_t root) {
  const Time now = std::chrono::steady_clock::now();
  if (due_ == Time()) due_ = now + kShortestPause;
  if (now >= due_) {
    // Time spent waiting for a core must not lengthen the pause.
    const Duration before = read_clock(CLOCK_THREAD_CPUTIME_ID);
    for (const pid_t process : descendants_of(root)) visit(process);
    due_ = now +
           std::max(kShortestPause, kPausePerWork * (read_clock(CLOCK_THREAD_CPUTIME_ID) - before));
  }
  return static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(due_ - now).count());
}

void Census::visit(pid_t process) {
  if (has_agent_) return name_if_escaped(process);
  if (const std::string_view advice = sizing_advice_for(process); !advice.empty()) {
    notes_.emplace(advice);
  }
}

// A process that is no longer large has ended or started another program, which hid its agent.
void Census::name_if_escaped(pid_t process) {
  if (named_.size() == kMaxNamed || !is_large(process)) return;
  const std::string name = status_line(process, "Name:\t");
  if (named_.contains(name) || has_agent(process, name) || is_named_by_agent(process) ||
      !is_large(process))
    return;
  named_.insert(name);
  const std::string note = fmt::format(
      "{} (process {}) has no agent, and its memory is outside the node's memory limit: kernel "
      "swap would page it (pagelend run --swap)",
      printable(name), process);
  agent::say({note.c_str()});
  notes_.insert(note);
}

}  // namespace pagelend
