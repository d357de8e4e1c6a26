// A SPANK plugin that starts each of Slurm's tasks, batch scripts included, under `pagelend run`.

#include <dlfcn.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <filesystem>
#include <span>
#include <string>

#include "agent/protocol.h"
#include "launch/slurm/command.h"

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

std::string job_variable(spank_t spank, const char* name) {
  std::array<char, 256> value{};
  return spank_getenv(spank, name, value.data(), value.size()) == ESPANK_SUCCESS ? value.data()
                                                                                 : "";
}

bool is_paged(spank_t spank, std::span<char*> settings) {
  constexpr std::string_view kPartitions = "partitions=";
  const std::string partition = "," + job_variable(spank, "SLURM_JOB_PARTITION") + ",";
  bool is_listed = settings.empty();
  for (const std::string setting : settings) {
    if (setting.starts_with(kPartitions)) {
      is_listed |=
          ("," + setting.substr(kPartitions.size()) + ",").find(partition) != std::string::npos;
    } else {
      slurm_error("pagelend: plugstack.conf has '%s', and the only setting is partitions=A,B",
                  setting.c_str());
    }
  }
  return is_listed && job_variable(spank, "PAGELEND_SLURM") != "off";
}

std::filesystem::path task_program() {
  Dl_info plugin{};
  dladdr(static_cast<const void*>(plugin_name), &plugin);
  return std::filesystem::path(plugin.dli_fname).replace_filename("slurm-task");
}

}  // namespace

// Slurm calls this in the task's own process, as its user, just before the command starts.
int slurm_spank_task_init(spank_t spank, int setting_count, char** settings) {
  // A step inherits the environment of its batch script, but is no part of that script's job.
  spank_unsetenv(spank, pagelend::job::kTokenVariable);
  int count = 0;
  char** words = nullptr;
  if (!is_paged(spank, {settings, static_cast<size_t>(setting_count)}) ||
      spank_get_item(spank, S_JOB_ARGV, &count, &words) != ESPANK_SUCCESS || count == 0) {
    return ESPANK_SUCCESS;
  }
  const std::filesystem::path program = task_program();
  if (std::string_view(words[0]).ends_with('/')) {
    slurm_error("pagelend: a program that --bcast puts into a folder runs unpaged");
  } else if (access(program.c_str(), X_OK) != 0) {
    slurm_error("pagelend: this task runs unpaged: %s: %m", program.c_str());
  } else if (spank_setenv(spank, pagelend::slurm::kCommandVariable, words[0], 1) ==
             ESPANK_SUCCESS) {
    words[0] = strdup(program.c_str());
  }
  return ESPANK_SUCCESS;
}
