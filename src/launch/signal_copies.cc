#include "launch/signal_copies.h"

#include <poll.h>
#include <sys/socket.h>

#include <array>

#include "os/processes.h"
#include "os/socket_pair.h"

namespace pagelend {
namespace {

/// How often a stopped keeper is looked for.
constexpr int kLookMilliseconds = 50;

struct Question {
  int number;
  pid_t sender;
  timespec patience;
};

}  // namespace

bool take_signal_of(int number, pid_t sender, timespec patience) {
  const siginfo_t signal = take_signal(number, patience);
  return signal.si_signo != 0 && signal.si_pid == sender;
}

siginfo_t take_signal(int number, timespec patience) {
  sigset_t wanted;
  sigemptyset(&wanted);
  sigaddset(&wanted, number);
  siginfo_t signal{};
  sigtimedwait(&wanted, &signal, &patience);
  return signal;
}

// It may have been stopped along with the asker, who alone has been continued.
bool await_answer(int socket, pid_t process) {
  for (pollfd answered{socket, POLLIN}; poll(&answered, 1, kLookMilliseconds) == 0;) {
    if (stat_of(process).has_ended()) return false;
    if (is_stopped(process)) kill(process, SIGCONT);
  }
  bool answer = false;
  recv(socket, &answer, sizeof answer, 0);
  return answer;
}

SignalCopies::SignalCopies() { std::tie(keepers_, relays_) = make_socket_pair(); }

void SignalCopies::answer(int questions) {
  Question question{};
  if (recv(questions, &question, sizeof question, 0) != sizeof question) return;
  const bool has_had = question.number != SIGCHLD &&
                       take_signal_of(question.number, question.sender, question.patience);
  send(questions, &has_had, sizeof has_had, MSG_NOSIGNAL);
}

bool SignalCopies::has_had(pid_t keeper, int number, pid_t sender, timespec patience) const {
  const Question question{number, sender, patience};
  return send(answers(), &question, sizeof question, MSG_NOSIGNAL) > 0 &&
         await_answer(answers(), keeper);
}

}  // namespace pagelend
