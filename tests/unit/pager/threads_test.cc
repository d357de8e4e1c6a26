// The node and its holder act on the threads of other processes.

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <filesystem>
#include <fstream>

#include "heap/linux/lone_thread.h"
#include "heap/linux/proc_threads.h"
#include "restart/daemon_end.h"

namespace pagelend::pager {
namespace {

constexpr Duration kPatience = 60s;

bool comes_true(const std::function<bool()>& is_true) {
  for (const Time end = Time::clock::now() + kPatience; !is_true(); usleep(1000)) {
    if (Time::clock::now() > end) return false;
  }
  return true;
}

struct OtherProcessTest : testing::Test {
  struct Shared {
    std::atomic<pid_t> agent;
    std::atomic<int> steps;
    std::atomic<bool> may_exec;
  };

  void SetUp() override {
    if (geteuid() != 0) GTEST_SKIP() << "it needs a daemon's rights";
  }
  void TearDown() override {
    if (child > 0 && kill(child, SIGKILL) == 0) waitpid(child, nullptr, 0);
    munmap(&shared, sizeof shared);
  }

  void start(const std::function<void()>& program) {
    child = must(fork(), "fork");
    if (child != 0) return;
    program();
    _exit(0);
  }

  /// The agent's thread is in a wait that neither a stop nor a tracer ends.
  void start_agent_and_helper() {
    std::thread([this] {
      const pid_t agent = gettid();
      syscall(SYS_clone, CLONE_VFORK | SIGCHLD, 0, 0, 0, 0);
      prctl(PR_SET_PDEATHSIG, SIGKILL);
      shared.agent = agent;
      for (;;) syscall(SYS_pause);
    }).detach();
    std::thread([this] {
      prctl(PR_SET_NAME, job::kHelpersName);
      for (;; usleep(1000)) ++shared.steps;
    }).detach();
  }

  bool helper_runs() {
    return comes_true([&, goal = shared.steps + 5] { return shared.steps > goal; });
  }

  Shared& shared = *static_cast<Shared*>(
      mmap(nullptr, sizeof(Shared), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
  pid_t child = 0;
};

TEST_F(OtherProcessTest, AnAgentThatHasItsHelpersNameStillCounts) {
  start([this] {
    start_agent_and_helper();
    prctl(PR_SET_NAME, job::kHelpersName);
    pause();
  });
  ASSERT_TRUE(comes_true([&] { return shared.agent != 0 && helps_agent(child); }) && helper_runs());
  EXPECT_TRUE(has_one_thread_beside(child, child));
  EXPECT_FALSE(has_one_thread_beside(child, shared.agent));
}

// A lease on the interpreter keeps the exec where it has locked tracers out.
TEST_F(OtherProcessTest, AContinuedProcessCanExecWhileItsHelperIsBeingSeized) {
  const std::filesystem::path folder = testing::TempDir() + "exec-" + std::to_string(getpid());
  const std::filesystem::path script = folder / "script";
  create_directory(folder);
  std::filesystem::copy_file("/bin/true", folder / "true");
  std::ofstream(script) << "#!" << folder.native() << "/true\n";
  permissions(script, std::filesystem::perms::owner_all);
  start([&] {
    start_agent_and_helper();
    while (!shared.may_exec) usleep(1000);
    execl(script.c_str(), "script", nullptr);
    pause();
  });
  ASSERT_TRUE(comes_true([&] { return shared.agent != 0; }) && helper_runs());
  Fd lease(open((folder / "true").c_str(), O_RDONLY | O_CLOEXEC));
  must(fcntl(lease.get(), F_SETSIG, SIGURG) | fcntl(lease.get(), F_SETLEASE, F_WRLCK), "fcntl");
  kill(child, SIGSTOP);
  ASSERT_TRUE(comes_true([&] { return std::ranges::count_if(threads_of(child), is_stopped) > 1; }));

  const ProcessHandle process(open_process(child), child, 0);
  process.set_agent_thread(shared.agent);
  EventLoop loop;
  DescriptorBudget descriptors;
  BlockingPool pool(loop, descriptors);
  const LoneThread lone({pool, 0}, process);
  EXPECT_TRUE(helper_runs() && comes_true([&] { return tracer_of(shared.agent) != 0; }));
  kill(child, SIGCONT);
  EXPECT_TRUE(helper_runs());

  shared.may_exec = true;
  const auto is_seizing = [](pid_t thread) { return sleeping_call(thread) == SYS_ptrace; };
  EXPECT_TRUE(comes_true([&] {
    return fcntl(lease.get(), F_GETLEASE) != F_WRLCK &&
           std::ranges::any_of(threads_of(getpid()), is_seizing);
  }));
  lease = {};
  EXPECT_TRUE(holder::has_exited(process.fd(), kPatience));
  kill(child, SIGKILL);
  remove_all(folder);
}

}  // namespace
}  // namespace pagelend::pager
