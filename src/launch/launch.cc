#include "launch/launch.h"

#include <fcntl.h>

#include <ranges>

#include "abi/entering.h"
#include "abi/loadable.h"
#include "abi/names.h"
#include "abi/say.h"
#include "abi/slurm_command.h"
#include "config/config.h"
#include "heap/limits/allocations.h"
#include "heap/linux/datagrams.h"
#include "launch/settings.h"
#include "os/kernel_features.h"
#include "os/machine_memory.h"
#include "os/units.h"

namespace pagelend {
namespace {

namespace fs = std::filesystem;

constexpr int kCannotRun = 126;
constexpr int kNotFound = 127;
constexpr std::array kTimers{ITIMER_REAL, ITIMER_VIRTUAL, ITIMER_PROF};

std::string find_program(const std::string& name) {
  if (name.find('/') != std::string::npos) return name;
  const std::string path =
      std::getenv("PATH") != nullptr ? variable("PATH") : "/usr/local/bin:/usr/bin:/bin";
  for (const auto folder : std::views::split(path, ':')) {
    const fs::path file =
        fs::path(folder.empty() ? "." : std::string(folder.begin(), folder.end())) / name;
    std::error_code unknown;
    if (access(file.c_str(), X_OK) == 0 && fs::is_regular_file(file, unknown)) return file;
  }
  throw RunFailure(kNotFound, fmt::format("{}: command not found", name));
}

std::string find_agent() {
  const fs::path folder = fs::read_symlink("/proc/self/exe").parent_path();
  const fs::path installed =
      (folder / PAGELEND_AGENT_FOLDER / PAGELEND_AGENT_FILE).lexically_normal();
  for (const fs::path& file : {folder / PAGELEND_AGENT_FILE, installed}) {
    if (access(file.c_str(), R_OK) != 0) continue;
    if (file.native().find_first_of(" :") == std::string::npos) return file;
    throw RunFailure(
        job::kFailureStatus,
        fmt::format("{} cannot be preloaded: move it to a path without spaces or colons",
                    file.native()));
  }
  throw RunFailure(job::kFailureStatus, fmt::format("cannot read {}", installed.native()));
}

// Slurm gives a step's allocation as RLIMIT_RSS, which the kernel ignores.
uint64_t resident_limit() {
  rlimit resident{};
  getrlimit(RLIMIT_RSS, &resident);
  return resident.rlim_cur;
}

}  // namespace

Launch::Launch(std::vector<std::string> command, const SwapFloor& swap, bool prefers_swap,
               bool may_be_old)
    : command_(std::move(command)), swap_(swap), program_(find_program(command_.at(0))) {
  const char* lacking = kernel::lacks_for_agent(may_be_old);
  if (lacking != nullptr && !swap.is_on())
    throw RunFailure(job::kFailureStatus, kernel::refusal_without(lacking));
  const char* reason =
      prefers_swap ? "--swap was given" : agent::why_not_loadable(AT_FDCWD, program_.c_str(), 0);
  needs_entering_ = agent::needs_entering(reason);
  // Only a trial shows whether this process may be traced.
  if (needs_entering_) reason = agent::Entering(find_agent().c_str()).obstacle();
  if (reason != nullptr && !swap.is_on()) {
    throw RunFailure(
        kCannotRun, fmt::format("{} cannot be paged: {}, and kernel swap is off (pagelend swap on)",
                                program_, reason));
  }
  if (reason == nullptr && lacking == nullptr && !swap.is_the_only_way()) agent_ = find_agent();
  sigprocmask(SIG_SETMASK, nullptr, &blocked_);
  sigaction(SIGCHLD, nullptr, &on_child_);
  getrlimit(RLIMIT_NOFILE, &descriptors_);
}

void Launch::take_timers() {
  constexpr itimerval kStopped{};
  for (const int kind : kTimers) setitimer(kind, &kStopped, &timers_.at(kind));
}

void Launch::become(const fs::path& run_dir, const job::Token& token) const {
  // Slurm started `pagelend run` in the command's place, and scripts count on leading their group.
  if (variable("SLURM_TASK_PID") == std::to_string(run_)) {
    setenv("SLURM_TASK_PID", std::to_string(getpid()).c_str(), 1);
    // Under `srun --pty` the kernel ignores Ctrl-Z for the old group, and would not for a new one.
    if (getpgrp() == run_ && !Fd(open("/dev/tty", O_RDONLY | O_CLOEXEC | O_NONBLOCK)))
      setpgid(0, 0);
  }
  if (!has_agent()) swap_.enter();
  setenv(kRunDirVariable, run_dir.c_str(), 1);
  if (has_agent()) {
    std::string preload = variable("LD_PRELOAD");
    // In another job's container, that job's agent comes first.
    if (preload.starts_with(kPassagePrefix) && !variable(job::kTokenVariable).empty()) {
      preload.erase(0, std::min(preload.find(':'), preload.size() - 1) + 1);
    }
    if (preload.find(agent_) == std::string::npos) {
      preload = agent_ + (preload.empty() ? "" : ":") + preload;
    }
    setenv("LD_PRELOAD", preload.c_str(), 1);
    setenv(agent::kErrorsVariable, agent::identity_of(STDERR_FILENO).data(), 1);
    setenv(job::kTokenVariable, pager::to_text(token).c_str(), 1);
  }
  std::vector<char*> arguments;
  arguments.reserve(command_.size() + 1);
  for (const std::string& word : command_) arguments.push_back(const_cast<char*>(word.c_str()));
  arguments.push_back(nullptr);

  setrlimit(RLIMIT_NOFILE, &descriptors_);
  sigaction(SIGCHLD, &on_child_, nullptr);
  for (const int kind : kTimers) setitimer(kind, &timers_.at(kind), nullptr);
  std::optional<agent::Entering> entering;
  if (has_agent() && needs_entering_ && entering.emplace(agent_.c_str()).obstacle() != nullptr) {
    agent::say({program_.c_str(), " cannot be paged: ", entering->obstacle()});
    _exit(kCannotRun);
  }
  sigprocmask(SIG_SETMASK, &blocked_, nullptr);
  execvp(program_.c_str(), arguments.data());
  const int error = errno;
  agent::say({"cannot run ", program_.c_str(), ": ", std::strerror(error)});
  _exit(error == ENOENT ? kNotFound : kCannotRun);
}

uint64_t allocated_bytes() {
  const MachineMemory machine;
  const uint64_t bytes = std::min(machine.read().total, resident_limit());
  return bytes >= machine.installed() ? 0 : pager::usable_bytes(bytes);
}

uint64_t borrow_bytes_of(const std::string& size) {
  return size.empty() ? 0 : std::max<uint64_t>(parse_borrow(size), 1);
}

SlurmStep slurm_step() {
  const SlurmIdentity task = slurm_identity();
  if (task.job.empty()) return {};
  const auto number = [](const char* name) {
    return std::strtoull(variable(name).c_str(), nullptr, 10);
  };
  const uint64_t told = number(slurm::kMemoryVariable);
  // These may be left over from the job that submitted this one.
  const uint64_t guessed =
      std::max(number("SLURM_MEM_PER_NODE"),
               number("SLURM_MEM_PER_CPU") * number("SLURM_JOB_CPUS_PER_NODE"));
  const std::string grant = variable(slurm::kGrantVariable);
  return {.name = fmt::format("{:.20}.{:.20}", task.job, task.step),
          .bytes = resident_limit(),
          .job_bytes = (told == 0 && guessed >= resident_limit() >> 20U ? guessed : told) << 20U,
          .borrow_bytes = borrow_bytes_of(variable(slurm::kBorrowVariable)),
          .is_licensed = grant.ends_with('M') && !grant.ends_with(":0M")};
}

}  // namespace pagelend
