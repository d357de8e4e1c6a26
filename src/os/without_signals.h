#pragma once

#include <csignal>
#include <memory>

namespace pagelend {

/// Gives what `start` does. A thread that it starts gets no signal, which leaves all to the loop.
auto without_signals(auto start) {
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  const std::shared_ptr<void> restore(
      nullptr, [&](void* /*none*/) { pthread_sigmask(SIG_SETMASK, &before, nullptr); });
  return start();
}

}  // namespace pagelend
