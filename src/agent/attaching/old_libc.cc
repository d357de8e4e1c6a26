// Before glibc 2.34, libpthread takes the first place at start-up away from the agent, which would
// then start after all other libraries, and miss their memory and threads. But libpthread's own
// start-up calls this function of libc's, so the agent starts from there.

#include "agent/hooks/hooks.h"
#include "agent/hooks/libc.h"
#include "agent/hooks/namesakes.h"

using namespace pagelend::agent;  // NOLINT(google-build-using-namespace)

// NOLINTNEXTLINE(*-reserved-identifier)
extern "C" __attribute__((visibility("default"))) long __libc_pthread_init(long a, long b, long c) {
  const long result =
      reinterpret_cast<long (*)(long, long, long)>(find_in_libc("__libc_pthread_init"))(a, b, c);
  char** arguments = *static_cast<char***>(find_next("_dl_argv"));
  int count = 0;
  while (arguments[count] != nullptr) ++count;
  yield_to_namesakes();
  start_agent(count, arguments, arguments + count + 1);
  return result;
}
