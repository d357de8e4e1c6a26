// `job_long_reads SCENARIO` reads the file "index", which is all 'i', in an unusual situation.
// It says how much went wrong.

#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csetjmp>
#include <csignal>
#include <iostream>
#include <map>
#include <string>
#include <thread>

namespace {

constexpr long kBytes = 64L << 20U;
int file = -1;
char* buffer = nullptr;
sigjmp_buf out_of_the_read;

long wrong_among(long bytes) { return bytes - std::count(buffer, buffer + bytes, 'i'); }

long undisturbed() { return read(file, buffer, kBytes) == kBytes ? wrong_among(kBytes) : -1; }

int close_once_begun(void* /*unused*/) {
  while (*static_cast<volatile char*>(buffer) == 0) usleep(100);
  close(file);
  (void)!open("other", O_RDONLY);
  return 0;
}

long closed_meanwhile() {
  const std::jthread closer(close_once_begun, nullptr);
  return undisturbed();
}

long closed_by_a_process() {
  alignas(16) static char stack[1U << 16U];
  const int closer =
      clone(close_once_begun, std::end(stack), CLONE_VM | CLONE_FILES | SIGCHLD, nullptr);
  const long wrong = undisturbed();
  return waitpid(closer, nullptr, 0) == closer ? wrong : -1;
}

// NOLINTBEGIN(cert-err52-cpp)
long handler_jumps_out() {
  (void)signal(SIGALRM, [](int) {
    if (lseek(file, 0, SEEK_CUR) != 0) siglongjmp(out_of_the_read, 1);
  });
  if (sigsetjmp(out_of_the_read, 0) == 0) {
    const itimerval often{{0, 5000}, {0, 5000}};
    setitimer(ITIMER_REAL, &often, nullptr);
    (void)!read(file, buffer, kBytes);
    for (;;) pause();
  }
  return wrong_among(lseek(file, 0, SEEK_CUR));
}
// NOLINTEND(cert-err52-cpp)

long beside_dup2() {
  constexpr long kPart = 2L << 20U;
  long wrong = undisturbed();
  const int other = open("other", O_RDONLY);
  const std::jthread reader([](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      madvise(buffer, kPart, MADV_DONTNEED);
      (void)!pread(file, buffer, kPart, 0);
    }
  });
  for (int i = 0; i < 2000 && wrong == 0; ++i) {
    dup2(other, other + 1);
    usleep(200);
    wrong += close(other + 1) == 0 ? 0 : 1;
    usleep(100);
  }
  return wrong;
}

long under_a_write_lease() { return fcntl(file, F_SETLEASE, F_WRLCK) == 0 ? undisturbed() : -1; }

// The kernel gives it only if nobody else has the file open.
long before_a_write_lease() {
  if (read(file, buffer, kBytes) != kBytes || fcntl(file, F_SETLEASE, F_WRLCK) != 0) return -1;
  return wrong_among(kBytes);
}

long without_sockets() {
  sock_filter rules[] = {
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_socket, 0, 1),
      BPF_STMT(BPF_RET, SECCOMP_RET_KILL_PROCESS), BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)};
  const sock_fprog filter{std::size(rules), rules};
  prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  return prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter) == 0 ? undisturbed() : -1;
}

}  // namespace

int main(int /*argc*/, char** argv) {
  const std::map<std::string, long (*)()> scenarios{{"undisturbed", undisturbed},
                                                    {"closed_meanwhile", closed_meanwhile},
                                                    {"closed_by_a_process", closed_by_a_process},
                                                    {"before_a_write_lease", before_a_write_lease},
                                                    {"handler_jumps_out", handler_jumps_out},
                                                    {"beside_dup2", beside_dup2},
                                                    {"under_a_write_lease", under_a_write_lease},
                                                    {"without_sockets", without_sockets}};
  file = open("index", O_RDONLY);
  buffer = static_cast<char*>(
      mmap(nullptr, kBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  std::cout << scenarios.at(argv[1])() << " wrong\n";
}
