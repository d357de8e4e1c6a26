#include "agent/base/apart.h"

#include <fcntl.h>
#include <sched.h>

#include "agent/attaching/passage.h"
#include "agent/attaching/tracing.h"
#include "agent/evicting/crew.h"
#include "agent/filter/filters.h"
#include "agent/hooks/grant.h"
#include "agent/hooks/libc.h"

namespace pagelend::agent {
namespace {

constexpr int kAttempts = 3;

constinit Found<char, find_libc_variable> has_one_thread("__libc_single_threaded");

// The agent's own threads have tables of their own. On `hook_stack`, none could be started.
bool is_on_agents_stack() {
  const auto* frame = static_cast<const std::byte*>(__builtin_frame_address(0));
  return reinterpret_cast<const std::byte*>(process) <= frame &&
         frame < std::end(process->hook_stack);
}

std::array<char, 80> name_in_caller(int fd) {
  std::array<char, 80> name{};
  char* number =
      stpcpy(stpcpy(stpcpy(name.data(), "/proc/"), process->errand.caller.data()), "/fd/");
  std::to_chars(number, &name.back(), fd);
  return name;
}

// A filter may kill for pidfd_getfd, so in most containers the file is opened anew.
long copy_of(int fd, const FileIdentity& file, int flags) {
  if (!may_have_foreign_filter()) {
    const long self = sys(SYS_pidfd_open, process->pid, 0);
    const long taken = take_descriptor(self, fd);
    sys(SYS_close, self);
    // The caller may have another table than the first thread.
    if (identity_of(static_cast<int>(taken)) == file) return taken;
    sys(SYS_close, taken);
  }
  return sys(SYS_open, name_in_caller(fd).data(), flags | O_NONBLOCK | O_NOCTTY);
}

// It gets the number that it has in the program's table.
bool borrow(const Errand::Descriptor& wanted) {
  const int fd = wanted.number;
  // Another thread may have closed it.
  if (wanted.file == FileIdentity{}) return true;
  const long copy = copy_of(fd, wanted.file, wanted.flags);
  if (copy != fd) {
    sys(SYS_dup2, copy, fd);
    sys(SYS_close, copy);
  }
  return identity_of(fd) == wanted.file;
}

Errand::Descriptor describe(int fd) {
  return {fd, static_cast<int>(sys(SYS_fcntl, fd, F_GETFL) & (O_ACCMODE | O_PATH)),
          identity_of(fd)};
}

// The kernel tells of a thread's end before it closes what that has open.
int run_errand(void* /*unused*/) {
  Errand& errand = process->errand;
  errand.is_done =
      !failed(sys(SYS_close_range, 0, ~0U, 0)) && borrow(errand.kept) && borrow(errand.passage);
  while (errand.waits != 0) sys(SYS_futex, &errand.waits, FUTEX_WAIT_PRIVATE, 1, nullptr);
  if (errand.is_done) errand.work(errand.argument);
  sys(SYS_close_range, 0, ~0U, 0);
  return 0;
}

bool send_errand(const Session& session, void (*work)(const void*), const void* argument,
                 int kept) {
  Errand& errand = process->errand;
  errand.work = work;
  errand.argument = argument;
  errand.kept = describe(kept);
  errand.caller = {};
  sys(SYS_readlink, "/proc/thread-self", errand.caller.data(), errand.caller.size() - 1);
  // The passage leads through /proc.
  errand.passage = describe(errand.caller[0] != '\0' ? passage_to_node() : -1);
  errand.storage = is_at_sites ? nullptr : __builtin_thread_pointer();
  errand.is_done = false;
  errand.runs = 1;
  errand.waits = 1;
  errand.is_wanted = true;
  session.call(job::Call::Kind::wake_agent, {});
  errand.waits = 0;
  sys(SYS_futex, &errand.waits, FUTEX_WAKE_PRIVATE, 1);
  while (errand.runs != 0) sys(SYS_futex, &errand.runs, FUTEX_WAIT, 1, nullptr);
  return errand.is_done;
}

bool may_be_among_threads() {
  return process != nullptr && may_have_threads() && !is_on_agents_stack();
}

}  // namespace

bool may_have_threads() { return has_one_thread.get() == nullptr || *has_one_thread.get() == 0; }

bool has_other_threads() { return process->control != nullptr && may_have_threads(); }

int count_threads() {
  struct stat tasks{};
  if (failed(sys(SYS_newfstatat, AT_FDCWD, "/proc/self/task", &tasks, 0))) return 0;
  // A first thread that has ended is still listed, but has no memory.
  char start = 0;
  const bool has_first = !failed(sys(SYS_readlink, "/proc/self/exe", &start, 1));
  return static_cast<int>(tasks.st_nlink) - (has_first ? 2 : 3);
}

// The C library's flag stays set when threads have ended, and in a forked child. Without /proc, the
// count is zero.
bool may_share_descriptors() {
  if (!may_be_among_threads() || borrows_memory()) return false;
  if (process->control == nullptr) return count_threads() != 1;
  return without_crew([] { return long{count_threads()}; }) != 2;
}

ErrandsSession::ErrandsSession() {
  if (may_be_among_threads() && may_open_files() && !borrows_memory() &&
      !Session::is_this_threads()) {
    own_.emplace();
  }
}

bool try_apart(const Session* session, void (*work)(const void*), const void* argument, int kept) {
  // The program's own filter might kill for any further call.
  if (session == nullptr && may_be_among_threads() && !may_open_files()) return false;
  if (!may_share_descriptors()) {
    work(argument);
    return true;
  }
  std::optional<Session> own;
  if (session == nullptr) session = Session::is_this_threads() ? process->session : &own.emplace();
  if (!session->attach()) return false;
  // Another thread may replace the descriptor meanwhile.
  for (int attempt = 0; attempt < kAttempts; ++attempt) {
    if (send_errand(*session, work, argument, kept)) return true;
  }
  return false;
}

// With CLONE_FS the kernel would refuse it while another thread is inside exec.
void start_errand() {
  constexpr int kFlags =
      CLONE_VM | CLONE_SIGHAND | CLONE_THREAD | CLONE_SYSVSEM | CLONE_SETTLS | CLONE_CHILD_CLEARTID;
  Errand& errand = process->errand;
  if (!errand.is_wanted.exchange(false) ||
      !failed(start_task(run_errand, nullptr, std::end(errand.stack),
                         kFlags | flags_against_tracer(), &errand.runs, errand.storage))) {
    return;
  }
  errand.runs = 0;
  sys(SYS_futex, &errand.runs, FUTEX_WAKE, 1);
}

}  // namespace pagelend::agent
