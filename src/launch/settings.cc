#include "launch/settings.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <pwd.h>

#include <algorithm>
#include <charconv>

#include "abi/protocol.h"
#include "abi/say.h"
#include "abi/slurm_command.h"
#include "os/fd.h"
#include "os/program_output.h"

namespace pagelend {
namespace {

std::string setting(const std::string& name) {
  const std::string own = variable("PAGELEND_" + name);
  return own.empty() ? variable(slurm::kSettingPrefix + name) : own;
}

int number_setting(const std::string& name, int least, int otherwise) {
  constexpr int kMost = 255;
  const std::string text = setting(name);
  if (text.empty()) return otherwise;
  int number = -1;
  const char* end = text.data() + text.size();
  if (std::from_chars(text.data(), end, number).ptr == end && number >= least && number <= kMost)
    return number;
  throw std::invalid_argument(fmt::format("PAGELEND_{} must be a number from {} to {}, not {:?}",
                                          name, least, kMost, text));
}

// `scontrol requeue` would also bring back a job that has been cancelled or has timed out.
ProgramOutput requeue_if_running(const std::string& id) {
  ProgramOutput job = output_of({"scontrol", "show", "job", id.c_str()});
  if (job.has_failed || job.text.find("\n   JobState=RUNNING ") == std::string::npos) return job;
  return output_of({"scontrol", "requeue", id.c_str()});
}

bool lacks_controller(const ProgramOutput& outcome) {
  constexpr std::array kSigns{"Unable to contact slurm controller", "Socket timed out",
                              "Zero Bytes were transmitted", "in standby mode"};
  return outcome.has_failed && std::ranges::any_of(kSigns, [&](const char* sign) {
           return outcome.text.find(sign) != std::string::npos;
         });
}

}  // namespace

std::string variable(const std::string& name) {
  const char* value = std::getenv(name.c_str());
  return value != nullptr ? value : "";
}

SlurmIdentity slurm_identity() {
  const bool is_told = !variable(slurm::kJobVariable).empty();
  const std::string step = variable(is_told ? slurm::kStepVariable : "SLURM_STEP_ID");
  const std::string restarts = variable(is_told ? slurm::kRestartsVariable : "SLURM_RESTART_COUNT");
  return {.job = variable(is_told ? slurm::kJobVariable : "SLURM_JOB_ID"),
          .step = std::strtoul(step.c_str(), nullptr, 10) < slurm::kFirstSpecialStep ? step : "",
          .restarts = std::strtol(restarts.c_str(), nullptr, 10)};
}

int ended_status() { return number_setting("ENDED_STATUS", 1, job::kFailureStatus); }

// `srun --export=NONE` and services leave HOME out.
std::filesystem::path home_folder() {
  if (std::string home = variable("HOME"); !home.empty()) return home;
  const passwd* account = getpwuid(getuid());  // NOLINT(concurrency-mt-unsafe)
  return account != nullptr ? account->pw_dir : "";
}

std::filesystem::path reports_folder() {
  const std::string folder = setting("REPORTS");
  if (folder.empty()) return home_folder() / ".local/state/pagelend";
  return folder == "off" ? "" : folder;
}

SlurmEnding::SlurmEnding() : requeues_(number_setting("REQUEUE", 0, 0)) { ended_status(); }

void SlurmEnding::keep_report(const std::string& text) const {
  const std::filesystem::path folder = task_.job.empty() ? "" : reports_folder();
  if (folder.empty()) return;
  const std::filesystem::path path =
      folder / fmt::format("{}.{}.{}.json", task_.job, task_.step.empty() ? "batch" : task_.step,
                           variable("SLURM_PROCID"));
  std::error_code seen_below;
  create_directories(folder, seen_below);
  // A site's folder is open to all users, so nothing that is there already is written to.
  unlink(path.c_str());
  const Fd file(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0666));
  if ((!file || dprintf(file.get(), "%s\n", text.c_str()) < 0) && !setting("REPORTS").empty())
    agent::say({"cannot write ", path.c_str(), ": ", std::strerror(errno)});
}

// The id of an array's last task also stands for the whole array. A heterogeneous job goes by its
// first component's.
void SlurmEnding::requeue() const {
  const std::string job = variable("SLURM_JOB_ID");
  if (job.empty() || task_.restarts >= requeues_) return;
  const std::string task = variable("SLURM_ARRAY_TASK_ID");
  const std::string id = variable("SLURM_ARRAY_JOB_ID") == job ? job + '_' + task : job;
  agent::say({"asking Slurm to requeue job ", id.c_str()});
  // Slurm waits as long to report the job's end, and keeps its node meanwhile.
  ProgramOutput outcome = requeue_if_running(id);
  if (lacks_controller(outcome))
    agent::say({"waiting for Slurm's controller for job ", id.c_str()});
  for (; lacks_controller(outcome); outcome = requeue_if_running(id)) sleep(1);
  if (outcome.has_failed) agent::say({outcome.text.c_str()});
}

}  // namespace pagelend
