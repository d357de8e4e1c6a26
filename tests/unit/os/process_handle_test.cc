#include "os/process_handle.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

namespace pagelend {
namespace {

using Life = ProcessHandle::Life;

constexpr uid_t kUser = 61001;

/// A child that runs `prepare`, and then waits to be killed.
class Child {
 public:
  explicit Child(const std::function<void()>& prepare) : pid_(fork()) {
    if (pid_ == 0) {
      prepare();
      for (;;) std::ignore = raise(SIGSTOP);
    }
    waitpid(pid_, nullptr, WUNTRACED);
  }
  Child(const Child&) = delete;
  Child& operator=(const Child&) = delete;
  ~Child() {
    kill(pid_, SIGKILL);
    waitpid(pid_, nullptr, 0);
  }

  ProcessHandle handle(uid_t user) const { return {open_process(pid_), pid_, user}; }

 private:
  pid_t pid_;
};

bool sees_it(const ProcessHandle& process) {
  return process.look([](pid_t /*thread*/) { return true; });
}

TEST(ProcessHandle, TellsNothingOfAnotherProcessWithThePid) {
  auto first = std::make_unique<Child>([] {});
  const ProcessHandle old = first->handle(geteuid());
  EXPECT_TRUE(old.is_alive() && sees_it(old) && old.open("mem", O_RDONLY));
  first.reset();
  const Child second([] {});
  const ProcessHandle reused(Fd(dup(old.fd())), second.handle(0).pid(), geteuid());
  EXPECT_EQ(reused.life(), Life::gone);
  EXPECT_FALSE(sees_it(reused) || reused.open("mem", O_RDONLY));
}

TEST(ProcessHandle, IsDyingOnceItsAgentThreadHasGone) {
  const ProcessHandle self(open_process(getpid()), getpid(), geteuid());
  std::thread([&] {
    self.set_agent_thread(gettid());
    EXPECT_TRUE(self.is_alive() && sees_it(self));
  }).join();
  while (self.is_alive()) std::this_thread::yield();
  EXPECT_EQ(self.life(), Life::dying);
  EXPECT_FALSE(sees_it(self));
}

TEST(ProcessHandle, OpensOnlyItsUsersProcess) {
  if (geteuid() != 0) GTEST_SKIP() << "needs two users";
  const Child undumpable([] {
    std::ignore = setresuid(kUser, kUser, kUser);
    prctl(PR_SET_DUMPABLE, 0);
  });
  EXPECT_TRUE(undumpable.handle(kUser).open("mem", O_RDONLY));
  EXPECT_FALSE(undumpable.handle(kUser + 1).open("mem", O_RDONLY));
  const Child setuid([] { std::ignore = setresuid(kUser, 0, 0); });
  EXPECT_FALSE(setuid.handle(kUser).open("mem", O_RDONLY));
  // Its two groups differ, as after a setgid program has started.
  const Child setgid([] {
    std::ignore = setresgid(kUser, 0, 0);
    std::ignore = setresuid(kUser, kUser, kUser);
    execl("/bin/sh", "sh", "-c", "kill -STOP $$", nullptr);
  });
  EXPECT_TRUE(setgid.handle(kUser).is_alive());
  EXPECT_FALSE(setgid.handle(kUser).open("mem", O_RDONLY));
}

}  // namespace
}  // namespace pagelend
