#include <fcntl.h>
#include <fmt/format.h>
#include <sys/wait.h>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "admin/client.h"
#include "admin/job_facts.h"
#include "agent/say.h"
#include "agent/self_sizing.h"
#include "cli/options.h"
#include "cli/run_last_signals.h"
#include "cli/run_summary.h"
#include "cli/run_supervisor.h"
#include "cli/target.h"
#include "config/units.h"
#include "pager/jobs/core_notes.h"

namespace pagelend {
namespace {

constexpr uint64_t kMinCapBytes = uint64_t{2} << 20U;
constexpr Duration kAnswerTimeout = 10s;

struct RunOptions {
  Target target;
  std::string report;
  std::string memory;
  /// Also pages shared memory, writable file mappings and the main stack, whose gain was not
  /// measured. It is off because nothing is then fetched ahead: a job of 9.5 GB took 172 s by swap
  /// and 45 s with the agent. Turn it on if the bulk of a program is such memory. See
  /// journal/kernel-swap.md.
  bool swap = false;
  /// Lets the command run while its node is down. That gains no speed, and nothing was measured.
  /// It is off because a job that needs paging would then run out of memory. Turn it on where all
  /// jobs pass through here and most fit, as Slurm's plugin does. See
  /// journal/bug-or-unpaged-and-swap.md.
  bool or_unpaged = false;
  /// With lines, release 0.2.0 finished 308 jobs an hour in the large night, and 82 without. They
  /// are off because a program that reads its own code finds the jumps in it. Turn them on for a
  /// program that probes a large table and never reads or copies its code, such as kraken2. See
  /// journal/lines-off-by-default.md.
  std::string lines;
  /// With images, processes that page the same index or forked heap have one resident copy of it.
  /// Four kraken2 jobs then took 11 s against 15, and four bwa jobs 35 s against over 120. They are
  /// off because shared memory is not quite a heap: an outside limit or a raw call can then end a
  /// job. Turn them on for jobs or forked workers on one node that only compute and use files. See
  /// journal/images-off-by-default.md.
  std::string images;
  /// With imports, a long read of a sealed file shares the cluster's one copy of it. Forty bwa
  /// jobs then held 1.4 times their index in shared pages, and not a copy each. The gain in time
  /// was not measured with the copy that each now has on disk. They are off because such a read is
  /// many system calls, between which an unusual program gets wrong bytes. Turn them on for many
  /// jobs that simply load one index from a local disk or NFS. See
  /// journal/imports-off-by-default.md.
  std::string imports;
  /// Scouts run ahead of a waiting thread, and find the pages that it will need next. A prototype
  /// took one thread of kraken2 from 86 s to 6.5, and bwa from 70 s to 13. They are off because
  /// their wrong guesses can get a correct job ended. Turn them on for a program that probes a
  /// large index, unless it forks a large pool or keeps much memory without access. See
  /// journal/scouts-off-by-default.md.
  std::string scouts;
  std::vector<std::string> command;
};

std::map<std::string, job::LineUse> line_uses() {
  using enum job::LineUse;
  return {{"auto", while_quicker}, {"always", always}, {"off", never}};
}

// The parser would check the variable for every command, not only for this one.
std::string choice_of(const std::string& option, const char* variable) {
  if (!option.empty()) return option;
  const char* value = std::getenv(variable);
  return value != nullptr && *value != '\0' ? value : "off";
}

bool is_on(const std::string& option, const char* variable) {
  const std::string choice = choice_of(option, variable);
  if (choice == "on" || choice == "off") return choice == "on";
  throw std::invalid_argument(fmt::format("{} must be on or off, not {:?}", variable, choice));
}

uint64_t shortcuts_of(const RunOptions& options) {
  uint64_t bits = 0;
  if (is_on(options.images, "PAGELEND_IMAGES")) bits |= job::kImages;
  if (is_on(options.scouts, "PAGELEND_SCOUTS")) bits |= job::kScouts;
  if (is_on(options.imports, "PAGELEND_IMPORTS")) bits |= job::kImports;
  return bits;
}

job::LineUse line_use_of(const RunOptions& options) {
  const std::string name = choice_of(options.lines, "PAGELEND_LINES");
  if (line_uses().contains(name)) return line_uses().at(name);
  throw std::invalid_argument(
      fmt::format("PAGELEND_LINES must be auto, always or off, not {:?}", name));
}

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
  if (!file) return;
  const std::string text = report.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  must(dprintf(file.get(), "%s\n", text.c_str()), "cannot write the report");
}

void write_report(nlohmann::json report, const Supervisor::Ending& ending, const Fd& file) {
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

int run(const RunOptions& options, bool& has_started) {
  const job::LineUse line_use = line_use_of(options);
  const uint64_t shortcuts = shortcuts_of(options);
  // The agent must leave reads alone before it has met the node.
  if (!options.imports.empty()) setenv("PAGELEND_IMPORTS", options.imports.c_str(), 1);
  const std::filesystem::path run_dir = options.target.run_dir();
  // A daemon that hangs would otherwise keep the job waiting.
  if (options.or_unpaged) admin_call(run_dir, "status", Json::object(), kAnswerTimeout);
  const uint64_t cap_bytes = cap_of(options);
  const std::string description =
      fmt::format("{}\n{:.{}}", slurm_step().name, fmt::to_string(fmt::join(options.command, " ")),
                  JobFacts::kMaxCommandBytes);
  const SwapFloor swap(run_dir, asked_bytes(options), description, options.or_unpaged);
  Launch launch(options.command, swap, options.swap);
  Supervisor supervisor(run_dir, cap_bytes, launch.has_agent(), description);
  if (launch.has_agent()) supervisor.ask_for(line_use, shortcuts);
  const Fd file = open_report(options);
  has_started = true;
  launch.take_timers();
  Supervisor::Ending ending = supervisor.run(launch);
  nlohmann::json report = nlohmann::json::parse(ending.report.empty() ? "{}" : ending.report);
  const std::string swap_failure = swap.account(report, launch.has_agent(), ending.wait_status);
  if (!swap_failure.empty()) ending.failure = swap_failure;
  for (const std::string& note : ending.notes) report["notes"].push_back(note);
  write_report(std::move(report), ending, file);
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
  command->add_flag("--swap", options->swap, "Pages it by kernel swap alone, without the agent");
  command->add_flag("--or-unpaged", options->or_unpaged,
                    "If the node is down or cannot page it, runs it unpaged and says so");
  command
      ->add_option("--lines", options->lines,
                   "Patches its hot loads to fetch parts of pages: never (off, the default), "
                   "while that is quicker (auto), or always. PAGELEND_LINES sets the same")
      ->check(CLI::IsMember(line_uses()));
  command
      ->add_option("--images", options->images,
                   "Shares one resident copy of an index or a forked heap with other processes "
                   "(default: off). PAGELEND_IMAGES sets the same")
      ->check(CLI::IsMember({"on", "off"}));
  command
      ->add_option("--scouts", options->scouts,
                   "Runs ahead of its waiting threads, to fetch their next pages "
                   "(default: off). PAGELEND_SCOUTS sets the same")
      ->check(CLI::IsMember({"on", "off"}));
  command
      ->add_option("--imports", options->imports,
                   "Shares a sealed file that it reads into its heap with the cluster "
                   "(default: off). PAGELEND_IMPORTS sets the same")
      ->check(CLI::IsMember({"on", "off"}));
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
