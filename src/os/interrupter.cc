#include "os/interrupter.h"

#include <csignal>

#include "os/fd.h"

namespace pagelend {

Interrupter::Interrupter(std::chrono::nanoseconds period) : period_(period) {
  struct sigaction action{};
  action.sa_handler = [](int /*signal*/) {};
  sigaction(SIGURG, &action, nullptr);
  sigaddset(&action.sa_mask, SIGURG);
  pthread_sigmask(SIG_UNBLOCK, &action.sa_mask, nullptr);
  sigevent event{.sigev_signo = SIGURG, .sigev_notify = SIGEV_THREAD_ID};
  event._sigev_un._tid = gettid();
  must(timer_create(CLOCK_MONOTONIC, &event, &timer_), "timer_create");
}

void Interrupter::set_running(bool running) {
  if (std::exchange(running_, running) == running) return;
  const timespec period{.tv_nsec = running ? period_.count() : 0};
  const itimerspec setting{period, period};
  timer_settime(timer_, 0, &setting, nullptr);
}

}  // namespace pagelend
