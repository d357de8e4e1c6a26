// A job that writes and reads stamped cells, and records every access. It does not know what a
// read should give.

#include <sys/mman.h>
#include <sys/wait.h>

#include <CLI/CLI.hpp>
#include <filesystem>
#include <memory>
#include <random>
#include <span>
#include <thread>
#include <vector>

#include "agent/system.h"
#include "job_record.h"
#include "pinned_writes.h"

namespace promises {
namespace {

constexpr uint32_t kCellsInMib = (1 << 20) / sizeof(Cell);
constexpr uint32_t kCellsInPage = 8192 / sizeof(Cell);
constexpr uint32_t kRoundAccesses = 500;
constexpr uint64_t kHot = 64 * uint64_t{kCellsInPage};
constexpr uint32_t kOrphan = UINT32_MAX;  // Its process number.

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
  bool compressible = false;
  bool thorough = false;
  bool remap = false;
  bool shifted = false;
  bool executable = false;
  bool pinned = false;
  bool orphan = false;
  std::string rewrite;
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

class Job {
 public:
  explicit Job(const Options& options)
      : options_(options), record_(options.record), random_(options.seed) {
    const size_t cells = size_t{options.heap_mib} * kCellsInMib;
    regions_.push_back(map_zeros(nullptr, shift() + cells).subspan(shift()));
    prepare_pins();
    for (const auto& path : options.map) regions_.push_back(map_file(path));
  }

  void run() {
    fill();
    const uint64_t end = now_us() + static_cast<uint64_t>(options_.seconds * 1e6);
    for (uint32_t round = 0; round < options_.rounds && now_us() < end; ++round) {
      options_.page_out ? page_out() : scatter();
      if (options_.remap) remap();
      if (round < 8 && !options_.load.empty() && options_.load == options_.rewrite &&
          random_() % 4 == 0) {
        stamp_file(options_.load, options_.heap_mib, random_());  // The heap must not change.
      }
      if (!options_.reshape) continue;
      discard();
      if (round % 4 == 0) fork_child();
    }
    finish();
  }

 private:
  std::span<Cell> heap() const { return regions_[0]; }
  uint32_t shift() const { return options_.shifted ? 1 : 0; }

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

  uint64_t clock() const { return options_.hurry ? 0 : now_us(); }

  Entry read(uint16_t region, uint32_t cell) const {
    const uint64_t began = clock();
    const Cell seen = regions_[region][cell];
    const auto wait = static_cast<uint32_t>(clock() - began);
    return {began, stamp_of(seen, cell), cell, wait, process_, region, Act::read};
  }

  Entry write(uint32_t cell, uint64_t draw) const {
    const uint64_t stamp = options_.compressible ? draw | kCompressible : draw & ~kCompressible;
    const Cell content = stamped(stamp, cell);
    const uint64_t began = clock();
    if (pins_) {
      pins_->write(heap()[cell], content);
    } else {
      heap()[cell] = content;
    }
    return {began, stamp, cell, static_cast<uint32_t>(clock() - began), process_, 0, Act::write};
  }

  void write_all() {
    for (uint32_t cell = 0; cell < heap().size(); ++cell) note(write(cell, random_()));
  }

  void read_all() const {
    for (uint32_t cell = 0; cell < heap().size(); ++cell) note(read(0, cell));
  }

  void fill() {
    if (options_.load.empty()) {
      write_all();
      return;
    }
    const int fd = open(options_.load.c_str(), O_RDONLY);
    const auto bytes = static_cast<ssize_t>(heap().size_bytes());
    require(pread(fd, heap().data(), bytes, 0) == bytes, "load");
    close(fd);
  }

  // Thread t has the cells t, t + threads, and so on. A quarter of the accesses go to a few pages.
  void scatter_as(uint32_t thread, uint64_t seed) const {
    std::mt19937_64 random(seed);
    std::array<Entry, kRoundAccesses> accesses;
    for (Entry& access : accesses) {
      const auto region = static_cast<uint16_t>(random() % 2 == 0 ? 0 : random() % regions_.size());
      const uint64_t range = random() % 4 == 0 ? kHot : regions_[region].size();
      const uint32_t cell = random() % (range / options_.threads) * options_.threads + thread;
      const bool writes = region == 0 && random() % 100 < options_.write_percent;
      access = writes ? write(cell, random()) : read(region, cell);
      if (!options_.hurry) note(access);
    }
    if (options_.hurry) record_.append(accesses);
  }

  void scatter() {
    std::vector<std::jthread> threads;
    threads.reserve(options_.threads);
    for (uint32_t thread = 0; thread < options_.threads; ++thread) {
      threads.emplace_back([this, thread, seed = random_()] { scatter_as(thread, seed); });
    }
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
      if (when == 0) {
        rewrite(region);
        scatter();
      }
      require(munmap(regions_[region].data(), regions_[region].size_bytes()) == 0, "munmap");
      if (when == 1 || when == 2) rewrite(region);
      regions_[region] = map_file(path);
    }
  }

  // The file keeps its size and time.
  void rewrite(uint16_t region) {
    wait_for_child();
    const uint64_t stamp = random_();
    const auto time = std::filesystem::last_write_time(options_.rewrite);
    stamp_file(options_.rewrite, regions_[region].size() / kCellsInMib, stamp);
    std::filesystem::last_write_time(options_.rewrite, time);
    note({.stamp = stamp, .region = region, .act = Act::rewrite});
  }

  // Makes addresses recur. The range may start or end in the middle of an 8 KB page.
  void discard() {
    const uint32_t cells = 2 * (1 + random_() % (options_.discard_kib / 4));
    const uint32_t first = shift() + 2 * (random_() % ((heap().size() - cells) / 2));
    if (random_() % 2 == 0) {
      map_zeros(&heap()[first], cells);
    } else {
      require(madvise(&heap()[first], cells * sizeof(Cell), MADV_DONTNEED) == 0, "madvise");
    }
    note({.stamp = cells, .cell = first, .act = Act::discard});
  }

  // The child works on its copy of the heap while the parent changes the original.
  void fork_child() {
    wait_for_child();
    const uint64_t seed = random_();
    note({.stamp = ++children_, .act = Act::fork});
    child_ = fork();
    require(child_ >= 0, "fork");
    if (child_ > 0) return;
    process_ = children_;
    random_.seed(seed);
    prepare_pins();
    scatter();
    discard();
    scatter();
    if (options_.thorough && random_() % 4 == 0) read_all();
    note({.act = Act::done});
    _exit(0);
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
    const long child = pagelend::agent::system_call(SYS_clone, SIGCHLD);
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
    read_all();
    if (options_.orphan) leave_orphan();
    note({.act = Act::done});
  }

  const Options& options_;
  Record record_;
  std::mt19937_64 random_;
  std::vector<std::span<Cell>> regions_;
  std::unique_ptr<PinnedWrites> pins_;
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
  run->add_flag("--compressible", options.compressible, "Write cells that can be compressed");
  run->add_flag("--remap", options.remap, "Map the files again after each round");
  run->add_option("--rewrite", options.rewrite, "At times rewrite this file, mapped or loaded");
  run->add_flag("--page-out", options.page_out, "In each round, write, evict and read all");
  run->add_flag("--shifted", options.shifted, "Start the heap 2 KiB into its mapping");
  run->add_flag("--executable", options.executable, "Make the heap executable");
  run->add_flag("--pinned", options.pinned, "Write by process_vm_writev, and O_DIRECT in a ring");
  run->add_flag("--orphan", options.orphan, "Leave behind a child of a raw fork");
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
