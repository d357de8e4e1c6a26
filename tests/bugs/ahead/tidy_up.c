// Probes a table until SIGTERM. The handler has a child tidy up, waits for it, and ends the
// process.
#include "probes.h"

static void tidy_up(int) {
  pid_t child = fork();
  if (child == 0) {
    execl("/bin/rm", "rm", "scratch", (char*)0);
    _exit(127);
  }
  int status = 0;
  waitpid(child, &status, 0);
  const char* text = status == 0                   ? "the child has tidied up"
                     : WTERMSIG(status) == SIGSEGV ? "the child got SIGSEGV"
                                                   : "the child failed";
  size_t length = 0;
  while (text[length]) ++length;
  write(1, text, length);
  _exit(0);
}

int main(void) {
  close(creat("scratch", 0600));
  signal(SIGTERM, tidy_up);
  make_table();
  start_probers(3);
  timer_t timer;
  timer_create(CLOCK_MONOTONIC,
               &(struct sigevent){.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGTERM}, &timer);
  timer_settime(timer, 0, &(struct itimerspec){.it_value.tv_sec = 3}, 0);
  probe((void*)9);
}
