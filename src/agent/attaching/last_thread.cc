#include "agent/attaching/last_thread.h"

#include <fcntl.h>
#include <sys/wait.h>

#include <charconv>
#include <string_view>

#include "agent/base/apart.h"
#include "agent/evicting/crew.h"
#include "agent/scouts/scouts.h"

namespace pagelend::agent {
namespace {

long open_status() { return sys(SYS_open, "/proc/self/stat", O_RDONLY | O_CLOEXEC); }

struct Threads {
  /// The agent's included. Zero if it is not known.
  int alive = 0;
  /// As from waitpid, once the first thread has ended.
  int status_of_first = 0;
};

// The fields are numbered as in proc(5). A first thread that has ended is still counted there.
Threads read_threads(long file) {
  char text[1024];
  const long bytes = sys(SYS_pread64, file, text, sizeof text, 0);
  if (bytes <= 0) return {};
  const char* end = text + bytes;
  const char* state = text + std::string_view(text, bytes).rfind(')') + 2;
  const auto field = [&](int number) {
    const char* at = state;
    for (int reached = 3; reached < number && at < end; ++at) reached += *at == ' ' ? 1 : 0;
    int value = 0;
    std::from_chars(at, end, value);
    return value;
  };
  return {field(20) - (*state == 'Z' ? 1 : 0), field(52)};
}

}  // namespace

void before_thread_exit(int status) {
  // A child that shares its parent's memory has no thread of the agent's.
  if (process != nullptr && process->pid == sys(SYS_getpid)) {
    const long alive = without_crew([] { return long{count_threads()}; });
    if (alive == 2) on_process_exit(status);
    if (alive > 2 && sys(SYS_gettid) == process->pid) process->outlived_first_thread = true;
  }
}

long on_thread_exit(int status) {
  before_thread_exit(status);
  return sys(SYS_exit, status);
}

LastThreadWatch::LastThreadWatch() : file_(open_status()) {}

// The process has the status of its last thread, and libc's threads end with zero.
void LastThreadWatch::exit_if_alone() const {
  const Threads threads = read_threads(file_);
  if (threads.alive != 1) return;
  const int status = process->outlived_first_thread ? 0 : threads.status_of_first;
  if (WIFSIGNALED(status)) kill_self();
  on_process_exit(WEXITSTATUS(status));
}

}  // namespace pagelend::agent
