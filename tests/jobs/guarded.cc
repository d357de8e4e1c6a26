// Starts a program under the agent's filter for the arena, as a paged parent would.

#include <sys/prctl.h>
#include <unistd.h>

#include "agent/filter/filter_code.h"

int main(int /*count*/, char** arguments) {
  prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  if (pagelend::agent::install(pagelend::agent::Filter::arena)) execvp(arguments[1], arguments + 1);
  return 1;
}
