// A job that writes and reads stamped cells, and records every access. It does not know what a
// read should give.

#include <sys/mman.h>
#include <sys/time.h>
#include <sys/wait.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <filesystem>
#include <memory>
#include <random>
#include <span>
#include <thread>
#include <vector>

#include "agent/base/system.h"
#include "held_mutexes.h"
#include "job_record.h"
#include "looks.h"
#include "odd_calls.h"
#include "pinned_writes.h"
#include "self_checks.h"

namespace promises {
namespace {

constexpr uint32_t kCellsInMib = (1 << 20) / sizeof(Cell);
constexpr uint32_t kCellsInPage = 8192 / sizeof(Cell);
constexpr uint32_t kRoundAccesses = 500;
constexpr uint64_t kHot = 64 * uint64_t{kCellsInPage};
constexpr uint32_t kOrphan = UINT32_MAX;  // Its process number.
// A program that has such a call gets no lines, so the probes run in a build without.
constexpr bool kMakesRawForks = RAW_FORKS;

struct Options {
  std::string record;
  uint64_t seed = 1;
  uint32_t heap_mib = 24;
  uint32_t threads = 1;
  uint32_t write_percent = 0;
  uint32_t rounds = UINT32_MAX;
  double seconds = 3600;
  bool reshape = false;
  uint32_t discard_kib = 256;
  bool page_out = false;
  bool hurry = false;
  bool timed = false;
  bool compressible = false;
  bool thorough = false;
  bool remap = false;
  bool shifted = false;
  bool executable = false;
  bool pinned = false;
  bool orphan = false;
  bool light = false;
  bool sparse = false;
  bool probe = false;
  bool poke = false;
  bool short_code = false;
  bool signals = false;
  bool truncate = false;
  bool empty = false;
  bool hide = false;
  bool move = false;
  bool kill_children = false;
  bool robust = false;
  bool odd_calls = false;
  bool long_write = false;
  bool free = false;
  bool sleeper = false;
  bool own_code = false;
  bool crashes = false;
  bool last_change = false;
  uint32_t grow_mib = 0;
  uint32_t pool = 0;
  uint32_t spare_mib = 0;
  std::string rewrite;
  std::string outsider;
  std::string nap_until;
  std::string load;
  std::vector<std::string> map;
};

std::span<Cell> map_cells(void* at, size_t cells, int protection, int flags, int fd) {
  void* start = mmap(at, cells * sizeof(Cell), protection, flags, fd, 0);
  require(start != MAP_FAILED, "mmap");
  return {static_cast<Cell*>(start), cells};
}

// An existing file keeps its inode.
void stamp_file(const std::string& path, uint32_t mib, uint64_t stamp) {
  const int fd = open(path.c_str(), O_WRONLY | O_CREAT, 0644);
  for (uint32_t number = 0; number < mib * kCellsInMib; ++number) {
    const Cell cell = stamped(stamp, number);
    require(write(fd, &cell, sizeof cell) == sizeof cell, path.c_str());
  }
  close(fd);
}

void set_alarm_mask(int how) {
  sigset_t alarm;
  sigemptyset(&alarm);
  sigaddset(&alarm, SIGALRM);
  pthread_sigmask(how, &alarm, nullptr);
}

void set_alarm() {
  const itimerval once{.it_value = {.tv_usec = 500}};
  setitimer(ITIMER_REAL, &once, nullptr);
}

class Job {
 public:
  explicit Job(const Options& options)
      : options_(options), record_(options.record), random_(options.seed) {
    const size_t cells = size_t{options.heap_mib} * kCellsInMib;
    const size_t spare = size_t{options.spare_mib} * kCellsInMib;
    regions_.push_back(map_zeros(nullptr, shift() + cells + spare).subspan(shift(), cells));
    prepare_pins();
    if (options.crashes && random_() % 2 == 0) allow_cores();
    if (options.robust) mutexes_ = std::make_unique<HeldMutexes>(options.threads);
    for (const auto& path : options.map) regions_.push_back(map_file(path));
  }

  void run() {
    record_.mark(Act::start);
    note_files();
    fill();
    if (options_.sleeper) sleeper_ = std::make_unique<Sleeper>();
    if (!options_.nap_until.empty()) nap();
    if (options_.signals) take_signals();
    if (options_.pool > 0) run_pool();
    const uint64_t end = now_us() + static_cast<uint64_t>(options_.seconds * 1e6);
    for (uint32_t round = 0; round < options_.rounds && now_us() < end; ++round) {
      options_.page_out ? page_out() : scatter();
      if (options_.grow_mib > 0 && !has_grown_ && random_() % 8 == 0) beside_readers(&Job::grow);
      if (options_.remap) options_.long_write ? remap_beside_long_write() : remap();
      if (options_.odd_calls) beside_readers(&Job::make_odd_calls);
      if (options_.free) beside_readers(&Job::free_and_reuse);
      look_at_itself();
      if (round < 8 && !options_.load.empty() && options_.load == options_.rewrite &&
          random_() % 4 == 0) {
        stamp_file(options_.load, options_.heap_mib, random_());  // The heap must not change.
      }
      if (!options_.reshape) continue;
      if (options_.probe) beside_readers(&Job::discard_under_probes);
      discard();
      if (options_.move) move_heap();
      if (options_.hide) hide_halves();
      if (round % 4 == 0) options_.probe ? beside_readers(&Job::fork_child) : fork_child();
    }
    finish();
  }

 private:
  std::span<Cell> heap() const { return regions_[0]; }
  // A signal handler or a long write reads the heap's last eighth, so nothing changes that.
  uint32_t changing_cells() const {
    return heap().size() / 8 * (options_.signals || options_.long_write ? 7 : 8);
  }
  uint32_t shift() const { return options_.shifted ? 1 : 0; }
  Length length() const { return options_.short_code ? Length::three_bytes : Length::seven_bytes; }

  void prepare_pins() {
    if (options_.pinned) pins_ = std::make_unique<PinnedWrites>();
  }

  std::span<Cell> map_zeros(void* at, size_t cells) const {
    const int protection = PROT_READ | PROT_WRITE | (options_.executable ? PROT_EXEC : 0);
    const int flags = MAP_PRIVATE | MAP_ANONYMOUS | (at != nullptr ? MAP_FIXED : 0);
    return map_cells(at, cells, protection, flags, -1);
  }

  std::span<Cell> map_file(const std::string& path) {
    const int fd = open(path.c_str(), O_RDONLY);
    const size_t cells = std::filesystem::file_size(path) / sizeof(Cell);
    const int flags = random_() % 2 == 0 ? MAP_SHARED : MAP_PRIVATE;
    const auto region = map_cells(nullptr, cells, PROT_READ, flags, fd);
    close(fd);
    return region;
  }

  void note(const Entry& act) const {
    Entry entry = act;
    entry.process = process_;
    record_.append({&entry, 1});
  }

  void note(Call call, uint64_t result) const {
    note({.stamp = result, .cell = static_cast<uint32_t>(call), .act = Act::call});
  }

  void note_if_paged(uint16_t region, Act act) const {
    note({.stamp = is_paged(regions_[region][0]) ? 1U : 0U, .region = region, .act = act});
  }

  void note_files() const {
    for (size_t region = 1; region < regions_.size(); ++region) note_if_paged(region, Act::map);
  }

  uint64_t clock() const { return options_.hurry && !options_.timed ? 0 : now_us(); }

  static uint32_t usual_word(uint32_t cell) { return noise(cell, 1) % Cell().size(); }

  // With `poke`, a cell has the stamp of its usual word.
  Entry read(uint16_t region, uint32_t cell) const {
    const uint64_t began = clock();
    Cell seen = regions_[region][cell];
    if (options_.poke && seen[usual_word(cell)] != 0) {
      seen = stamped(seen[usual_word(cell)] ^ noise(cell, usual_word(cell)), cell);
    }
    const auto wait = static_cast<uint32_t>(clock() - began);
    return {began, stamp_of(seen, cell), cell, wait, process_, region, Act::read};
  }

  // A cell's probes mostly go to one word, so that they meet the lines of earlier ones.
  Entry look(uint16_t region, uint32_t cell, uint64_t draw) const {
    if (!options_.probe) return read(region, cell);
    const uint32_t word =
        draw % 4 == 0 && !options_.poke ? draw / 4 % Cell().size() : usual_word(cell);
    const uint64_t began = clock();
    const uint64_t stamp = probe(regions_[region][cell], cell, word, length());
    const auto wait = static_cast<uint32_t>(clock() - began);
    return {began, stamp, cell, wait, process_, region, Act::read};
  }

  uint64_t stamp_for(uint32_t cell, uint64_t draw) const {
    if (options_.probe) return draw & kPlainMask;
    // One write in 64 is of another kind, so that pages pass between the ways of keeping them.
    if ((options_.light || options_.sparse) && draw >> 58 != 0) {
      const bool is_sparse = options_.sparse && (!options_.light || cell / 64 % 4 == 0);
      return (draw & ~kKindMask) | (is_sparse ? kSparse : kLight);
    }
    return options_.compressible ? draw | kCompressible : draw & ~kCompressible;
  }

  Entry write(uint32_t cell, uint64_t draw) const {
    const uint64_t stamp = stamp_for(cell, draw);
    const Cell content = stamped(stamp, cell);
    const uint64_t began = clock();
    if (pins_) {
      pins_->write(heap()[cell], content);
    } else if (options_.odd_calls && draw % 16 == 0 && !is_static()) {
      write_as_debugger(heap()[cell], content);
    } else {
      heap()[cell] = content;
    }
    return {began, stamp, cell, static_cast<uint32_t>(clock() - began), process_, 0, Act::write};
  }

  Entry poke(uint32_t cell, uint64_t draw) const {
    const uint64_t stamp = stamp_for(cell, draw);
    hot_store(heap()[cell][usual_word(cell)], stamp ^ noise(cell, usual_word(cell)), length());
    return {clock(), stamp, cell, 0, process_, 0, Act::write};
  }

  void write_all() {
    for (uint32_t cell = 0; cell < heap().size(); ++cell) note(write(cell, random_()));
  }

  void read_all() const {
    for (uint32_t cell = 0; cell < heap().size(); ++cell) note(read(0, cell));
  }

  void fill() {
    if (options_.load.empty()) {
      if (options_.spare_mib == 0) write_all();
      return;
    }
    const int fd = open(options_.load.c_str(), O_RDONLY);
    const auto bytes = static_cast<ssize_t>(heap().size_bytes());
    require(pread(fd, heap().data(), bytes, 0) == bytes, "load");
    close(fd);
  }

  // Thread t has the cells t, t + threads, and so on. A quarter of the accesses go to a few pages.
  void scatter_as(uint32_t thread, uint64_t seed, uint32_t cells, uint32_t write_percent) const {
    std::mt19937_64 random(seed);
    std::array<Entry, kRoundAccesses> accesses;
    for (size_t count = 0; Entry & access : accesses) {
      auto region = static_cast<uint16_t>(random() % 2 == 0 ? 0 : random() % regions_.size());
      const uint64_t size = region == 0 ? cells : regions_[region].size();
      const uint64_t range = random() % 4 == 0 ? kHot : size;
      uint32_t cell = random() % (range / options_.threads) * options_.threads + thread;
      if (options_.probe && count > 8 && random() % 4 == 0) {
        const Entry& earlier = accesses[count - 1 - random() % std::min<size_t>(count, 32)];
        std::tie(region, cell) = std::tie(earlier.region, earlier.cell);
      }
      const bool writes = region == 0 && random() % 100 < write_percent;
      access = !writes         ? look(region, cell, options_.probe ? random() : 0)
               : options_.poke ? poke(cell, random())
                               : write(cell, random());
      // Or its old lines would have left the cache before the page left memory.
      if (writes && options_.probe && !options_.poke) evict(heap()[cell]);
      if (!options_.hurry) note(access);
      ++count;
    }
    if (options_.hurry) record_.append(accesses);
  }

  // The threads use the mapped files and the heap's first `cells`.
  std::vector<std::jthread> start_threads(uint32_t cells, uint32_t write_percent) {
    std::vector<std::jthread> threads;
    threads.reserve(options_.threads);
    for (uint32_t thread = 0; thread < options_.threads; ++thread) {
      threads.emplace_back([=, this, seed = random_()] {
        if (options_.signals) set_alarm_mask(SIG_UNBLOCK);
        scatter_as(thread, seed, cells, write_percent);
      });
    }
    return threads;
  }

  void scatter() {
    start_threads(changing_cells(), options_.write_percent);
    if (mutexes_) abandon_mutexes();
  }

  // Threads read the heap's first half meanwhile.
  void beside_readers(void (Job::*change)()) {
    const auto readers = start_threads(heap().size() / 2, 0);
    (this->*change)();
  }

  // Each thread exits with a mutex locked, whose page has had every chance to leave.
  void abandon_mutexes() {
    std::vector<std::jthread> threads;
    threads.reserve(options_.threads);
    for (uint32_t thread = 0; thread < options_.threads; ++thread) {
      threads.emplace_back([this, thread, seed = random_()] {
        mutexes_->hold(thread);
        scatter_as(thread, seed, changing_cells(), options_.write_percent);
        mutexes_->evict(thread);
        usleep(seed % 2000);
      });
    }
    threads.clear();
    for (uint32_t thread = 0; thread < options_.threads; ++thread) {
      const auto result = static_cast<uint64_t>(mutexes_->inherit(thread));
      note({.stamp = result, .cell = thread, .act = Act::inherit});
      mutexes_->evict(thread);
    }
  }

  // The handler interrupts threads anywhere, and probes too.
  void take_signals() const {
    static const Job* job = this;
    set_alarm_mask(SIG_BLOCK);
    std::signal(SIGALRM, [](int /*signal*/) {
      const int error = errno;
      const uint64_t draw = noise(now_us(), 1);
      const uint32_t first = job->changing_cells();
      job->note(job->look(0, first + draw % (job->heap().size() - first), draw >> 32));
      set_alarm();
      errno = error;
    });
    set_alarm();
  }

  // The process comes to need more than its node has.
  void grow() {
    const bool was_paged = is_paged(heap()[0]);
    const auto more = map_zeros(nullptr, size_t{options_.grow_mib} * kCellsInMib);
    for (uint32_t cell = 0; cell < more.size(); cell += 2) more[cell] = stamped(1, cell);
    note({.stamp = !was_paged && is_paged(heap()[0]) ? 1U : 0U, .act = Act::grow});
    has_grown_ = true;
  }

  // Lends version after version of the same pages, so that a late packet can carry an old one.
  void page_out() {
    write_all();
    require(madvise(heap().data(), heap().size_bytes(), MADV_PAGEOUT) == 0, "madvise");
    std::this_thread::sleep_for(std::chrono::milliseconds(40));
    read_all();
  }

  // At times a file is rewritten, either while it is mapped or between its mappings.
  void remap() {
    uint16_t region = 0;
    for (const std::string& path : options_.map) {
      ++region;
      const uint64_t when = path == options_.rewrite ? random_() % 16 : UINT64_MAX;
      if (when >= 12 && when < 16 && options_.truncate) truncate(region);
      if (when == 0) {
        rewrite(region);
        scatter();
      }
      require(munmap(regions_[region].data(), regions_[region].size_bytes()) == 0, "munmap");
      if (when == 1 || when == 2) rewrite(region);
      regions_[region] = map_file(path);
    }
  }

  void remap_beside_long_write() {
    constexpr uint32_t kCells = 64;
    const uint32_t first = heap().size() - kCells;
    LongWrite call(heap().subspan(first));
    remap();
    uint32_t cell = first;
    for (Cell seen{}; call.take(seen); ++cell) note({.stamp = stamp_of(seen, cell), .cell = cell});
    note(Call::long_write, heap().size() - cell);
  }

  // The first cell and the size of a range in the heap's second half, with a few fresh writes.
  std::pair<uint32_t, uint32_t> used_range() {
    const uint32_t half = heap().size() / 2;
    const uint32_t size = 2 * (1 + random_() % 32);
    const uint32_t first = half + 2 * (random_() % ((changing_cells() - half - size) / 2));
    for (int touch = 0; touch < 3; ++touch) note(write(first + random_() % size, random_()));
    return {first, size};
  }

  // Each is on a range of its own, of which some pages have just been written and some evicted.
  void make_odd_calls() {
    for (int step = 0; step < 4; ++step) {
      const auto [first, size] = used_range();
      evict(heap()[first + random_() % size]);
      make_odd_call(first, heap().subspan(first, size));
      for (uint32_t cell = first; cell < first + size; ++cell) note(read(0, cell));
    }
  }

  void make_odd_call(uint32_t first, std::span<Cell> cells) {
    const uint64_t which = random_() % 16;
    const uint32_t some = first + random_() % cells.size();
    if (which < 4) {
      note(Call::lock, error_of(mlock(cells.data(), cells.size_bytes())));
      note(write(some, random_()));
      note(Call::unlock, error_of(munlock(cells.data(), cells.size_bytes())));
    } else if (which < 10) {
      require(mprotect(cells.data(), cells.size_bytes(), PROT_READ) == 0, "mprotect");
      evict(heap()[some]);
      if (which < 7) note(read(0, some));
      note(Call::store_to_read_only, store_by_kernel(heap()[some]));
      require(mprotect(cells.data(), cells.size_bytes(), PROT_READ | PROT_WRITE) == 0, "mprotect");
    } else if (which < 14) {
      note(Call::map_over_limit, map_over_limit(cells));
    } else if (which < 15) {
      note(Call::spawn, status_of_true());
    } else {
      fork_wiped(first, cells);
    }
  }

  void fork_wiped(uint32_t first, std::span<Cell> cells) {
    wait_for_child();
    require(madvise(cells.data(), cells.size_bytes(), MADV_WIPEONFORK) == 0, "madvise");
    if (start_child()) {
      note({.stamp = cells.size(), .cell = first, .act = Act::discard});
      for (uint32_t cell = first - 2; cell < first + cells.size() + 2; ++cell) note(read(0, cell));
      note({.act = Act::done});
      _exit(0);
    }
    require(madvise(cells.data(), cells.size_bytes(), MADV_KEEPONFORK) == 0, "madvise");
  }

  // As an allocator does. At times the cells are a ring's buffer meanwhile.
  void free_and_reuse() {
    for (int step = 0; step < 16; ++step) {
      const auto [first, size] = used_range();
      const auto cells = heap().subspan(first, size);
      if (pins_ && random_() % 2 == 0) pins_->hold(cells);
      require(madvise(cells.data(), cells.size_bytes(), MADV_FREE) == 0, "madvise");
      note({.stamp = size, .cell = first, .act = Act::free});
      for (int touch = 0; touch < 3; ++touch) {
        note(write(first + random_() % size, random_()));
        evict(cells[random_() % size]);
      }
      if (pins_) pins_->release();
      for (uint32_t cell = first; cell < first + size; ++cell) note(read(0, cell));
    }
  }

  // The file is cut under its mapping, and then written in full.
  void truncate(uint16_t region) {
    wait_for_child();
    const uint32_t cells = regions_[region].size();
    const uint32_t left = options_.empty ? 0 : 2 * (random_() % (cells / 2));
    if (!options_.outsider.empty()) {
      ask_outsider(options_.outsider, kZeros);
    } else if (options_.empty) {
      require(close(open(options_.rewrite.c_str(), O_RDONLY | O_TRUNC)) == 0, "open");
    } else {
      std::filesystem::resize_file(options_.rewrite, left * sizeof(Cell));
    }
    note({.cell = left, .region = region, .act = Act::truncate});
    read_changed(region, regions_[region].size());
    rewrite(region);
    scatter();
  }

  void read_changed(uint16_t region, uint32_t cells) {
    for (int step = 0; step < 100; ++step) {
      const uint32_t cell = random_() % (step % 2 == 0 ? cells : kHot);
      note({.stamp = read_by_kernel(regions_[region][cell], cell), .cell = cell, .region = region});
    }
  }

  // The process, or a child, has its only file changed, reads cells that are likely to be resident,
  // and leaves at once in one of several ways.
  void leave_after_change() {
    if (random_() % 3 == 0 && !start_child()) {
      waitpid(child_, nullptr, 0);  // As a script that ignores a step's status.
      return;
    }
    read_changed(1, kHot);
    const uint64_t stamp = options_.empty ? kZeros : random_() & kPlainMask;
    note({.region = 1, .act = Act::ask});
    ask_outsider(options_.outsider, stamp);
    note({.stamp = stamp, .region = 1, .act = options_.empty ? Act::truncate : Act::rewrite});
    read_changed(1, kHot);
    note({.began_us = now_us(), .act = Act::done});
    const uint64_t way = random_() % 4;
    if (way == 0) munmap(regions_[1].data(), regions_[1].size_bytes());
    if (way == 1) execlp("true", "true", nullptr);
    if (way == 2) std::exit(0);
    _exit(0);
  }

  void nap() const {
    while (!std::filesystem::exists(options_.nap_until)) usleep(100'000);
  }

  void look_at_itself() {
    if (sleeper_) note({.stamp = sleeper_->wake_ups(), .act = Act::wake});
    if (options_.own_code) note({.stamp = changed_code_bytes(), .act = Act::code});
    if (options_.crashes) crash_child();
  }

  // What the child's core file has, as soon as it has ended, is recorded as that child's reads.
  void crash_child() {
    wait_for_child();
    if (start_child()) {
      scatter();
      beside_readers(&Job::crash);
    }
    int status = 0;
    require(waitpid(child_, &status, 0) == child_, "waitpid");
    if (WTERMSIG(status) != SIGABRT) _exit(128 + WTERMSIG(status));
    const Core core(std::exchange(child_, 0));
    std::vector<Entry> seen{{.stamp = core.exists() ? 1U : 0U, .act = Act::crash}};
    for (uint32_t cell = 0; core.exists() && cell < heap().size(); ++cell) {
      seen.push_back({.stamp = core.stamp_at(heap()[cell], cell), .cell = cell});
    }
    seen.push_back({.act = Act::done});
    for (Entry& entry : seen) entry.process = children_;
    record_.append(seen);
  }

  [[noreturn]] void crash() {
    usleep(random_() % 2000);
    allow_cores();
    std::abort();
  }

  // The file keeps its size and time.
  void rewrite(uint16_t region) {
    wait_for_child();
    const uint64_t stamp = random_() & (options_.probe ? kPlainMask : UINT64_MAX);
    const auto time = std::filesystem::last_write_time(options_.rewrite);
    stamp_file(options_.rewrite, regions_[region].size() / kCellsInMib, stamp);
    std::filesystem::last_write_time(options_.rewrite, time);
    note({.stamp = stamp, .region = region, .act = Act::rewrite});
  }

  // Makes addresses recur. The range may start or end in the middle of an 8 KB page.
  void discard() {
    const uint32_t cells = 2 * (1 + random_() % (options_.discard_kib / 4));
    discard(shift() + 2 * (random_() % ((changing_cells() - cells) / 2)), cells);
  }

  void discard_under_probes() {
    constexpr uint32_t kCells = 16;
    const uint32_t half = heap().size() / 2;
    for (int step = 0; step < 4; ++step) {
      const uint32_t first = half + shift() + 2 * (random_() % ((changing_cells() - half) / 2 - 9));
      for (uint32_t cell = first; cell < first + kCells; ++cell) note(look(0, cell, 1));
      discard(first, kCells);
      for (uint32_t cell = first; cell < first + kCells; ++cell) note(look(0, cell, 1));
    }
  }

  void discard(uint32_t first, uint32_t cells) {
    if (random_() % 2 == 0 && !options_.move) {  // mremap takes only one mapping.
      map_zeros(&heap()[first], cells);
    } else {
      require(madvise(&heap()[first], cells * sizeof(Cell), MADV_DONTNEED) == 0, "madvise");
    }
    note({.stamp = cells, .cell = first, .act = Act::discard});
  }

  // As realloc does with a large block, which grows and shrinks again.
  void move_heap() {
    const size_t bytes = heap().size_bytes();
    void* start = mremap(heap().data(), bytes, 2 * bytes, MREMAP_MAYMOVE);
    require(start != MAP_FAILED && mremap(start, 2 * bytes, bytes, 0) == start, "mremap");
    regions_[0] = {static_cast<Cell*>(start), heap().size()};
    note({.act = Act::move});
  }

  // Half of each of some 8 KB pages is without access while the page is told to leave.
  void hide_halves() {
    for (int step = 0; step < 20; ++step) {
      const uint32_t cell = 2 * (random_() % (changing_cells() / 2));
      note(write(cell, random_()));
      require(mprotect(&heap()[cell], 2 * sizeof(Cell), PROT_NONE) == 0, "mprotect");
      evict(heap()[cell]);
      require(mprotect(&heap()[cell], 2 * sizeof(Cell), PROT_READ | PROT_WRITE) == 0, "mprotect");
    }
  }

  // Returns true in the child.
  bool start_child() {
    const uint64_t seed = random_();
    note({.stamp = ++children_, .act = Act::fork});
    child_ = fork();
    require(child_ >= 0, "fork");
    if (child_ > 0) return false;
    process_ = children_;
    children_ = process_ << 16U;  // Only a pool's workers have children.
    random_.seed(seed);
    prepare_pins();
    if (options_.signals) set_alarm();
    return true;
  }

  // Between forks the parent changes some cells, so that its workers' heaps are not quite the same.
  void run_pool() {
    std::vector<pid_t> workers;
    for (uint32_t worker = 0; worker < options_.pool; ++worker) {
      if (options_.hide) hide_halves();
      if (start_child()) work_in_pool();
      workers.push_back(child_);
      write_few();
    }
    for (const pid_t worker : workers) {
      child_ = worker;
      wait_for_child();
    }
  }

  void write_few() {
    for (int step = 0; step < 3; ++step) note(write(random_() % changing_cells(), random_()));
  }

  // It counts if the page is shared both before and after. Zeros may be the kernel's one page.
  void read_shared() {
    const auto cell = first_shared(heap());
    if (!cell) return;
    const Entry entry = read(0, *cell);
    note(entry);
    note({.stamp = entry.stamp != 0 && first_shared(heap().subspan(*cell, 1)), .act = Act::share});
  }

  // It mostly reads the heap that it has inherited, and changes it now and then.
  [[noreturn]] void work_in_pool() {
    const uint64_t end = now_us() + static_cast<uint64_t>(options_.seconds * 1e6);
    while (now_us() < end) {
      read_shared();
      start_threads(changing_cells(), 0);
      const uint64_t change = random_() % 16;
      if (change < 3) write_few();
      if (change == 3) discard();
      if (change == 4) beside_readers(&Job::fork_child);
    }
    wait_for_child();
    read_all();
    note({.act = Act::done});
    _exit(0);
  }

  // The child works on its copy of the heap while the parent changes the original.
  void fork_child() {
    wait_for_child();
    if (!start_child()) {
      if (options_.kill_children && random_() % 2 == 0) kill_child();
      return;
    }
    scatter();
    discard();
    scatter();
    if (options_.thorough && random_() % 4 == 0) read_all();
    note({.act = Act::done});
    _exit(0);
  }

  // As a pool does with a worker that it no longer needs, at any moment from the fork on.
  void kill_child() {
    usleep(random_() % (1U << random_() % 16));
    require(kill(child_, SIGKILL) == 0 && waitpid(child_, nullptr, 0) == child_, "kill");
    note({.stamp = children_, .act = Act::kill});
    child_ = 0;
  }

  void wait_for_child() {
    int status = 0;
    if (child_ > 0) require(waitpid(child_, &status, 0) == child_, "waitpid");
    if (status != 0) _exit(WIFSIGNALED(status) ? 128 + WTERMSIG(status) : WEXITSTATUS(status));
    child_ = 0;
  }

  // The child of a raw fork has no agent. It reads for a second, after the command has exited.
  void leave_orphan() {
    note({.stamp = kOrphan, .act = Act::fork});
    const long child = kMakesRawForks ? pagelend::agent::system_call(SYS_clone, SIGCHLD) : -1;
    require(child >= 0, "clone");
    if (child > 0) return;
    process_ = kOrphan;
    for (int step = 0; step < 100; ++step) {
      usleep(10'000);
      note(read(0, random_() % heap().size()));
    }
    note({.act = Act::done});
    _exit(0);
  }

  void finish() {
    wait_for_child();
    if (options_.crashes && options_.grow_mib > 0 && !has_grown_) grow();
    read_all();
    look_at_itself();
    if (options_.orphan) leave_orphan();
    if (options_.last_change) leave_after_change();
    record_.mark(Act::done);
  }

  const Options& options_;
  Record record_;
  std::mt19937_64 random_;
  std::vector<std::span<Cell>> regions_;
  std::unique_ptr<PinnedWrites> pins_;
  std::unique_ptr<HeldMutexes> mutexes_;
  std::unique_ptr<Sleeper> sleeper_;
  bool has_grown_ = false;
  uint32_t process_ = 0;
  uint32_t children_ = 0;
  pid_t child_ = 0;
};

}  // namespace
}  // namespace promises

int main(int argc, char** argv) try {
  promises::Options options;
  CLI::App app;
  app.require_subcommand(1);

  auto* run = app.add_subcommand("run", "Fill the heap, use it at random, then read all of it");
  run->add_option("--record", options.record)->required();
  run->add_option("--seed", options.seed);
  run->add_option("--heap-mib", options.heap_mib);
  run->add_option("--threads", options.threads);
  run->add_option("--write-percent", options.write_percent);
  run->add_option("--rounds", options.rounds, "Of 500 accesses a thread");
  run->add_option("--seconds", options.seconds, "Start no round after this");
  run->add_flag("--reshape", options.reshape, "Fork, and unmap or discard parts of the heap");
  run->add_option("--discard-kib", options.discard_kib, "The most at a time");
  run->add_flag("--thorough", options.thorough, "Some children read all of their heap");
  run->add_flag("--hurry", options.hurry, "Time nothing, and record at the end of each round");
  run->add_flag("--timed", options.timed, "Time each access even in a hurry");
  run->add_flag("--compressible", options.compressible, "Write cells that can be compressed");
  run->add_flag("--remap", options.remap, "Map the files again after each round");
  run->add_option("--rewrite", options.rewrite, "At times rewrite this file, mapped or loaded");
  run->add_flag("--page-out", options.page_out, "In each round, write, evict and read all");
  run->add_flag("--shifted", options.shifted, "Start the heap 2 KiB into its mapping");
  run->add_flag("--executable", options.executable, "Make the heap executable");
  run->add_flag("--pinned", options.pinned, "Write by process_vm_writev, and O_DIRECT in a ring");
  run->add_flag("--orphan", options.orphan, "Leave behind a child of a raw fork");
  run->add_flag("--light", options.light, "Change only a few words of a cell");
  run->add_flag("--sparse", options.sparse, "Write cells that are nearly all zeros");
  run->add_flag("--probe", options.probe, "Read single words through one load, also while forking");
  run->add_flag("--poke", options.poke, "With --probe, write single words through one store");
  run->add_flag("--short", options.short_code, "Make that load and that store three bytes long");
  run->add_flag("--signals", options.signals, "Read in a signal handler too");
  run->add_flag("--truncate", options.truncate,
                "At times cut the rewritten file under its mapping");
  run->add_flag("--empty", options.empty, "With --truncate, do so by O_RDONLY | O_TRUNC");
  run->add_option("--outsider", options.outsider, "The socket of whoever changes the file instead");
  run->add_flag("--last-change", options.last_change,
                "Have the outsider do so just before the end");
  run->add_flag("--sleeper", options.sleeper, "Count the wake-ups of a thread that only sleeps");
  run->add_flag("--own-code", options.own_code, "Compare the program's code with its file");
  run->add_flag("--crashes", options.crashes, "Have children abort, and read their core files");
  run->add_option("--nap-until", options.nap_until, "Once filled, sleep until this file exists");
  run->add_flag("--odd-calls", options.odd_calls, "Lock, protect, spawn, and have calls fail");
  run->add_flag("--long-write", options.long_write, "With --remap, sleep in a write meanwhile");
  run->add_flag("--free", options.free, "Give cells up by MADV_FREE, and write some again");
  run->add_flag("--hide", options.hide, "Before forks, evict pages that half lack access");
  run->add_flag("--move", options.move, "With --reshape, grow and shrink the heap by mremap");
  run->add_flag("--kill-children", options.kill_children, "With --reshape, kill half of them");
  run->add_flag("--robust", options.robust, "Have threads exit while they hold robust mutexes");
  run->add_option("--grow-mib", options.grow_mib, "In some round, take this much more memory");
  run->add_option("--pool", options.pool, "First fork so many workers, which mostly read");
  run->add_option("--spare-mib", options.spare_mib, "Map this much more, and fill nothing first");
  run->add_option("--load", options.load, "Fill the heap by reading this file");
  run->add_option("--map", options.map, "Read these files through mappings too");
  run->callback([&] { promises::Job(options).run(); });

  std::string path;
  uint32_t mib = 0;
  uint64_t stamp = 0;
  auto* file = app.add_subcommand("stamp", "Fill a file with cells of one stamp");
  file->add_option("FILE", path)->required();
  file->add_option("MIB", mib)->required();
  file->add_option("STAMP", stamp)->required();
  file->callback([&] { promises::stamp_file(path, mib, stamp); });

  CLI11_PARSE(app, argc, argv);
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 3;
}
