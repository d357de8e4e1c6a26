// The kernel refers to pages that are being evicted, or they are not simply readable and writable.

#include <linux/mempolicy.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/uio.h>

#include <atomic>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <thread>
#include <utility>

#include "kit.h"

using namespace kit;  // NOLINT(google-build-using-namespace)

namespace {

/// What a pipe takes at its usual size.
constexpr size_t kHeldBytes = 16 * kHalf;

/// Has plain references to pages, as a direct read from NFS has.
class Holder {
 public:
  explicit Holder(char* memory) {
    const iovec pages{memory, kHeldBytes};
    EXPECT(pipe(ends_) == 0 && vmsplice(ends_[1], &pages, 1, 0) == kHeldBytes);
  }
  Holder(const Holder&) = delete;
  Holder& operator=(const Holder&) = delete;
  ~Holder() { EXPECT(close(ends_[0]) == 0 && close(ends_[1]) == 0); }

  bool sees(uint64_t tag) const {
    alignas(8) char seen[kHeldBytes];
    return read(ends_[0], seen, kHeldBytes) == kHeldBytes && holds(seen, kHeldBytes, tag);
  }

 private:
  int ends_[2] = {};
};

void evict(char* memory, size_t bytes) {
  madvise(memory, bytes, MADV_PAGEOUT);
  churn();
}

/// Quicker than `evict`, and not certain.
void evict_briefly(char* memory, size_t bytes) {
  madvise(memory, bytes, MADV_PAGEOUT);
  usleep(20'000);
}

std::jthread repeat(const std::function<void()>& step) {
  return std::jthread([=](const std::stop_token& stop) {
    for (; !stop.stop_requested(); usleep(100)) step();
  });
}

// The kernel passes over a new page until the processor that filled it has emptied its queue.
void unmap_for_swapping(SystemCall call, char* memory) {
  const int nodes[1] = {};
  syscall(SYS_move_pages, 0, 0, nullptr, nodes, nullptr, 0);
  EXPECT(call(SYS_madvise, memory, kHeldBytes, MADV_PAGEOUT, 0, 0) == 0);
}

/// Those for which /proc shows the flag.
std::vector<std::pair<char*, size_t>> mappings_with(const char* flag) {
  std::vector<std::pair<char*, size_t>> found;
  std::pair<char*, size_t> last;
  std::ifstream text("/proc/self/smaps");
  for (std::string line; std::getline(text, line);) {
    void* start = nullptr;
    void* end = nullptr;
    if (std::sscanf(line.c_str(), "%p-%p", &start, &end) == 2) {
      last = {static_cast<char*>(start), static_cast<char*>(end) - static_cast<char*>(start)};
    }
    if (line.starts_with("VmFlags:") && line.find(flag) != std::string::npos) {
      found.push_back(last);
    }
  }
  return found;
}

void expect_paged() { EXPECT(!is_job() || resident_bytes() < 24 * kMiB); }

void hold_while_evicting(bool clean) {
  char* memory = filled(4 * kHeldBytes, 1);
  if (clean) evict(memory, 4 * kHeldBytes);
  EXPECT(holds(memory, 4 * kHeldBytes, 1));
  // It starts and ends in the middle of one of the pager's pages for some of these.
  for (char* held : {memory + kHalf, memory + 2 * kHeldBytes}) {
    const Holder holder(held);
    evict(memory, 4 * kHeldBytes);
    fill(held, kHeldBytes, 2);
    evict(memory, 4 * kHeldBytes);
    EXPECT(holder.sees(2));
    evict(memory, 4 * kHeldBytes);
    EXPECT(holds(held, kHeldBytes, 2));
  }
}

// Every mapping is swapped again and again, the one that pages pass on their way out too.
void swap_all_while_evicting(bool holder_follows) {
  const SystemCall call = from_library();
  constexpr size_t kBytes = 4 * kHeldBytes;
  char* memory = map(2 * kBytes);
  char* clean = memory + kBytes;
  fill(clean, kBytes, 99);
  evict_briefly(clean, kBytes);
  std::vector<std::pair<char*, size_t>> mappings = mappings_with(" um ");
  if (!is_job()) mappings.emplace_back(memory, 2 * kBytes);
  const std::jthread kernel = repeat([&] {
    for (const auto& [start, bytes] : mappings) call(SYS_madvise, start, bytes, MADV_PAGEOUT, 0, 0);
  });
  for (uint64_t round = 1; round <= 60; ++round) {
    fill(memory, kBytes, round);
    // In every other round the held pages are clean.
    if (round % 2 == 0) evict_briefly(memory, kHeldBytes);
    const Holder holder(memory);
    evict_briefly(memory, 2 * kBytes);
    EXPECT(holds(memory, kBytes, round) && holds(clean, kBytes, 99));
    fill(memory, kHeldBytes, ~round);
    EXPECT(holder.sees(~round) || !holder_follows);
  }
}

// The agent's memory is all that a fork wipes here. Pages pass through it on their way out.
void read_the_agent_while_evicting(const std::function<ssize_t(const iovec&, char*)>& read_at) {
  constexpr size_t kBytes = 16 * kHeldBytes;
  char* memory = filled(kBytes, 1);
  churn();
  const auto mappings = mappings_with(" wf ");
  EXPECT(!is_job() || !mappings.empty());
  std::atomic<size_t> sweeps = 0;
  const auto sweep = [&](const std::stop_token& stop) {
    char seen[kHeldBytes];
    for (; !stop.stop_requested(); ++sweeps) {
      for (const auto& [start, bytes] : mappings) {
        // Each third of the staging area fills from its start. No read begins with a page.
        for (size_t at = 0; at < bytes; at += bytes < kMiB ? kHalf : 2 * kMiB) {
          read_at({seen, sizeof seen}, start + at + 8);
        }
      }
    }
  };
  const std::jthread readers[] = {std::jthread(sweep), std::jthread(sweep)};
  size_t absent = 0;
  for (uint64_t round = 2; round <= 60 || sweeps < 100 || (is_job() && absent < 40); ++round) {
    fill(memory, kBytes, round);
    // Once dirty, and once clean.
    for (int turn = 0; turn < 2; ++turn) {
      madvise(memory, kBytes, MADV_PAGEOUT);
      usleep(2000);
      absent += is_present(memory + kBytes / 2) ? 0 : 1;
      EXPECT(holds(memory, kBytes, round));
    }
  }
}

void share_after_halves_stayed(const std::function<int(char*)>& keep,
                               const std::function<int(char*)>& let_go) {
  constexpr size_t kBytes = 2 * kOverflow;
  constexpr size_t kStride = 601 * kHalf;
  char* table = filled(kBytes, 1);
  for (size_t at = 0; at < kBytes; at += kStride) {
    table[at] = *static_cast<volatile char*>(table + at);
    EXPECT(keep(table + at) == 0);
  }
  evict(table, kBytes);
  for (size_t at = 0; at < kBytes; at += kStride) EXPECT(let_go(table + at) == 0);
  const auto work = [&] { EXPECT(holds(table, kBytes, 1)); };
  const pid_t workers[] = {start_child(work), start_child(work)};
  for (const pid_t worker : workers) EXPECT(status_of(worker) == 0);
}

/// Copies of the descriptors that the agent's thread has for userfaultfds.
std::vector<int> agents_userfaultfds() {
  constexpr unsigned kOfThread = O_EXCL;
  std::vector<int> copies;
  for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
    const long thread = syscall(SYS_pidfd_open, std::stoi(task.path().filename()), kOfThread);
    for (const auto& file : std::filesystem::directory_iterator(task.path() / "fd")) {
      std::error_code closed;
      if (read_symlink(file, closed) != "anon_inode:[userfaultfd]") continue;
      copies.push_back(
          static_cast<int>(syscall(SYS_pidfd_getfd, thread, std::stoi(file.path().filename()), 0)));
    }
  }
  return copies;
}

void hide_scraps_and_read_them(size_t bytes, const std::function<void()>& meanwhile) {
  constexpr size_t kScrap = 16 * kHalf;
  std::vector<char*> scraps;
  while (scraps.size() < bytes / kScrap) {
    scraps.push_back(filled(kScrap, scraps.size() + 1));
    EXPECT(mprotect(scraps.back(), kScrap, PROT_NONE) == 0);
  }
  meanwhile();
  for (uint64_t tag = 0; char* scrap : scraps) {
    EXPECT(mprotect(scrap, kScrap, kReadWrite) == 0 && holds(scrap, kScrap, ++tag));
  }
}

// Read-ahead overshoots the end of each walk.
void walk_between_hidden_pieces(bool peeks) {
  constexpr size_t kBytes = 2 * kOverflow;
  constexpr size_t kStep = kMiB / 2;
  char* table = map(kBytes);
  for (size_t at = 0; at < kBytes; at += kStep) fill(table + at, kStep, 1 + at);
  EXPECT(mprotect(table, kBytes, PROT_NONE) == 0);
  churn();
  const auto count_hidden = [&] {
    size_t present = 0;
    for (size_t at = 0; at < kBytes; at += kHalf)
      present += at / kStep % 2 == 1 && is_present(table + at) ? 1 : 0;
    return present;
  };
  const size_t before = count_hidden();
  for (size_t at = 0; at < kBytes; at += 2 * kStep)
    EXPECT(mprotect(table + at, kStep, kReadWrite) == 0);
  for (size_t at = 0; at < kBytes; at += 2 * kStep) {
    char* window = table + at + kStep + kStep / 2;
    if (peeks) {
      EXPECT(mprotect(window, kHalf, PROT_READ) == 0);
      EXPECT(*reinterpret_cast<uint64_t*>(window + 800) ==
             word_of(1 + at + kStep, kStep / 16 + 100));
      EXPECT(mprotect(window, kHalf, PROT_NONE) == 0);
    }
    EXPECT(holds(table + at, kStep, 1 + at));
  }
  // Each peek brings in both halves of its page.
  EXPECT(count_hidden() <= before + (peeks ? kBytes / kStep : 0));
}

void protect_a_table(int protection) {
  char* table = filled(2 * kOverflow, 3);
  EXPECT(mprotect(table, 2 * kOverflow, protection) == 0);
  churn();
  if (protection == PROT_NONE) EXPECT(mprotect(table, 2 * kOverflow, PROT_READ) == 0);
  EXPECT(holds(table, 2 * kOverflow, 3));
  expect_paged();
  // The mapping is still one, or it could not grow.
  EXPECT(mremap(table, 2 * kOverflow, 3 * kOverflow, MREMAP_MAYMOVE) != MAP_FAILED);
}

}  // namespace

SCENARIO(workers_share_a_heap_that_had_locked_halves) {
  share_after_halves_stayed([](char* half) { return mlock(half, kHalf); },
                            [](char* half) { return munlock(half, kHalf); });
}

SCENARIO(workers_share_a_heap_that_had_halves_without_access) {
  share_after_halves_stayed([](char* half) { return mprotect(half, kHalf, PROT_NONE); },
                            [](char* half) { return mprotect(half, kHalf, kReadWrite); });
}

// As a daemon does that dies in the middle of an install, after which the program writes there.
SCENARIO(workers_share_a_heap_with_halves_that_the_node_has_not_heard_of) {
  std::map<char*, std::string> right;
  std::vector<int> userfaultfds;
  size_t installed = 0;
  const auto spoil = [&](char* half) {
    right[half].assign(half, kHalf);
    std::memset(half, 7, kHalf);
    return 0;
  };
  const auto install = [&](char* half) {
    if (userfaultfds.empty()) userfaultfds = agents_userfaultfds();
    uffdio_copy copy{.dst = reinterpret_cast<uintptr_t>(half),
                     .src = reinterpret_cast<uintptr_t>(right[half].data()),
                     .len = kHalf};
    for (const int fd : userfaultfds) installed += ioctl(fd, UFFDIO_COPY, &copy) == 0 ? 1 : 0;
    std::memcpy(half, right[half].data(), kHalf);
    return 0;
  };
  share_after_halves_stayed(spoil, install);
  EXPECT(!is_job() || installed > 0);
}

SCENARIO(agent_is_read_through_proc) {
  const int file = open("/proc/self/mem", O_RDONLY);
  EXPECT(file >= 0);
  read_the_agent_while_evicting([=](const iovec& to, char* from) {
    return pread(file, to.iov_base, to.iov_len, reinterpret_cast<off_t>(from));
  });
}

namespace {

// So does a scout that has seen the earlier mapping's page present.
void read_before_it_is_watched(bool fills_all) {
  constexpr size_t kMapped = 16 * kHalf;
  churn();
  char* memory = map(kMapped);
  char* read_early = memory + 5 * kHalf;
  char* written = fills_all ? memory : read_early;
  const size_t bytes = fills_all ? kMapped : kHalf;
  const int file = open("/proc/self/mem", O_RDONLY);
  EXPECT(file >= 0);
  const std::jthread reader([=](const std::stop_token& stop) {
    for (char byte = 0; !stop.stop_requested();)
      pread(file, &byte, 1, reinterpret_cast<off_t>(read_early));
  });
  for (uint64_t round = 1; round <= 5; ++round) {
    do {
      EXPECT(mmap(memory, kMapped, kReadWrite, kAnonymous | MAP_FIXED, -1, 0) == memory);
    } while (!is_present(read_early));
    fill(written, bytes, round);
    for (int tries = 0; is_job() && is_present(read_early); ++tries) {
      EXPECT(tries < 10'000 && madvise(memory, kMapped, MADV_PAGEOUT) == 0);
      usleep(1000);
    }
    EXPECT(holds(written, bytes, round));
  }
}

}  // namespace

SCENARIO(mapping_is_read_before_it_is_watched) { read_before_it_is_watched(true); }

SCENARIO(mapping_is_read_early_and_never_faults) { read_before_it_is_watched(false); }

SCENARIO(agent_is_read_by_system_call) {
  read_the_agent_while_evicting([](const iovec& to, char* from) {
    const iovec remote{from, to.iov_len};
    return process_vm_readv(getpid(), &to, 1, &remote, 1, 0);
  });
}

SCENARIO(pipe_holds_dirty_pages) { hold_while_evicting(false); }

SCENARIO(pipe_holds_clean_pages) { hold_while_evicting(true); }

// The kernel unmaps them for swapping, and keeps them for their holder's sake.
SCENARIO(pipe_holds_swapped_pages) {
  const SystemCall call = from_library();
  char* memory = filled(kHeldBytes, 1);
  for (uint64_t round = 2; round <= 21; ++round) {
    evict_briefly(memory, kHeldBytes);
    EXPECT(holds(memory, kHeldBytes, round - 1));
    // In every other round they are dirty.
    if (round % 2 == 0) fill(memory, kHeldBytes, ~round);
    const Holder holder(memory);
    unmap_for_swapping(call, memory);
    evict_briefly(memory, kHeldBytes);
    fill(memory, kHeldBytes, round);
    EXPECT(holder.sees(round));
  }
}

SCENARIO(keep_swapping_all) { swap_all_while_evicting(false); }

// On zram the kernel itself copies a page that is written on its way out, and leaves the holder.
SCENARIO(keep_swapping_held_pages) { swap_all_while_evicting(true); }

// Some forks come while a page is away, and must not leave the child a hole.
SCENARIO(fork_while_held_pages_are_put_back) {
  const SystemCall call = from_library();
  for (uint64_t round = 1; round <= 300; ++round) {
    char* memory = filled(kHeldBytes, round);
    const Holder holder(memory);
    madvise(memory, kHeldBytes, MADV_PAGEOUT);
    usleep(round * 3);
    const long child = round % 2 == 0 ? fork() : call(SYS_fork, nullptr, 0, 0, 0, 0);
    if (child == 0) _exit(holds(memory, kHeldBytes, round) ? 0 : 1);
    EXPECT(status_of(static_cast<pid_t>(child)) == 0 && holds(memory, kHeldBytes, round));
    EXPECT(munmap(memory, kHeldBytes) == 0);
  }
  churn();
}

SCENARIO(library_discards_while_held_pages_are_put_back) {
  const SystemCall call = from_library();
  char* memory = map(2 * kHeldBytes);
  char* kept = memory + kHeldBytes;
  for (uint64_t round = 1; round <= 600; ++round) {
    fill(memory, kHeldBytes, round);
    fill(kept, kHeldBytes, round);
    const Holder first(memory);
    const Holder second(kept);
    madvise(memory, 2 * kHeldBytes, MADV_PAGEOUT);
    usleep(round);
    EXPECT(call(SYS_madvise, memory, kHeldBytes, MADV_DONTNEED, 0, 0) == 0);
    fill(kept, kHeldBytes, ~round);
    EXPECT(holds(memory, kHeldBytes, 0) && first.sees(round) && second.sees(~round));
  }
  churn();
}

// One of the holders starts and ends in the middle of one of the pager's pages.
SCENARIO(half_a_page_that_was_held_leaves_later) {
  constexpr int kMaxTries = 1000;
  churn();
  char* memory = filled(4 * kHeldBytes, 1);
  {
    const Holder first(memory + kHalf);
    const Holder second(memory + 2 * kHeldBytes);
    evict(memory, 4 * kHeldBytes);
  }
  for (size_t at = 0; at < 4 * kHeldBytes && is_job(); at += kHalf) {
    for (int tries = 0; is_present(memory + at); ++tries) {
      EXPECT(tries < kMaxTries);
      evict_briefly(memory, 4 * kHeldBytes);
    }
  }
  EXPECT(holds(memory, 4 * kHeldBytes, 1));
}

// As a device does that has registered a buffer for reading only. The call pins its source, and
// then waits for its target. Only root may hold up the kernel's own faults.
SCENARIO(wait_with_a_clean_page_pinned) {
  const auto faults = static_cast<int>(syscall(SYS_userfaultfd, 0));
  char* target = map(kHeldBytes, kReadWrite, MAP_SHARED | MAP_ANONYMOUS);
  uffdio_api api{.api = UFFD_API};
  uffdio_register watch{.range = {reinterpret_cast<uintptr_t>(target), kHeldBytes},
                        .mode = UFFDIO_REGISTER_MODE_MISSING};
  EXPECT(ioctl(faults, UFFDIO_API, &api) == 0 && ioctl(faults, UFFDIO_REGISTER, &watch) == 0);
  char* source = filled(kHeldBytes, 1);
  evict(source, kHeldBytes);
  std::jthread device([=] {
    const iovec to{target, kHeldBytes};
    const iovec from{source, kHeldBytes};
    EXPECT(process_vm_readv(getpid(), &to, 1, &from, 1, 0) == kHeldBytes);
  });
  uffd_msg message{};
  EXPECT(read(faults, &message, sizeof message) == sizeof message);
  evict(source, kHeldBytes);
  fill(source, kHeldBytes, 2);
  EXPECT(close(faults) == 0);
  device.join();
  EXPECT(holds(target, kHeldBytes, 2));
}

SCENARIO(read_only_table) { protect_a_table(PROT_READ); }

SCENARIO(table_of_code) { protect_a_table(PROT_READ | PROT_EXEC); }

SCENARIO(table_of_writable_code) { protect_a_table(kReadWrite | PROT_EXEC); }

SCENARIO(table_without_access) { protect_a_table(PROT_NONE); }

SCENARIO(read_only_pages_take_no_write_as_they_leave) {
  char* memory = filled(kHeldBytes, 4);
  const int zeros = open("/dev/zero", O_RDONLY);
  const std::jthread evictor = repeat([=] { madvise(memory, kHeldBytes, MADV_PAGEOUT); });
  const auto refuses_writes = [=] {
    for (size_t at = 0; at < 20 * kHeldBytes; at += kHalf) {
      EXPECT(read(zeros, memory + at % kHeldBytes, 8) < 0 && errno == EFAULT);
    }
  };
  for (uint64_t round = 1; round <= 1000; ++round) {
    EXPECT(mprotect(memory, kHeldBytes, kReadWrite) == 0);
    fill(memory, kHeldBytes, round);
    EXPECT(mprotect(memory, kHeldBytes, PROT_READ) == 0);
    round % 20 == 0 ? in_child(refuses_writes) : refuses_writes();
    EXPECT(holds(memory, kHeldBytes, round));
  }
}

SCENARIO(walks_between_memory_without_access) { walk_between_hidden_pieces(false); }

SCENARIO(walks_beside_memory_that_had_access_for_a_moment) { walk_between_hidden_pieces(true); }

SCENARIO(locks_a_page_of_a_mapped_file) {
  char* file = map(kOverflow, PROT_READ, MAP_PRIVATE, make_file("file", kOverflow, 1));
  churn();
  char* page = file + kOverflow / 2;
  EXPECT(mlock(page, kHalf) == 0 && is_present(page));
  EXPECT(holds(file, kOverflow, 1) && is_present(page));
  EXPECT(!is_job() || resident_bytes() < 24 * kMiB);
}

// Each is too small to be worth evicting beforehand.
SCENARIO(scraps_without_access) { hide_scraps_and_read_them(2 * kOverflow, churn); }

SCENARIO(workers_keep_scraps_without_access) {
  std::vector<pid_t> workers(6);
  auto& hidden = *new (map(kHalf, kReadWrite, MAP_SHARED | MAP_ANONYMOUS)) std::atomic<size_t>(0);
  const auto await_others = [&] {
    for (++hidden; hidden < workers.size();) usleep(1000);
  };
  for (pid_t& worker : workers)
    worker = start_child([&] { hide_scraps_and_read_them(3 * kMiB + kMiB / 2, await_others); });
  for (const pid_t worker : workers) EXPECT(status_of(worker) == 0);
}

// Each guard shares a page of the node's with one of the two blocks beside it, in turn.
SCENARIO(blocks_lie_between_untouched_guards) {
  constexpr size_t kStride = 3 * kHalf;
  char* pool = map(kOverflow);
  for (size_t at = 0; at + kStride <= kOverflow; at += kStride)
    EXPECT(mprotect(pool + at, kHalf, PROT_NONE) == 0);
  for (uint64_t round = 0; round < 2; ++round) {
    for (size_t at = 0; at + kStride <= kOverflow; at += kStride) {
      EXPECT(holds(pool + at + kHalf, 2 * kHalf, round));
      fill(pool + at + kHalf, 2 * kHalf, round + 1);
    }
  }
  EXPECT(mprotect(pool, kOverflow, PROT_READ) == 0);
  for (size_t at = 0; at + kStride <= kOverflow; at += kStride)
    EXPECT(holds(pool + at, kHalf, 0) && holds(pool + at + kHalf, 2 * kHalf, 2));
}

// The node hears nothing of a raw mprotect.
SCENARIO(overflow_with_scraps_without_access) {
  constexpr size_t kScrap = 16 * kHalf;
  const SystemCall call = from_library();
  for (size_t bytes = 0; bytes < 2 * kOverflow; bytes += kScrap) {
    EXPECT(call(SYS_mprotect, filled(kScrap, 5), kScrap, PROT_NONE, 0, 0) == 0);
  }
}

// Under a cap of 8 MiB each has under half of it, and all together have more than the whole.
SCENARIO(overflow_together_without_access) {
  constexpr size_t kScrap = 16 * kHalf;
  const SystemCall call = from_library();
  for (int child = 0; child < 6; ++child) {
    start_child([call] {
      for (size_t bytes = 0; bytes < 3 * kMiB; bytes += kScrap) {
        EXPECT(call(SYS_mprotect, filled(kScrap, 5), kScrap, PROT_NONE, 0, 0) == 0);
      }
      pause();
    });
  }
  pause();
}

// It goes on until it is ended.
SCENARIO(overflow_with_clean_pages) {
  char* table = filled(kOverflow, 6);
  while (getpid() > 0) EXPECT(holds(table, kOverflow, 6));
}

SCENARIO(overflow_with_merging_asked_for) {
  char* table = filled(kOverflow, 6);
  from_library()(SYS_madvise, table, kOverflow, MADV_MERGEABLE, 0, 0);
  std::printf("ready %d\n", getpid());
  EXPECT(std::fflush(stdout) == 0 && std::getchar() == '\n');
  for (int pass = 0; pass < 4; ++pass) EXPECT(holds(table, kOverflow, 6));
}

// A system call that has a signal waiting does not sleep on a fault, but repeats it without end.
SCENARIO(long_call_with_a_signal_waiting) {
  char* source = filled(kOverflow, 7);
  char* target = filled(kOverflow, 8);
  EXPECT(std::signal(SIGALRM, [](int /*signal*/) {}) != SIG_ERR);
  const itimerval soon{.it_value = {.tv_usec = 5000}};
  EXPECT(setitimer(ITIMER_REAL, &soon, nullptr) == 0);
  const iovec from{source, kOverflow};
  const iovec to{target, kOverflow};
  EXPECT(process_vm_writev(getpid(), &from, 1, &to, 1, 0) == kOverflow);
  EXPECT(holds(target, kOverflow, 7));
}

// A migration passes over such a page in silence. Only memory that once fitted has huge pages.
SCENARIO(pipe_holds_a_huge_page_without_its_head) {
  constexpr size_t kHuge = 2 * kMiB;
  char* memory = map(2 * kHuge);
  memory += -reinterpret_cast<uintptr_t>(memory) % kHuge;
  madvise(memory, kHuge, MADV_HUGEPAGE);
  fill(memory, kHuge, 1);
  EXPECT(munmap(memory, 2 * kHalf) == 0);
  char* held = memory + kHuge / 2;
  const Holder holder(held);
  churn();
  evict(held, kHeldBytes);
  fill(held, kHeldBytes, 2);
  EXPECT(holder.sees(2));
}

SCENARIO(held_pages_keep_their_mapping_as_it_was) {
  constexpr size_t kBytes = 8 * kHeldBytes;
  char* memory = filled(kBytes, 1);
  const uint64_t first_node = 1;
  const bool has_policy = syscall(SYS_mbind, memory, kBytes, MPOL_BIND, &first_node, 2, 0) == 0;
  char* held = memory + 3 * kHeldBytes;
  const Holder holder(held);
  EXPECT(mprotect(memory, kBytes, kReadWrite | PROT_EXEC) == 0);
  churn();
  evict(memory, kBytes);
  int policy = MPOL_BIND;
  EXPECT(!has_policy || syscall(SYS_get_mempolicy, &policy, nullptr, 0, held, MPOL_F_ADDR) == 0);
  EXPECT(policy == MPOL_BIND);
  EXPECT(std::ranges::any_of(mappings_with(" ex"), [&](const auto& mapping) {
    return mapping.first <= held && held < mapping.first + mapping.second;
  }));
  EXPECT(holds(memory, kBytes, 1));
  // It is watched again, or it would read as zeros once it has left.
  fill(held, kHeldBytes, 2);
  EXPECT(holder.sees(2));
  for (int tries = 0; is_job() && is_present(held); ++tries) {
    EXPECT(tries < 1000);
    evict_briefly(memory, kBytes);
  }
  EXPECT(holds(held, kHeldBytes, 2));
}
