// What a process may be doing when the node holds its hooks at their barrier, or when it dies.

#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <spawn.h>
#include <sys/epoll.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/random.h>
#include <sys/resource.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <sys/uio.h>

#include <array>
#include <atomic>
#include <chrono>
#include <csignal>
#include <deque>
#include <filesystem>
#include <fstream>
#include <memory>
#include <thread>

#include "kit.h"

using namespace kit;  // NOLINT(google-build-using-namespace)
using namespace std::chrono_literals;

namespace {

using Clock = std::chrono::steady_clock;

constexpr auto kPatience = 60s;
/// A mapping that goes back to the kernel is copied, so it has to fit.
constexpr size_t kCopied = 2 * kMiB;

void await(const std::function<bool()>& condition) {
  for (const auto end = Clock::now() + kPatience; !condition(); usleep(200))
    EXPECT(Clock::now() < end);
}

std::string status_line(pid_t thread, const std::string& name) {
  std::ifstream text("/proc/" + std::to_string(thread) + "/status");
  std::string line;
  while (std::getline(text, line) && !line.starts_with(name)) continue;
  return line.substr(std::min(line.size(), name.size() + 1));
}

char state_of(pid_t thread) { return status_line(thread, "State:")[0]; }

bool has_raw_code() { return std::getenv("RAW_CODE") != nullptr; }

bool is_paged(const char* file) {
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    const uintptr_t end = std::stoul(line.substr(line.find('-') + 1), nullptr, 16);
    if (end > reinterpret_cast<uintptr_t>(file))
      return line.find('/') == line.find("/memfd:pagelend-image");
  }
  return false;
}

/// The node holds the hooks whenever a paged file goes back to the kernel.
void cause_hold() {
  static const int file = open("index", O_RDONLY);
  char* mapping = map(kCopied, PROT_READ, MAP_PRIVATE, file);
  EXPECT(is_paged(mapping) == is_job());
  EXPECT(mprotect(mapping, kCopied, kReadWrite) == 0 && munmap(mapping, kCopied) == 0);
}

/// A thread that makes one system call.
class Caller {
 public:
  explicit Caller(const std::function<long()>& call)
      : thread_([=, this] {
          id_ = gettid();
          const long result = call();
          result_ = result < 0 ? -errno : result;
          is_done_ = true;
        }) {}

  /// Causes a hold while it sleeps in the call. False if it has returned.
  bool hold() {
    const auto is_in_call = [this] {
      long call = -1;
      std::ifstream("/proc/" + std::to_string(id_) + "/syscall") >> call;
      return id_ != 0 && call >= 0 && state_of(id_) == 'S';
    };
    await([&] { return is_done_ || is_in_call(); });
    cause_hold();
    return !is_done_;
  }
  std::string sleeps() const { return status_line(id_, "voluntary_ctxt_switches:"); }
  bool is_done() const { return is_done_; }
  pthread_t handle() { return thread_.native_handle(); }
  long result() {
    thread_.join();
    return result_;
  }

 private:
  std::atomic<pid_t> id_ = 0;
  std::atomic<bool> is_done_ = false;
  long result_ = 0;
  std::jthread thread_;
};

using Ends = std::array<int, 2>;

Ends make_pipe() {
  Ends ends{};
  EXPECT(pipe(ends.data()) == 0);
  return ends;
}

Ends make_sockets(int type = SOCK_STREAM) {
  Ends ends{};
  EXPECT(socketpair(AF_UNIX, type, 0, ends.data()) == 0);
  return ends;
}

template <class Transfer>
void in_full(Transfer transfer, int file, char* data, size_t bytes) {
  for (size_t done = 0; done < bytes;) {
    const ssize_t more = transfer(file, data + done, bytes - done);
    EXPECT(more > 0);
    done += more;
  }
}

constexpr size_t kBytes = 4 * kMiB;

std::array<iovec, 3> parts_of(char* data) {
  return {{{data, 1000}, {data + 1000, kBytes / 2}, {data + 1000 + kBytes / 2, kBytes / 2 - 1000}}};
}

/// `call` must move all of its buffer, although it is held after each part that `other` moves.
template <class Other>
void expect_whole(const std::function<long(char*)>& call, Other other, int file, bool receives) {
  char* source = filled(kBytes, 1);
  char* target = map(kBytes);
  Caller caller([&] { return call(receives ? target : source); });
  for (size_t done = 0; done < kBytes; done += kBytes / 4) {
    EXPECT(caller.hold());
    in_full(other, file, (receives ? source : target) + done, kBytes / 4);
  }
  EXPECT(caller.result() == kBytes && holds(target, kBytes, 1));
}

void expect_timeout(const std::function<long()>& call, long result) {
  const auto start = Clock::now();
  Caller caller(call);
  while (caller.hold()) EXPECT(Clock::now() < start + kPatience / 3);
  EXPECT(caller.result() == result && Clock::now() >= start + 500ms);
}

/// Each call times out after 2 s. A hold just before that must not give it another 2 s.
void expect_on_time(std::initializer_list<std::function<long()>> calls) {
  cause_hold();
  const auto start = Clock::now();
  std::deque<Caller> callers(calls.begin(), calls.end());
  std::this_thread::sleep_for(1800ms);
  const auto before_hold = Clock::now();
  callers.back().hold();
  for (Caller& caller : callers) {
    const long result = caller.result();
    EXPECT((result == 0 || result == -EAGAIN) && Clock::now() >= start + 2s);
  }
  EXPECT(Clock::now() < before_hold + 2s);
}

char* evicted_table() {
  char* table = filled(kOverflow, 1);
  churn();
  return table;
}

void pause_for_ever() {
  for (;;) pause();
}

}  // namespace

SCENARIO(maps_a_large_file) {
  EXPECT(holds(map(kOverflow, PROT_READ, MAP_PRIVATE, open("index", O_RDONLY)), kMiB, 0));
}

SCENARIO(blocked_transfers) {
  const Ends pipe = make_pipe();
  expect_whole([&](char* data) { return write(pipe[1], data, kBytes); }, read, pipe[0], false);
  expect_whole([&](char* data) { return writev(pipe[1], parts_of(data).data(), 3); }, read, pipe[0],
               false);
  const Ends ends = make_sockets();
  const auto by_message = [&](auto call, int flags) {
    return [=](char* data) {
      auto parts = parts_of(data);
      msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
      return call(ends[1], &message, flags);
    };
  };
  expect_whole([&](char* data) { return send(ends[1], data, kBytes, 0); }, read, ends[0], false);
  expect_whole(by_message(sendmsg, 0), read, ends[0], false);
  expect_whole([&](char* data) { return recv(ends[1], data, kBytes, MSG_WAITALL); }, write, ends[0],
               true);
  expect_whole(by_message(recvmsg, MSG_WAITALL), write, ends[0], true);
  const int file = memfd_create("source", 0);
  in_full(write, file, filled(kBytes, 1), kBytes);
  off_t offset = 0;
  expect_whole([&](char* /*data*/) { return sendfile(ends[1], file, &offset, kBytes); }, read,
               ends[0], false);
}

// The buffer is paged, so many of the calls are waiting for a page during a hold.
SCENARIO(busy_transfers) {
  const Ends pipe = make_pipe();
  char* data = filled(kOverflow, 1);
  const pid_t reader = start_child([&] {
    close(pipe[1]);
    for (std::array<char, 65536> part{}; read(pipe[0], part.data(), part.size()) > 0;) continue;
  });
  const int zeros = open("/dev/zero", O_RDONLY);
  Caller caller([&] {
    EXPECT(write(pipe[1], data, kOverflow) == kOverflow);
    EXPECT(getrandom(data, kOverflow, 0) == kOverflow);
    EXPECT(read(zeros, data, kOverflow) == kOverflow && holds(data, kOverflow, 0));
    return close(pipe[1]);
  });
  for (; !caller.is_done(); usleep(20'000)) cause_hold();
  EXPECT(caller.result() == 0 && status_of(reader) == 0);
}

SCENARIO(timed_waits) {
  epoll_event event{};
  expect_timeout([&] { return epoll_wait(epoll_create1(0), &event, 1, 500); }, 0);
  const sigset_t none{};
  const timespec time{.tv_nsec = 500'000'000};
  expect_timeout([&] { return sigtimedwait(&none, nullptr, &time); }, -EAGAIN);
  const int socket = make_sockets()[0];
  const timeval limit{.tv_usec = 520'000};
  EXPECT(setsockopt(socket, SOL_SOCKET, SO_RCVTIMEO, &limit, sizeof limit) == 0);
  expect_timeout([&] { return recv(socket, &event, 1, 0); }, -EAGAIN);
}

SCENARIO(waits_that_are_held_late) {
  epoll_event event{};
  const int events = epoll_create1(0);
  const sigset_t none{};
  const timespec time{.tv_sec = 2};
  expect_on_time({[&] { return epoll_wait(events, &event, 1, 2000); },
                  [&] { return epoll_pwait(events, &event, 1, 2000, &none); },
                  [&] { return epoll_pwait2(events, &event, 1, &time, &none); },
                  [&] { return syscall(SYS_epoll_wait, events, &event, 1, 2000); },
                  [&] { return sigtimedwait(&none, nullptr, &time); }});
}

SCENARIO(socket_that_is_held_late) {
  const int socket = make_sockets()[0];
  const timeval limit{.tv_sec = 2};
  EXPECT(setsockopt(socket, SOL_SOCKET, SO_RCVTIMEO, &limit, sizeof limit) == 0);
  char byte = 0;
  expect_on_time({[&] { return recv(socket, &byte, 1, 0); }});
}

SCENARIO(signals_still_end_calls) {
  struct sigaction action{};
  action.sa_handler = [](int /*signal*/) {};
  EXPECT(sigaction(SIGUSR1, &action, nullptr) == 0);
  const auto interrupt = [](const std::function<long()>& call) {
    Caller caller(call);
    EXPECT(caller.hold() && caller.hold() && pthread_kill(caller.handle(), SIGUSR1) == 0);
    return caller.result();
  };
  epoll_event event{};
  EXPECT(interrupt([&] { return epoll_wait(epoll_create1(0), &event, 1, -1); }) == -EINTR);
  const Ends pipe = make_pipe();
  static std::array<char, kMiB / 4> data;
  EXPECT(interrupt([&] { return write(pipe[1], data.data(), data.size()); }) ==
         fcntl(pipe[1], F_GETPIPE_SZ));

  static bool has_unwound = false;
  Caller cancelled([&] {
    const std::shared_ptr<void> guard(nullptr, [](void* /*none*/) { has_unwound = true; });
    return write(make_pipe()[1], data.data(), data.size());
  });
  EXPECT(cancelled.hold() && pthread_cancel(cancelled.handle()) == 0);
  cancelled.result();
  EXPECT(has_unwound);
}

// Both calls have moved bytes when they are held.
SCENARIO(begun_transfers_end_as_usual) {
  EXPECT(signal(SIGUSR1, [](int /*signal*/) {}) != SIG_ERR);
  const Ends pipe = make_pipe();
  static std::array<char, kMiB / 4> data;
  Caller writer([&] { return write(pipe[1], data.data(), data.size()); });
  EXPECT(writer.hold() && pthread_kill(writer.handle(), SIGUSR1) == 0);
  await([&] { return writer.is_done(); });
  EXPECT(writer.result() == fcntl(pipe[1], F_GETPIPE_SZ));

  // A socket that is closed with bytes unread resets its peer.
  const Ends ends = make_sockets();
  EXPECT(write(ends[0], "", 1) == 1 && write(ends[1], data.data(), 100) == 100);
  Caller reader([&] { return recv(ends[0], data.data(), 1000, MSG_WAITALL); });
  EXPECT(reader.hold() && close(ends[1]) == 0 && reader.result() == 100);
}

// No call can be disturbed, whichever it is, since its thread is never woken.
SCENARIO(sleepers_are_left_alone) {
  const int file = open("index", O_RDONLY);
  const Ends ends = make_sockets();
  const int least = 200;
  EXPECT(setsockopt(ends[0], SOL_SOCKET, SO_RCVLOWAT, &least, sizeof least) == 0);
  std::array<char, least> data{};
  EXPECT(write(ends[1], data.data(), least / 2) == least / 2);
  Caller reader([&] { return read(ends[0], data.data(), least); });
  EXPECT(reader.hold());
  const std::string before = reader.sleeps();
  cause_hold();
  // It fits at first, and the heap then overflows.
  char* small = map(2 * kMiB, PROT_READ, MAP_SHARED, file);
  churn();
  EXPECT(holds(small, 2 * kMiB, 0) && reader.sleeps() == before);
  EXPECT(write(ends[1], data.data(), least / 2) == least / 2 && reader.result() == least);
}

// The loader's unmaps are raw calls, and the C library's moves then take their addresses.
SCENARIO(plugins_come_and_go_beside_realloc) {
  churn();
  const std::jthread loader([](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      void* plugin = dlopen("./job_array_library", RTLD_NOW);
      EXPECT(plugin != nullptr && dlclose(plugin) == 0);
    }
  });
  const std::jthread grower([](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      std::unique_ptr<void, decltype(&free)> block(malloc(kMiB / 4), free);
      fill(block.get(), kHalf, 3);
      for (size_t bytes = kMiB; bytes <= 64 * kMiB; bytes *= 4) {
        block.reset(realloc(block.release(), bytes));
        EXPECT(holds(block.get(), kHalf, 3));
      }
    }
  });
  for (int round = 0; round < 40; ++round) cause_hold();
}

namespace {

SystemCall generate_raw_call() {
  // It moves each argument to the kernel's register, clears the last, and makes the call.
  constexpr std::string_view kCode =
      "\x48\x89\xf8\x48\x89\xf7\x48\x89\xd6\x48\x89\xca\x4d\x89\xc2\x4d\x89\xc8\x4d\x31\xc9\x0f\x05"
      "\xc3";
  char* code = map(kHalf, kReadWrite | PROT_EXEC);
  std::ranges::copy(kCode, code);
  return reinterpret_cast<SystemCall>(code);
}

// The mapping goes back once the file "now" exists. The first byte of the input chooses the call,
// which needs no page from the node.
void call_beside_paged_file(SystemCall (*make_code)(), size_t kept = kCopied,
                            bool is_divided = false) {
  char* file = map(kCopied, PROT_READ, MAP_SHARED, open("index", O_RDONLY));
  char* other = filled(kMiB, 1);
  const SystemCall call = make_code();
  const auto zeros = [call](char* start, size_t bytes) {
    return call(SYS_mmap, start, bytes, kReadWrite, kAnonymous | MAP_FIXED, -1);
  };
  EXPECT(is_paged(file) && call(SYS_getpid, nullptr, 0, 0, 0, 0) == getpid());
  if (kept < kCopied) EXPECT(munmap(file + kept, kCopied - kept) == 0);
  if (is_divided) EXPECT(madvise(file, kept / 2, MADV_DONTFORK) == 0);
  std::jthread sender([=] {
    while (access("now", F_OK) != 0) usleep(1000);
    mprotect(file, kept, PROT_READ | PROT_EXEC);
  });
  dprintf(STDOUT_FILENO, "ready %d\n", getpid());
  char choice = 0;
  EXPECT(read(STDIN_FILENO, &choice, 1) == 1);
  if (choice == 'u') call(SYS_munmap, file, kept, 0, 0, 0);
  if (choice == 'f') zeros(file, kept);
  if (choice == 'o') zeros(other, kMiB);
  EXPECT(close(creat("called", 0644)) == 0 && read(STDIN_FILENO, &choice, 1) == 0);
  sender.join();
  EXPECT(!is_paged(file) && file[0] == 'x' && file[kept - 1] == 'x' && holds(other, kMiB, 0));
}

}  // namespace

SCENARIO(generated_call) { call_beside_paged_file(generate_raw_call); }
SCENARIO(divided_call) { call_beside_paged_file(generate_raw_call, kCopied, true); }
SCENARIO(loaded_call) { call_beside_paged_file(from_library); }
SCENARIO(remnant_call) { call_beside_paged_file(generate_raw_call, kHalf); }

SCENARIO(file_goes_back_with_its_marks) {
  char* mapping = map(kCopied, PROT_READ, MAP_PRIVATE, open("index", O_RDONLY));
  EXPECT(madvise(mapping, kMiB, MADV_DONTDUMP) == 0);
  EXPECT(mprotect(mapping, kCopied, kReadWrite) == 0);
  std::ifstream smaps("/proc/self/smaps");
  std::string line;
  const auto start = reinterpret_cast<uintptr_t>(mapping);
  while (std::getline(smaps, line) && std::strtoull(line.c_str(), nullptr, 16) != start) continue;
  while (std::getline(smaps, line) && !line.starts_with("VmFlags:")) continue;
  EXPECT(line.find(" dd") != std::string::npos);
}

SCENARIO(file_stays_paged_without_descriptors) {
  char* mapping = map(kOverflow, PROT_READ, MAP_PRIVATE, open("index", O_RDONLY));
  const rlimit none{};
  EXPECT(setrlimit(RLIMIT_NOFILE, &none) == 0);
  EXPECT(std::count(mapping, mapping + kOverflow, 0) == kOverflow);
}

SCENARIO(worker_is_forked_as_another_user) {
  const int file = open("index", O_RDONLY);
  char* mapping = map(kCopied, PROT_READ, MAP_PRIVATE, file);
  EXPECT(seteuid(1234) == 0);
  in_child([&] { EXPECT(mprotect(mapping, kCopied, kReadWrite) == 0); });
}

// It goes on until its input ends.
SCENARIO(writes_during_holds) {
  dprintf(STDOUT_FILENO, "ready %d\n", getpid());
  static std::array<char, kMiB / 8> data;
  for (pollfd input{.fd = STDIN_FILENO, .events = POLLIN}; poll(&input, 1, 0) == 0;) {
    std::vector<Ends> pipes(32);
    std::deque<Caller> writers;
    for (Ends& pipe : pipes) {
      pipe = make_pipe();
      writers.emplace_back([pipe] { return write(pipe[1], data.data(), data.size()); });
    }
    EXPECT(writers.back().hold());
    for (size_t i = 0; i < pipes.size(); ++i) {
      std::array<char, data.size()> copy{};
      EXPECT(!writers[i].is_done());
      in_full(read, pipes[i][0], copy.data(), copy.size());
      EXPECT(writers[i].result() == data.size() && close(pipes[i][0]) + close(pipes[i][1]) == 0);
    }
  }
}

SCENARIO(forks_during_holds) {
  const volatile char* heap = filled(kOverflow, 1);
  std::atomic<int> forks = 0;
  std::atomic<int> held = 0;
  const auto goes_on = [&] { return forks < 20 || held < 20; };
  std::vector<std::jthread> threads;
  threads.reserve(5);
  for (unsigned seed = 0; seed < 4; ++seed) {
    threads.emplace_back([&, seed]() mutable {
      while (goes_on()) std::ignore = +heap[rand_r(&seed) % kOverflow];
    });
  }
  threads.emplace_back([&] {
    for (; goes_on(); ++forks) in_child([] {});
  });
  for (; goes_on(); ++held) cause_hold();
}

SCENARIO(execs_during_holds) {
  for (int round = 0; round < 40; ++round) {
    in_child([&] {
      for (int idle = 0; idle < 32; ++idle) std::thread(pause_for_ever).detach();
      cause_hold();
      const std::jthread last([round] {
        usleep(round * 100);
        execl("/bin/true", "true", nullptr);
      });
      for (;;) cause_hold();
    });
  }
}

// The kernel refuses some kinds of new threads while another is inside exec.
SCENARIO(execs_fail_during_holds) {
  const int file = open("no_program", O_WRONLY | O_CREAT | O_TRUNC, 0755);
  EXPECT(write(file, "text", 4) == 4 && close(file) == 0);
  const std::jthread trier([call = from_library()](const std::stop_token& stop) {
    char name[] = "no_program";
    char* const words[] = {name, nullptr};
    while (!stop.stop_requested())
      EXPECT(call(SYS_execve, name, reinterpret_cast<size_t>(words), 0, 0, 0) == -ENOEXEC);
  });
  for (int round = 0; round < 100; ++round) cause_hold();
}

SCENARIO(stops_during_holds) {
  const pid_t worker = start_child([] {
    for (;;) cause_hold();
  });
  for (int round = 0; round < 50; ++round) {
    usleep(round * 200);
    int status = 0;
    EXPECT(kill(worker, SIGSTOP) == 0 && waitpid(worker, &status, WUNTRACED) == worker);
    EXPECT(WIFSTOPPED(status) && kill(worker, SIGCONT) == 0);
  }
  EXPECT(kill(worker, SIGKILL) == 0 && status_of(worker) == SIGKILL);
}

// The stop at its exit stands for any wait that no signal ends, such as fsync's.
SCENARIO(worker_is_slow_to_die) {
  const Ends ready = make_pipe();
  const pid_t worker = start_child([&] {
    evicted_table();
    EXPECT(write(ready[1], "", 1) == 1);
    pause_for_ever();
  });
  char byte = 0;
  EXPECT(read(ready[0], &byte, 1) == 1);
  EXPECT(ptrace(PTRACE_SEIZE, worker, nullptr, PTRACE_O_TRACEEXIT) == 0);
  EXPECT(kill(worker, SIGKILL) == 0 && status_of(worker) >> 16 == PTRACE_EVENT_EXIT);
  sleep(1);
  EXPECT(ptrace(PTRACE_DETACH, worker, nullptr, nullptr) == 0 && status_of(worker) == SIGKILL);
}

// The test kills the parent, and the child reads their memory once the input has ended.
SCENARIO(child_outlives_parent) {
  const Ends go = make_pipe();
  const Ends result = make_pipe();
  const pid_t parent = start_child([&] {
    static const char* table = evicted_table();
    static const Ends ends{go[0], result[1]};
    const auto check = [](void* /*unused*/) {
      char byte = 0;
      const bool is_right = read(ends[0], &byte, 1) == 1 && holds(table, kMiB, 1);
      return static_cast<int>(write(ends[1], &is_right, 1));
    };
    EXPECT(clone(check, map(kMiB) + kMiB, CLONE_VM | SIGCHLD, nullptr) > 0);
    dprintf(STDOUT_FILENO, "ready %d\n", getpid());
    pause_for_ever();
  });
  char byte = 0;
  EXPECT(status_of(parent) == SIGKILL && read(STDIN_FILENO, &byte, 1) == 0);
  EXPECT(write(go[1], "", 1) == 1 && read(result[0], &byte, 1) == 1 && byte == 1);
}

// Nothing shows from outside that the child belongs to the job.
SCENARIO(orphan_without_environment) {
  static const char* table = evicted_table();
  const auto check = [](void* /*unused*/) {
    for (char** entry = environ; *entry != nullptr; ++entry) **entry = 'x';
    dprintf(STDOUT_FILENO, "ready %d\n", getpid());
    char byte = 0;
    EXPECT(read(STDIN_FILENO, &byte, 1) == 0 && holds(table, kOverflow, 1));
    return 0;
  };
  status_of(clone(check, map(kMiB, kReadWrite, MAP_SHARED | MAP_ANONYMOUS) + kMiB,
                  CLONE_VM | SIGCHLD, nullptr));
}

namespace {

// The worker has all of the job's memory when it is stopped, and its parent then needs some.
void work_beside_stopped_worker(const std::function<void(pid_t)>& stop,
                                const std::function<void(pid_t)>& resume) {
  const Ends ready = make_pipe();
  const pid_t worker = start_child([&] {
    const volatile char* table = filled(kOverflow, 1);
    EXPECT(write(ready[1], "", 1) == 1);
    for (size_t at = 0;; at += kHalf) std::ignore = +table[at % kOverflow];
  });
  char byte = 0;
  EXPECT(read(ready[0], &byte, 1) == 1);
  for (int round = 0; round < 12; ++round) {
    usleep(100'000);
    stop(worker);
    usleep(50'000);
    EXPECT(munmap(filled(2 * kMiB, 2), 2 * kMiB) == 0);
    resume(worker);
  }
  EXPECT(kill(worker, SIGKILL) == 0 && status_of(worker) == SIGKILL);
}

void for_each_thread(pid_t process, const std::function<void(pid_t)>& visit) {
  const std::string threads = "/proc/" + std::to_string(process) + "/task";
  for (const auto& entry : std::filesystem::directory_iterator(threads))
    visit(std::stoi(entry.path().filename()));
}

}  // namespace

SCENARIO(stopped_worker) {
  const auto stop = [](pid_t worker) {
    EXPECT(kill(worker, SIGSTOP) == 0 && waitpid(worker, nullptr, WUNTRACED) == worker);
  };
  work_beside_stopped_worker(stop, [](pid_t worker) { EXPECT(kill(worker, SIGCONT) == 0); });
}

SCENARIO(debugged_worker) {
  const auto attach = [](pid_t thread) {
    await([&] { return ptrace(PTRACE_SEIZE, thread, nullptr, nullptr) == 0; });
    EXPECT(ptrace(PTRACE_INTERRUPT, thread, nullptr, nullptr) == 0);
  };
  const auto detach = [](pid_t thread) {
    await([&] { return ptrace(PTRACE_DETACH, thread, nullptr, nullptr) == 0; });
  };
  work_beside_stopped_worker([&](pid_t worker) { for_each_thread(worker, attach); },
                             [&](pid_t worker) { for_each_thread(worker, detach); });
}

// It goes on until its input ends.
SCENARIO(raw_protections_beside_faults) {
  char* table = evicted_table();
  const std::jthread reader([=](const std::stop_token& stop) {
    while (!stop.stop_requested()) EXPECT(holds(table, kOverflow, 1));
  });
  const std::jthread protector([=](const std::stop_token& stop) {
    const SystemCall call = from_library();
    for (long more = 0; !stop.stop_requested(); more ^= PROT_EXEC)
      call(SYS_mprotect, table, kOverflow, kReadWrite | more, 0, 0);
  });
  dprintf(STDOUT_FILENO, "ready %d\n", getpid());
  char byte = 0;
  EXPECT(read(STDIN_FILENO, &byte, 1) == 0);
}

// Each is attached, and all are alive at once.
SCENARIO(hundred_workers) {
  const char* table = evicted_table();
  const Ends end = make_pipe();
  std::vector<pid_t> workers(100);
  for (pid_t& worker : workers) {
    const Ends begun = make_pipe();
    worker = start_child([&] {
      char byte = 0;
      EXPECT(close(begun[0]) == 0 && close(begun[1]) == 0);
      EXPECT(close(end[1]) == 0 && read(end[0], &byte, 1) == 0 && holds(table, kHalf, 1));
    });
    // The agent's thread is there before it has attached, and the worker's own code runs after.
    char none = 0;
    EXPECT(close(begun[1]) == 0 && read(begun[0], &none, 1) == 0 && close(begun[0]) == 0);
    await([&] { return status_line(worker, "Threads:") == "2" || state_of(worker) == 'Z'; });
    // As a script that does not look at its parts' statuses.
    usleep(2000);
    if (state_of(worker) == 'Z') return;
  }
  dprintf(STDOUT_FILENO, "ready %d\n", getpid());
  char byte = 0;
  EXPECT(read(STDIN_FILENO, &byte, 1) == 0 && close(end[1]) == 0);
  for (const pid_t worker : workers) EXPECT(status_of(worker) == 0);
}

// It overflows for longer than the node puts up with memory that cannot leave.
SCENARIO(small_lock) {
  const pid_t locker = start_child([] {
    EXPECT(mlock(filled(3 * kMiB, 1), 3 * kMiB) == 0);
    pause_for_ever();
  });
  for (const auto end = Clock::now() + 7s; Clock::now() < end;) churn();
  EXPECT(kill(locker, SIGKILL) == 0 && status_of(locker) == SIGKILL);
}

int main(int count, char** arguments) {
  // A process that has such code shares no heap, so sharers load it later.
  if (has_raw_code() && count > 1 && std::strstr(arguments[1], "sharer") == nullptr) from_library();
  return run_scenario(count, arguments);
}
