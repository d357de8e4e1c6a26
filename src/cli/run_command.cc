#include <fcntl.h>
#include <fmt/format.h>
#include <sys/wait.h>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "abi/say.h"
#include "abi/self_sizing.h"
#include "admin/client.h"
#include "admin/job_facts.h"
#include "cli/options.h"
#include "cli/rules.h"
#include "cli/target.h"
#include "core/kept/format.h"
#include "jobs/core_notes.h"
#include "launch/last_signals.h"
#include "launch/named_indexes.h"
#include "launch/summary.h"
#include "launch/supervisor.h"
#include "os/units.h"

namespace pagelend {
namespace {

constexpr uint64_t kMinCapBytes = uint64_t{2} << 20U;
constexpr Duration kAnswerTimeout = 10s;
constexpr Duration kLocalAnswerTimeout = 2min;

struct RunOptions {
  Target target;
  std::string report;
  std::string memory;
  std::string borrow;
  /// Also pages shared memory, writable file mappings and the main stack, whose gain was not
  /// measured. It is off because nothing is then fetched ahead: a job of 9.5 GB took 172 s by swap
  /// and 45 s with the agent. Turn it on if the bulk of a program is such memory. See
  /// journal/decisions/kernel-swap.md.
  bool swap = false;
  /// Lets the command run while its node is down. That gains no speed, and nothing was measured.
  /// It is off because a job that needs paging would then run out of memory. Turn it on where all
  /// jobs pass through here and most fit, as Slurm's plugin does. See
  /// journal/bugs/or-unpaged-and-swap.md.
  bool or_unpaged = false;
  /// Slurm's plugin has started it.
  bool is_slurm_task = false;
  std::vector<std::string> indexes;
  RunRules rules;
  std::vector<std::string> command;
};

uint64_t asked_bytes(const RunOptions& options) {
  if (options.memory.empty()) return 0;
  const uint64_t asked = parse_size(options.memory);
  if (asked < kMinCapBytes) throw std::invalid_argument("--memory must be at least 2M");
  return asked;
}

uint64_t cap_of(const RunOptions& options) {
  const uint64_t allocated = allocated_bytes();
  const uint64_t asked = asked_bytes(options);
  return allocated != 0 && asked != 0 ? std::min(asked, allocated) : std::max(asked, allocated);
}

// They follow the rules in the text of Kind::start, after a zero byte.
std::string terms_of(const RunOptions& options) {
  const SlurmStep step = slurm_step();
  const kept::Terms terms{.borrow_bytes = borrow_bytes_of(options.borrow),
                          .slurm_borrow_bytes = step.borrow_bytes,
                          .slurm_job_bytes = step.job_bytes,
                          .is_licensed = step.is_licensed ? 1U : 0U,
                          .has_own_indexes = options.indexes.empty() ? 0U : 1U};
  const auto bytes = std::bit_cast<std::array<char, sizeof terms>>(terms);
  return {bytes.begin(), bytes.end()};
}

// A task that has queued for borrowed memory would be killed without it.
Supervisor::Patience patience_of(const RunOptions& options) {
  // On one machine, nodes are paused on purpose, and wait less for a restart than a site's.
  if (!options.or_unpaged) {
    return {.for_silent_daemon =
                std::max(options.target.restart_wait(),
                         options.target.dir.empty() ? kAnswerTimeout : kLocalAnswerTimeout)};
  }
  const Duration wait = slurm_step().is_licensed ? options.target.restart_wait() : Duration();
  return {.for_absent_node = wait, .for_silent_daemon = std::max(wait, kAnswerTimeout)};
}

int exit_status_of(const Supervisor::Ending& ending) {
  const int status = ending.final_status();
  return WIFSIGNALED(status) ? 128 + WTERMSIG(status) : WEXITSTATUS(status);
}

void give_sizing_advice(const nlohmann::json& report) {
  for (const std::string note : report.value("notes", nlohmann::json::array())) {
    if (!note.ends_with(agent::kSizingAdviceEnd)) continue;
    agent::say({"the job failed. If it lacked memory: ", printable(note).c_str()});
  }
}

void say_what_agents_could_not(const nlohmann::json& report) {
  for (const std::string note : report.value("notes", nlohmann::json::array())) {
    if (note.ends_with(agent::kUnsaidEnd)) agent::say({printable(note).c_str()});
  }
}

bool has_note(const nlohmann::json& report, const char* note) {
  return std::ranges::count(report.value("notes", nlohmann::json::array()), note) > 0;
}

// A shell passes a crash on as its exit status.
void note_cores(nlohmann::json& report, int wait_status) {
  if (!has_note(report, pager::kUnseenEnd)) return;
  auto& notes = report["notes"].get_ref<nlohmann::json::array_t&>();
  std::erase(notes, pager::kUnseenEnd);
  const bool has_crashed = WIFEXITED(wait_status)
                               ? pager::dumps_core(WEXITSTATUS(wait_status) - 128)
                               : pager::has_crashed_without_core(wait_status);
  if (has_crashed && !has_note(report, pager::kNoCore)) notes.emplace_back(pager::kNoCore);
}

void say_what_became_of_cores(const nlohmann::json& report) {
  for (const char* note : {pager::kNoCore, pager::kIncompleteCore}) {
    if (has_note(report, note)) agent::say({note});
  }
}

Fd open_report(const RunOptions& options) {
  if (options.report.empty()) return {};
  return Fd(must(open(options.report.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0666),
                 "cannot write {}", options.report));
}

void save(const nlohmann::json& report, const Fd& file) {
  if (file) must(dprintf(file.get(), "%s\n", to_text(report).c_str()), "cannot write the report");
}

void write_report(nlohmann::json& report, const Supervisor::Ending& ending, const Fd& file) {
  report["wall_s"] = std::chrono::duration<double>(ending.wall).count();
  report["exit_status"] = exit_status_of(ending);
  note_cores(report, ending.wait_status);
  if (!ending.failure.empty()) {
    report["error"] = ending.failure;
    say_what_agents_could_not(report);
    agent::say({"the job was ended: ", printable(ending.failure).c_str()});
    say_what_became_of_cores(report);
  } else if (isatty(STDERR_FILENO) != 0 && report.contains("faults")) {
    (void)std::fputs(summary_of_job(report).c_str(), stderr);
  } else {
    say_what_agents_could_not(report);
    if (ending.wait_status != 0) give_sizing_advice(report);
    say_what_became_of_cores(report);
  }
  save(report, file);
}

// The command takes this process's place, so its report must be written first.
int run_unpaged(const RunOptions& options, const char* reason) {
  const std::string note = fmt::format("this job runs unpaged: {}", reason);
  save({{"notes", nlohmann::json::array({note})}}, open_report(options));
  agent::say({note.c_str()});
  const std::vector<std::string>& command = options.command;
  std::vector<char*> words(command.size() + 1);
  std::ranges::transform(command, words.begin(),
                         [](const std::string& word) { return const_cast<char*>(word.c_str()); });
  execvp(words[0], words.data());
  const int status = errno == ENOENT ? 127 : 126;
  std::perror(words[0]);
  return status;
}

// A signal that cuts the check short must not leave the command's status.
void check_named_files(const NamedFiles& named, const RunOptions& options,
                       Supervisor::Ending& ending) {
  if (!ending.failure.empty() || !WIFEXITED(ending.wait_status)) return;
  ending.failure = "its indexes were not checked";
  keep_status_through_signals(ending.final_status());
  ending.failure = named.check(options.target.sealer());
  keep_status_through_signals(ending.final_status());
}

int run(const RunOptions& options, bool& has_started) {
  const SlurmEnding slurm;
  const OptionRules rules = options.rules.gather(options.target);
  const std::string rules_text = text_of(rules) + '\0' + terms_of(options);
  const std::filesystem::path run_dir = options.target.run_dir();
  const NamedFiles named(name_indexes(options.indexes, options.target.indexes()));
  const uint64_t cap_bytes = cap_of(options);
  const std::string description =
      fmt::format("{}\n{:.{}}", slurm_step().name, fmt::to_string(fmt::join(options.command, " ")),
                  JobFacts::kMaxCommandBytes);
  const SwapFloor swap(run_dir, asked_bytes(options), description, options.or_unpaged);
  Launch launch(options.command, swap, options.swap, options.target.pages_on_old_kernel());
  if (!launch.has_agent() && !named.why_unknown().empty())
    throw RunFailure(job::kFailureStatus, named.why_unknown());
  if (options.or_unpaged && !launch.has_agent())
    admin_call(run_dir, "status", Json::object(), kAnswerTimeout);
  Supervisor supervisor(run_dir, cap_bytes, launch.has_agent(), description + '\0' + rules_text,
                        patience_of(options));
  const Fd file = open_report(options);
  has_started = true;
  launch.take_timers();
  Supervisor::Ending ending = supervisor.run(launch);
  nlohmann::json report = nlohmann::json::parse(ending.report.empty() ? "{}" : ending.report);
  // Without the node's report, nothing shows that the job had none.
  const bool has_unseen_reads = report.value(job::kUnseenReadsKey, true);
  report.erase(job::kUnseenReadsKey);
  const std::string swap_failure = swap.account(report, launch.has_agent());
  if (!swap_failure.empty()) ending.failure = swap_failure;
  if (has_unseen_reads && !named.empty()) check_named_files(named, options, ending);
  for (const std::string& note : ending.notes) report["notes"].push_back(note);
  write_report(report, ending, file);
  const bool has_fitted =
      report.value("peak_touched_bytes", 0.0) <= report.value("peak_resident_bytes", 0.0) &&
      report.value("lost_s", 0.0) == 0;
  if (options.is_slurm_task && (!has_fitted || !ending.failure.empty()))
    slurm.keep_report(to_text(report));
  if (!ending.failure.empty()) slurm.requeue();
  if (ending.failure.empty() && WIFSIGNALED(ending.wait_status)) {
    die_of(WTERMSIG(ending.wait_status));
  }
  return exit_status_of(ending);
}

int run_either_way(const RunOptions& options) {
  bool has_started = false;
  try {
    return run(options, has_started);
  } catch (const std::exception& error) {
    if (!options.or_unpaged || has_started) throw;
    return run_unpaged(options, error.what());
  }
}

}  // namespace

void add_run_command(CLI::App& app) {
  const auto options = std::make_shared<RunOptions>();
  CLI::App* command =
      app.add_subcommand("run", "Runs a command and its children within a node's memory");
  options->target.add_options(*command);
  command->add_option("--report", options->report, "Writes the job's figures here, as JSON")
      ->type_name("FILE");
  command
      ->add_option("--memory", options->memory,
                   "Keeps at most this much of the job resident (default: what Slurm or the "
                   "cgroup allows, or else the node's memory)")
      ->type_name("SIZE");
  command
      ->add_option("--borrow", options->borrow,
                   "Keeps at most this much of the job on other nodes, and the rest on its node's "
                   "disk (default: the site's setting, or else no limit)")
      ->type_name("SIZE");
  command
      ->add_option("--index", options->indexes,
                   "A file or folder that will not change during the job, and so needs no seal")
      ->allow_extra_args(false)
      ->type_name("PATH");
  command->add_flag("--swap", options->swap, "Pages it by kernel swap alone, without the agent");
  command->add_flag("--or-unpaged", options->or_unpaged,
                    "If the node is down or cannot page it, runs it unpaged and says so");
  command->add_flag("--slurm-task", options->is_slurm_task)->group("");
  options->rules.add_options(*command);
  const auto words =
      add_words_option(*command, "COMMAND", "The command and its arguments, after --");
  command->positionals_at_end();
  command->callback([options, words] {
    options->command = words();
    int status = 0;
    try {
      status = run_either_way(*options);
    } catch (const std::exception& error) {
      agent::say({error.what()});
      const auto* failure = dynamic_cast<const RunFailure*>(&error);
      status = failure != nullptr ? failure->status : job::kFailureStatus;
    }
    throw CLI::RuntimeError(status);
  });
}

}  // namespace pagelend
