#pragma once

namespace pagelend::agent {

/// If this program is Apptainer or Singularity, starts it again without the agent, and with the
/// variables that it hands to its container. It returns otherwise, with a warning for Docker.
///
/// Their system calls pass no hook, and they filter the environment. The agent's filter would also
/// keep a setuid installation from working.
void step_aside_for_apptainer(char** arguments, char** environment);

}  // namespace pagelend::agent
