#pragma once

#include "sim/paging/fake_agent.h"

namespace pagelend::sim {

/// What the processes of one job do. The shares are probabilities.
struct Habits {
  size_t heap_os_pages = 0;
  size_t threads = 1;
  /// Of the first process's threads together. A child takes fewer.
  uint64_t steps = 0;
  Duration think{};
  /// The share of accesses that write.
  double writes = 0;
  /// The shares of steps that change the mappings, that fork, and that lend a page to the kernel.
  double changes = 0;
  double forks = 0;
  double pins = 0;
  /// The share of steps that go for the page which a shard or the agent is just at.
  double meddling = 0;
  /// The share of changes that bypass the agent's hooks.
  double raw_calls = 0;
  /// It has the filter against a raw mremap that grows.
  bool refuses_raw_growth = false;
  /// A process exits when its first thread has finished, and not its last.
  bool exits_abruptly = false;
};

/// The threads of one process of a model job. They read, write, map, unmap, discard, move and fork
/// at random, and compare each page that they touch with what it would hold without pagelend. The
/// program is correct: no thread uses addresses that another is unmapping or moving.
class Program {
 public:
  class Job {
   public:
    virtual ~Job() = default;
    /// Whether there may be one more process. If so, `add_process` must follow.
    virtual bool admit_fork() = 0;
    /// It has no mappings, and has not been started.
    virtual Program& add_process() = 0;
    virtual void exited(int number) = 0;
  };

  Program(World& world, Verdict& verdict, NodeIndex node, Job& job, int number,
          FakeProcess& process, FakeAgent& agent, const Habits& habits)
      : world_(world),
        verdict_(verdict),
        node_(node),
        job_(job),
        number_(number),
        process_(process),
        agent_(agent),
        habits_(habits) {}

  void start(bool is_forked);
  /// When the oldest step that is still under way began, and what it is.
  std::optional<std::pair<Duration, std::string_view>> longest_step() const;

 private:
  struct Thread {
    pid_t id = 0;
    Duration began{};
    /// Empty between steps.
    std::string_view doing;
  };

  Task main(bool is_forked);
  Task run(Thread& thread);
  Task step(Thread& thread);
  void begin(Thread& thread, std::string_view doing);

  Task meddle(Thread& thread, uintptr_t address);
  Task walk(Thread& thread);
  Task access(Thread& thread, uintptr_t address, bool write);
  void check(uintptr_t address);
  void write(OsPage& page);
  Task lend_to_kernel(Thread& thread);
  Task fork(Thread& thread);

  Task change(Thread& thread, uintptr_t address);
  Task map(Thread& thread, size_t os_pages);
  Task replace(Thread& thread, Range range);
  Task discard(Thread& thread, Range range, bool raw);
  Task remap(Thread& thread, Range from, bool raw);
  Range find_target(Range& from);
  Task move_in_hook(Range from, size_t added, Range& to);
  Task move_somewhere(Range from, size_t bytes, bool raw, Range& to);
  Task move_by_stripes(Range from, Range to);
  void check_lanes(Range range);
  /// Whether the guard and the hooks would let memory go there.
  bool may_move(Range from, Range to) const;
  /// Runs the system call under the agent's hook for it, unless it is `raw`.
  Task hooked(Thread& thread, Range range, bool raw, Task call);

  uintptr_t draw_address();
  size_t draw_os_pages();
  /// Usable pages of one mapping that no thread is using. Both may give an empty range.
  Range find_idle(uintptr_t start, size_t most_os_pages);
  Range find_free(size_t bytes, Range to_be_moved = {});
  void set_usable(Range range, bool usable);

  World& world_;
  Verdict& verdict_;
  NodeIndex node_;
  Job& job_;
  int number_;
  FakeProcess& process_;
  FakeAgent& agent_;
  const Habits& habits_;
  std::deque<Thread> threads_;
  uint64_t steps_left_ = 0;
  size_t forking_ = 0;
  /// Changes gather around the last one, so that they meet.
  uintptr_t last_changed_ = 0;
};

}  // namespace pagelend::sim
