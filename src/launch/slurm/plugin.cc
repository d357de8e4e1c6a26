// A SPANK plugin that starts each of Slurm's tasks, batch scripts included, under `pagelend run`.
// It also adds the option --borrow, and has a job's figures put into Slurm's accounts.

#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <csignal>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <map>
#include <optional>
#include <span>
#include <sstream>
#include <string>
#include <vector>

#include "abi/protocol.h"
#include "abi/slurm_command.h"
#include "heap/limits/step_mark.h"
#include "launch/slurm/lift_pause.h"

extern "C" {
#include <slurm/spank.h>

// Without these declarations, C++ would hide the constants from Slurm.
extern const char plugin_name[];
extern const char plugin_type[];
extern const unsigned int plugin_version;
extern const unsigned int spank_plugin_version;
SPANK_PLUGIN(pagelend, 1)
}

namespace {

namespace slurm = pagelend::slurm;
using Settings = std::span<char*>;

/// Slurm loads the plugin anew for each command and step.
struct Step {
  /// Sizes, or empty: by --borrow, and by the submit filter.
  std::string asked;
  /// None if the controller has not answered.
  std::optional<std::string> granted = "";
  std::string partition;
  std::string restarts;
  bool is_paged = false;
  uint32_t exited_tasks = 0;
  std::optional<slurm::LiftPause> lift_pause;
};

Step& step() {
  static Step only;
  return only;
}

template <class Number>
Number item(spank_t spank, spank_item_t which) {
  Number number = 0;
  spank_get_item(spank, which, &number);
  return number;
}

// Away from the nodes, the job's variables are those of Slurm's command itself.
std::string job_variable(spank_t spank, const char* name) {
  if (spank_context() != S_CTX_REMOTE) return std::getenv(name) != nullptr ? std::getenv(name) : "";
  std::array<char, 4096> value{};
  return spank_getenv(spank, name, value.data(), value.size()) == ESPANK_SUCCESS ? value.data()
                                                                                 : "";
}

std::vector<std::string> split(const std::string& list) {
  std::vector<std::string> all;
  std::istringstream text(list);
  for (std::string each; std::getline(text, each, ',');) all.push_back(each);
  return all;
}

// A job inherits the variables of the job that has submitted it, so an empty value removes one.
void tell_task(spank_t spank, const std::string& name, const std::string& value) {
  if (spank_context() != S_CTX_REMOTE)
    return void(value.empty() ? unsetenv(name.c_str()) : setenv(name.c_str(), value.c_str(), 1));
  value.empty() ? spank_unsetenv(spank, name.c_str())
                : spank_setenv(spank, name.c_str(), value.c_str(), 1);
}

/// Those that hold for the job's partition, by their names in capitals. One that is written
/// PARTITION:NAME=VALUE wins over NAME=VALUE.
std::map<std::string, std::string> settings_for(Settings settings) {
  const std::string partition = step().partition + ':';
  std::map<std::string, std::string> all;
  std::map<std::string, std::string> own;
  for (const std::string_view setting : settings) {
    std::string name(setting.substr(0, setting.find('=')));
    const std::string value(setting.substr(std::min(name.size() + 1, setting.size())));
    const bool is_own = name.starts_with(partition);
    if (is_own) name.erase(0, partition.size());
    if (name.find(':') != std::string::npos) continue;
    std::ranges::transform(name, name.begin(), [](uint8_t letter) { return std::toupper(letter); });
    std::string& known = (is_own ? own : all)[name];
    name == "PARTITIONS" ? known += ',' + value + ',' : known = value;
  }
  own.merge(all);
  return own;
}

std::filesystem::path beside_plugin(const char* name) {
  Dl_info plugin{};
  dladdr(static_cast<const void*>(plugin_name), &plugin);
  return std::filesystem::path(plugin.dli_fname).replace_filename(name);
}

// Slurm's library changes with each release and its commands do not, so a script calls those.
std::optional<std::string> ask_controller(spank_t spank, const char* verb) {
  const std::string script = beside_plugin(PAGELEND_SLURM_SCRIPT);
  const std::string job = std::to_string(item<uint32_t>(spank, S_JOB_ID));
  const std::string user = std::to_string(item<uid_t>(spank, S_JOB_UID));
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return {};
  const pid_t child = fork();
  if (child == 0) {
    dup2(ends[1], STDOUT_FILENO);
    sigset_t none{};
    sigprocmask(SIG_SETMASK, &none, nullptr);
    execl(script.c_str(), script.c_str(), verb, job.c_str(), user.c_str(), nullptr);
    _exit(1);
  }
  close(ends[1]);
  int status = -1;
  if (child > 0) TEMP_FAILURE_RETRY(waitpid(child, &status, 0));
  std::array<char, 1024> answer{};
  const bool has_answered = status == 0 && read(ends[0], answer.data(), answer.size() - 1) >= 0;
  close(ends[0]);
  if (has_answered) return answer.data();
  slurm_info("pagelend: '%s %s %s' has failed", script.c_str(), verb, job.c_str());
  return {};
}

std::string step_number(spank_t spank) {
  const auto number = item<uint32_t>(spank, S_JOB_STEPID);
  return number < slurm::kFirstSpecialStep ? std::to_string(number) : "";
}

std::string grant_prefix(spank_t spank) {
  return std::to_string(item<uint32_t>(spank, S_JOB_ID)) + ':';
}

// Like --mem, it takes a whole number, of megabytes unless it has a unit.
int on_borrow(int /*value*/, const char* text, int /*is_remote*/) {
  const std::string_view size = text != nullptr ? text : "";
  uint32_t number = 0;
  const auto [end, error] = std::from_chars(size.begin(), size.end(), number);
  std::string_view unit(end, size.end());
  if (unit.size() == 2 && std::toupper(unit[1]) == 'B') unit.remove_suffix(1);
  if (error != std::errc() || unit.size() > 1 ||
      unit.find_first_not_of("KMGTkmgt") != std::string_view::npos) {
    slurm_error("--borrow takes a size like 30G or 500M");
    return -1;
  }
  step().asked =
      std::to_string(number) + static_cast<char>(unit.empty() ? 'M' : std::toupper(unit[0]));
  return 0;
}

/// What the job may keep on lenders, or empty.
std::string jobs_borrow(Settings all) {
  std::string granted = step().granted.value_or("");
  if (!granted.empty()) return granted;
  return step().asked.empty() ? settings_for(all)["BORROW"] : step().asked;
}

/// `own` is the step's own --borrow, or empty.
void leave_mark(spank_t spank, Settings all, const std::string& own) {
  const auto size = [](const std::string& text) {
    return text.empty() ? slurm::StepMark::kNone : text;
  };
  const std::string granted = step().granted.value_or("");
  const slurm::StepMark mark{
      .name = std::to_string(item<uint32_t>(spank, S_JOB_ID)) + '.' + step_number(spank),
      .is_paged = step().is_paged,
      .is_licensed = !granted.empty() && granted != "0M",
      .job_megabytes = item<uint64_t>(spank, S_JOB_ALLOC_MEM),
      .job_borrow = size(jobs_borrow(all)),
      .step_borrow = size(own),
      .tasks = item<uint32_t>(spank, S_JOB_LOCAL_TASK_COUNT)};
  if (memfd_create(mark.text().c_str(), MFD_CLOEXEC) < 0)
    slurm_info("pagelend: the node will know this step only by its variables: %m");
}

void pass_settings(spank_t spank, Settings all) {
  std::map<std::string, std::string> settings = settings_for(all);
  settings.erase("PARTITIONS");
  settings["BORROW"] = jobs_borrow(all);
  for (const std::string name : slurm::kSettings) {
    tell_task(spank, slurm::kSettingPrefix + name, settings[name]);
    settings.erase(name);
  }
  for (const auto& [name, value] : settings)
    slurm_error("pagelend: plugstack.conf has no such setting: %s", name.c_str());
  const std::optional<std::string>& granted = step().granted;
  tell_task(spank, slurm::kGrantVariable, granted ? grant_prefix(spank) + *granted : "");
  // By these, Slurm would give this job's --borrow to every job that it submits.
  for (const char* name : {"SLURM_SPANK_PAGELEND_BORROW", "_SLURM_SPANK_OPTION_pagelend_borrow",
                           "SLURM_SPANK__SLURM_SPANK_OPTION_pagelend_borrow"})
    tell_task(spank, name, "");
  tell_task(spank, slurm::kMemoryVariable, std::to_string(item<uint64_t>(spank, S_JOB_ALLOC_MEM)));
  if (const char* config = std::getenv("PAGELEND_CONFIG"))
    tell_task(spank, "PAGELEND_CONFIG", config);
}

void pass_identity(spank_t spank) {
  tell_task(spank, slurm::kJobVariable, std::to_string(item<uint32_t>(spank, S_JOB_ID)));
  tell_task(spank, slurm::kStepVariable, step_number(spank));
  tell_task(spank, slurm::kRestartsVariable, step().restarts);
}

/// `suffix` names a component of a heterogeneous job, or is empty.
void tell_memory_per_cpu(spank_t spank, uint64_t node_megabytes, const std::string& suffix) {
  uint64_t cpus = 1;
  const std::string counts = job_variable(spank, ("SLURM_JOB_CPUS_PER_NODE" + suffix).c_str());
  for (const std::string& each : split(counts))
    cpus = std::max<uint64_t>(cpus, std::strtoull(each.c_str(), nullptr, 10));
  tell_task(spank, "SLURM_MEM_PER_NODE" + suffix, "");
  tell_task(spank, "SLURM_MEM_PER_CPU" + suffix, std::to_string(node_megabytes / cpus));
}

// By this variable, each `srun` of the job takes its CPUs' part of the memory, and not all of
// it. The filter cannot ask for that, since it does not know how many CPUs Slurm will give the job.
void divide_memory_among_cpus(spank_t spank) {
  const auto number = [&](const std::string& name) {
    return std::strtoull(job_variable(spank, name.c_str()).c_str(), nullptr, 10);
  };
  const bool is_script = spank_context() == S_CTX_REMOTE;
  if (number(slurm::kPerCpuVariable) != 0) {
    tell_task(spank, slurm::kPerCpuVariable, "");
    if (is_script) {
      tell_memory_per_cpu(spank, item<uint64_t>(spank, S_JOB_ALLOC_MEM), "");
    } else if (number("SLURM_MEM_PER_NODE") != 0 && number("SLURM_MEM_PER_CPU") == 0) {
      tell_memory_per_cpu(spank, number("SLURM_MEM_PER_NODE"), "");
    }
  } else if (!is_script || number("SLURM_MEM_PER_CPU_HET_GROUP_0") == 0) {
    return;
  }
  // `srun` refuses components of both kinds, and only the first one's mark reaches the script.
  for (const std::string group : {"_HET_GROUP_", "_PACK_GROUP_"}) {
    for (int index = 0; number("SLURM_JOB_ID" + group + std::to_string(index)) != 0; ++index) {
      const std::string suffix = group + std::to_string(index);
      if (const uint64_t megabytes = number("SLURM_MEM_PER_NODE" + suffix); megabytes != 0)
        tell_memory_per_cpu(spank, megabytes, suffix);
    }
  }
}

// Slurm shows a plugin no options but its own. A later one may be the command's.
bool asks_for_memory_per_cpu() {
  std::ifstream words("/proc/self/cmdline");
  for (std::string word; std::getline(words, word, '\0') && word != "--";) {
    if (word == "--mem" || word.starts_with("--mem=")) return false;
    if (word.starts_with("--mem-per-c")) return true;
  }
  return false;
}

// The filter cannot reach the variables of `salloc`, so each `srun` there mends its own.
void prepare_request(spank_t spank) {
  if (!step().asked.empty())
    spank_job_control_setenv(spank, "PAGELEND_BORROW", step().asked.c_str(), 1);
  // That may be the filter's doing, and `srun` would refuse it beside a new job's memory for a CPU.
  if (!job_variable(spank, slurm::kPerCpuVariable).empty())
    tell_task(spank, "SLURM_MEM_PER_NODE", "");
  const bool is_per_cpu = asks_for_memory_per_cpu();
  const bool is_salloc = std::string_view(program_invocation_short_name) == "salloc";
  tell_task(spank, slurm::kPerCpuVariable, is_per_cpu && is_salloc ? "1" : "");
  if (is_per_cpu && (is_salloc || spank_context() == S_CTX_LOCAL))
    spank_job_control_setenv(spank, "PAGELEND_DIVIDES", "1", 1);
}

const char* why_out_of_reach(spank_t spank, std::string_view first_word) {
  if (!job_variable(spank, "SLURM_CONTAINER").empty())
    return "Slurm starts its container. Use 'pagelend run' to start that, or inside it";
  if (first_word.ends_with('/')) return "--bcast puts its program into a folder";
  return nullptr;
}

// Older releases have no call for this. There the task's words are the step's, in a forked copy.
void put_first(spank_t spank, const char* program, [[maybe_unused]] char** words) {
#if SLURM_VERSION_NUMBER >= SLURM_VERSION_NUM(23, 11, 0)
  if (spank_prepend_task_argv(spank, 1, &program) == ESPANK_SUCCESS) return;
#else
  if (spank_setenv(spank, slurm::kCommandVariable, words[0], 1) == ESPANK_SUCCESS)
    return void(words[0] = strdup(program));
#endif
  slurm_error("pagelend: this task runs unpaged: Slurm does not let its command be changed");
}

}  // namespace

int slurm_spank_init(spank_t spank, int /*setting_count*/, char** /*settings*/) {
  // `srun` has yet to read its variables.
  if (spank_context() == S_CTX_LOCAL) divide_memory_among_cpus(spank);
  spank_option borrow{
      .name = const_cast<char*>("borrow"),
      .arginfo = const_cast<char*>("SIZE"),
      .usage = const_cast<char*>("memory that each node's tasks may keep on other nodes"),
      .has_arg = 1,
      .cb = on_borrow};
  return spank_option_register(spank, &borrow);
}

// On a node, Slurm calls this as root, once for each step.
int slurm_spank_init_post_opt(spank_t spank, int setting_count, char** settings) {
  if (spank_context() != S_CTX_REMOTE) {
    prepare_request(spank);
    return ESPANK_SUCCESS;
  }
  // It runs no task, and has no variables that could spare the controller a question.
  if (item<uint32_t>(spank, S_JOB_STEPID) == slurm::kExternStep) return ESPANK_SUCCESS;
  const std::string listed = settings_for(Settings(settings, setting_count))["PARTITIONS"];
  const auto is_listed = [&](const std::string& partition) {
    return listed.empty() || listed.find(',' + partition + ',') != std::string::npos;
  };
  // The variables only spare the controller the steps of other partitions, and stand in for it if
  // it is silent. They have each partition that was asked for, or those of the last component.
  const std::vector<std::string> named = split(job_variable(spank, "SLURM_JOB_PARTITION"));
  const std::string known = job_variable(spank, slurm::kGrantVariable);
  const bool is_known = known.starts_with(grant_prefix(spank));
  if (!named.empty()) step().partition = named.front();
  step().restarts = job_variable(spank, "SLURM_RESTART_COUNT");
  if (is_known) step().granted = known.substr(known.find(':') + 1);
  if (named.empty() || std::ranges::any_of(named, is_listed) ||
      !job_variable(spank, "SLURM_HET_SIZE").empty()) {
    if (const std::optional<std::string> facts = ask_controller(spank, "facts")) {
      std::istringstream(*facts) >> step().partition >> step().restarts >> step().granted.emplace();
    } else if (!is_known) {
      step().granted.reset();
    }
  }
  step().is_paged = is_listed(step().partition);
  const std::string inherited = job_variable(spank, slurm::kBorrowVariable);
  // Only inside a task is the option the step's own, and not its job's.
  const std::string own = is_known && !inherited.empty() ? step().asked : "";
  if ((is_known || !step().granted) && !inherited.empty()) step().asked = inherited;
  leave_mark(spank, Settings(settings, setting_count), own);
  // The steps without a number are their job's first.
  if (step().is_paged && !step_number(spank).empty())
    step().lift_pause.emplace(item<uid_t>(spank, S_JOB_UID), item<uint32_t>(spank, S_JOB_ID));
  return ESPANK_SUCCESS;
}

// Slurm has set up the step's cgroups by now, and is root again.
int slurm_spank_task_post_fork(spank_t /*spank*/, int /*setting_count*/, char** /*settings*/) {
  step().lift_pause.reset();
  return ESPANK_SUCCESS;
}

// Slurm calls this in the task's own process, as its user, just before the command starts.
int slurm_spank_task_init(spank_t spank, int setting_count, char** settings) {
  // A step inherits the environment of its batch script, but is no part of that script's job.
  spank_unsetenv(spank, pagelend::job::kTokenVariable);
  pass_settings(spank, Settings(settings, setting_count));
  pass_identity(spank);
  divide_memory_among_cpus(spank);
  int count = 0;
  char** words = nullptr;
  if (!step().is_paged || job_variable(spank, "PAGELEND_SLURM") == "off" ||
      spank_get_item(spank, S_JOB_ARGV, &count, &words) != ESPANK_SUCCESS || count == 0) {
    return ESPANK_SUCCESS;
  }
  if (!step().granted && step().asked.empty()) {
    slurm_error(
        "pagelend: Slurm's controller has not said what this job may borrow, so this step gets the "
        "default");
  }
  const std::filesystem::path program = beside_plugin("slurm-task");
  if (const char* reason = why_out_of_reach(spank, words[0])) {
    slurm_error("pagelend: this task runs unpaged: %s", reason);
  } else if (access(program.c_str(), X_OK) != 0) {
    slurm_error("pagelend: this task runs unpaged: %s: %m", program.c_str());
  } else {
    put_first(spank, program.c_str(), words);
  }
  return ESPANK_SUCCESS;
}

// The controller hears of the step's end only afterwards, and takes no change to a finished job.
int slurm_spank_task_exit(spank_t spank, int /*setting_count*/, char** /*settings*/) {
  if (step().is_paged && ++step().exited_tasks == item<uint32_t>(spank, S_JOB_LOCAL_TASK_COUNT))
    ask_controller(spank, "account");
  return ESPANK_SUCCESS;
}
