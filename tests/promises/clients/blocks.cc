// A job whose many threads never stop missing pages, while other threads grow, move, discard and
// replace its large blocks, and while it forks. So each change meets faults and fetches under way.

#include <malloc.h>
#include <sys/wait.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <filesystem>
#include <random>
#include <thread>
#include <vector>

#include "job_record.h"

namespace promises {
namespace {

constexpr uint32_t kCellsInMib = (1 << 20) / sizeof(Cell);
constexpr uint32_t kBlocks = 6;
constexpr uint32_t kBurst = 32;      // Accesses to one block.
constexpr uint32_t kRunCells = 512;  // Read in order, they start a stream.
constexpr uint32_t kChangers = 2;
constexpr uint32_t kLongestSweep = 64 * kCellsInMib / kBurst;  // In bursts.
constexpr int kPrivate = MAP_PRIVATE | MAP_ANONYMOUS;
constexpr int kReadWrite = PROT_READ | PROT_WRITE;

using Random = std::mt19937_64;

struct Options {
  std::string record;
  uint64_t seed = 1;
  uint32_t heap_mib = 48;
  uint32_t threads = 16;
  uint32_t write_percent = 0;
  double seconds = 1;
  uint32_t change_ms = 0;
  bool forks = false;
  bool light = false;
  bool scan = false;
  bool sweeps = false;
  std::string map;
  std::string nap_until;
};

// Many may be inside, until one closes it. Nobody waits to enter, and it can be reset in a child.
class Gate {
 public:
  bool enter() {
    ++inside_;
    if (!is_closed_) return true;
    leave();
    return false;
  }

  void leave() { --inside_; }

  bool close() {
    if (is_closed_.exchange(true)) return false;
    while (inside_ > 0) usleep(50);
    return true;
  }

  void open() { is_closed_ = false; }

  void reset() {
    inside_ = 0;
    open();
  }

 private:
  std::atomic<int> inside_ = 0;
  std::atomic<bool> is_closed_ = false;
};

// mremap takes only one mapping, so a block that gets holes is never moved.
enum class Kind : uint8_t { allocated, moved, holed, file };

struct Block {
  Kind kind = Kind::file;
  std::span<Cell> cells;
  uint32_t first = 0;  // The number of its first cell in the record.
  Gate gate;

  uint16_t region() const { return kind == Kind::file ? 1 : 0; }
};

Cell* checked(void* start, const char* call) {
  require(start != MAP_FAILED && start != nullptr, call);
  return static_cast<Cell*>(start);
}

Cell* map_zeros(size_t bytes, void* at = nullptr) {
  const int flags = kPrivate | (at != nullptr ? MAP_FIXED : 0);
  return checked(mmap(at, bytes, kReadWrite, flags, -1, 0), "mmap");
}

class Job {
 public:
  explicit Job(const Options& options)
      : options_(options),
        record_(options.record),
        random_(options.seed),
        heap_blocks_(options.heap_mib > 0 ? kBlocks : 0),
        blocks_(heap_blocks_ + (options.map.empty() ? 0 : 1)) {
    mallopt(M_MMAP_THRESHOLD, 1 << 20);
    const uint32_t cells = options.heap_mib * kCellsInMib / kBlocks / 2 * 2;
    for (uint32_t at = 0; at < heap_blocks_; ++at) {
      Block& block = blocks_[at];
      block.kind = static_cast<Kind>(at % 3);
      block.first = at * cells;
      block.cells = {fresh(block.kind, cells * sizeof(Cell)), cells};
    }
    if (!options.map.empty()) blocks_.back().cells = map_file();
  }

  void run() {
    record_.mark(Act::start);
    for (uint32_t at = 0; at < heap_blocks_; ++at) fill(blocks_[at], random_);
    if (options_.scan) read_all();
    work(options_.seconds, options_.forks);
    if (!options_.nap_until.empty()) nap();
    read_all();
    record_.mark(Act::done);
  }

 private:
  static Cell* fresh(Kind kind, size_t bytes) {
    return kind == Kind::allocated ? checked(calloc(1, bytes), "calloc") : map_zeros(bytes);
  }

  std::span<Cell> map_file() const {
    const int fd = open(options_.map.c_str(), O_RDONLY);
    const size_t bytes = std::filesystem::file_size(options_.map);
    Cell* start = checked(mmap(nullptr, bytes, PROT_READ, MAP_PRIVATE, fd, 0), "mmap");
    close(fd);
    return {start, bytes / sizeof(Cell)};
  }

  void note(const Entry& act) const {
    Entry entry = act;
    entry.process = process_;
    record_.append({&entry, 1});
  }

  Entry read(const Block& block, uint32_t at) const {
    const uint32_t cell = block.first + at;
    const uint64_t began = now_us();
    const Cell seen = block.cells[at];
    const auto wait = static_cast<uint32_t>(now_us() - began);
    return {began, stamp_of(seen, cell), cell, wait, process_, block.region(), Act::read};
  }

  Entry write(const Block& block, uint32_t at, uint64_t draw) const {
    const uint32_t cell = block.first + at;
    const uint64_t stamp = options_.light ? (draw & ~kKindMask) | kLight : draw & kPlainMask;
    const Cell content = stamped(stamp, cell);
    const uint64_t began = now_us();
    block.cells[at] = content;
    return {began, stamp, cell, static_cast<uint32_t>(now_us() - began), process_, 0, Act::write};
  }

  // Calls `access` for each of the cells from `first` to `end`, and records what it gives.
  void for_each(uint32_t first, uint32_t end, const auto& access) const {
    std::array<Entry, kBurst> entries;
    for (uint32_t at = first; at < end;) {
      size_t used = 0;
      while (used < entries.size() && at < end) entries[used++] = access(at++);
      record_.append(std::span(entries).first(used));
    }
  }

  void fill(const Block& block, Random& random) const {
    for_each(0, block.cells.size(), [&](uint32_t at) { return write(block, at, random()); });
  }

  void read(const Block& block, uint32_t first, uint32_t end) const {
    for_each(first, end, [&](uint32_t at) { return read(block, at); });
  }

  void read_all() const {
    for (const Block& block : blocks_) read(block, 0, block.cells.size());
  }

  // Where any thread writes, thread t has the cells t, t + threads, and so on. In every fourth
  // burst, the threads of the same millisecond go to the same pages.
  void burst(const Block& block, uint32_t thread, bool may_write, uint64_t& row,
             Random& random) const {
    const bool is_divided = block.kind != Kind::file && options_.write_percent > 0;
    const uint32_t columns = is_divided ? options_.threads : 1;
    const uint32_t rows = block.cells.size() / columns;
    const bool follows = random() % 4 == 0;
    for_each(0, kBurst, [&](uint32_t /*step*/) {
      const uint64_t draw = follows ? noise(now_us() / 1000, 1) : random();
      const uint32_t at = (options_.sweeps ? row++ : draw) % rows * columns + thread % columns;
      const bool writes = may_write && random() % 100 < options_.write_percent;
      return writes ? write(block, at, random()) : read(block, at);
    });
  }

  void use(uint32_t thread, Random random) {
    while (!is_over_) {
      // Half of the bursts go to the file, if there is one.
      const bool to_file = !options_.map.empty() && (heap_blocks_ == 0 || random() % 2 == 0);
      Block& block = to_file ? blocks_.back() : blocks_[random() % heap_blocks_];
      // A sweep goes on after each change of its block, which so meets a whole window of fetches.
      uint64_t row = options_.sweeps ? random() >> 1 : 0;
      const uint64_t bursts = options_.sweeps ? 1 + random() % kLongestSweep : 1;
      for (uint64_t done = 0; done < bursts && !is_over_; ++done) {
        try_burst(block, thread, row, random);
      }
    }
  }

  void try_burst(Block& block, uint32_t thread, uint64_t& row, Random& random) {
    if (!block.gate.enter()) return void(usleep(50));
    const bool may_write =
        block.kind != Kind::file && options_.write_percent > 0 && writing_.enter();
    burst(block, thread, may_write, row, random);
    if (may_write) writing_.leave();
    block.gate.leave();
  }

  void keep_changing(Random random) {
    while (!is_over_) {
      usleep(random() % (2000 * uint64_t{options_.change_ms}));
      Block& block = blocks_[random() % blocks_.size()];
      if (!writing_.enter()) continue;
      if (block.gate.close()) {
        // The change meets the pages that are then fetched ahead, and these are read after it.
        const uint32_t at = 2 * (random() % (block.cells.size() / 2 - kRunCells));
        if (random() % 2 == 0) read(block, at, at + kRunCells);
        change(block, at + kRunCells, random);
        read(block, at + kRunCells - 8, at + 2 * kRunCells);
        block.gate.open();
      }
      writing_.leave();
    }
  }

  void change(Block& block, uint32_t at, Random& random) const {
    const uint64_t which = random() % 8;
    if (block.kind == Kind::file) {
      require(munmap(block.cells.data(), block.cells.size_bytes()) == 0, "munmap");
      block.cells = map_file();
    } else if (which == 0) {
      replace(block, at, random);
    } else if (block.kind == Kind::allocated) {
      reallocate(block, random);
    } else if (block.kind == Kind::moved && which > 2) {
      which == 3 ? move_to_any_address(block, random) : grow(block, random);
    } else if (which == 1) {
      free_and_reuse(block, at, random);
    } else {
      discard(block, at, random);
    }
  }

  // The new block often has the old one's addresses.
  void replace(Block& block, uint32_t at, Random& random) const {
    const size_t bytes = block.cells.size_bytes();
    if (block.kind == Kind::allocated) {
      free(block.cells.data());
    } else {
      require(munmap(block.cells.data(), bytes) == 0, "munmap");
    }
    block.cells = {fresh(block.kind, bytes), block.cells.size()};
    note({.stamp = block.cells.size(), .cell = block.first, .act = Act::discard});
    read(block, at, at + kRunCells);
    fill(block, random);
  }

  void reallocate(Block& block, Random& random) const {
    const size_t bytes = block.cells.size_bytes() * (2 + random() % 8) / 2;
    block.cells = {checked(realloc(block.cells.data(), bytes), "realloc"), block.cells.size()};
    note({.act = Act::move});
  }

  // What is added must be zeros, like a cell that nobody has written.
  void grow(Block& block, Random& random) const {
    const size_t bytes = block.cells.size_bytes();
    const size_t more = 2 * (1 + random() % block.cells.size());
    const size_t grown = bytes + more * sizeof(Cell);
    Cell* start = checked(mremap(block.cells.data(), bytes, grown, MREMAP_MAYMOVE), "mremap");
    for (int step = 0; step < 8; ++step) {
      Cell& added = start[block.cells.size() + step * more / 8 / 2 * 2 + step % 2];
      if (more >= 16) note({.stamp = stamp_of(added, UINT32_MAX), .cell = UINT32_MAX});
      added = stamped(1, 0);
    }
    require(mremap(start, grown, bytes, 0) == start, "mremap");
    block.cells = {start, block.cells.size()};
    note({.act = Act::move});
  }

  void move_to_any_address(Block& block, Random& random) const {
    const size_t bytes = block.cells.size_bytes();
    const size_t skipped = 2 * (1 + random() % block.cells.size());
    Cell* room = map_zeros(skipped * sizeof(Cell) + bytes);
    const int flags = MREMAP_MAYMOVE | MREMAP_FIXED;
    void* start = mremap(block.cells.data(), bytes, bytes, flags, room + skipped);
    block.cells = {checked(start, "mremap"), block.cells.size()};
    require(munmap(room, skipped * sizeof(Cell)) == 0, "munmap");
    note({.act = Act::move});
  }

  // Other threads touch the range meanwhile, and may see either content.
  void discard(const Block& block, uint32_t at, Random& random) const {
    const auto cells = block.cells.subspan(at, 2 * (1 + random() % (kRunCells / 2)));
    std::array<std::jthread, 3> touchers;
    for (std::jthread& toucher : touchers) {
      toucher = std::jthread([cells, draw = random()](const std::stop_token& stop) {
        for (uint32_t step = 1; !stop.stop_requested(); ++step) {
          (void)std::atomic_ref(cells[(draw + noise(step, 1)) % cells.size()][0]).load();
        }
      });
    }
    usleep(random() % 500);
    if (block.kind == Kind::holed && random() % 2 == 0) {
      map_zeros(cells.size_bytes(), cells.data());
    } else {
      require(madvise(cells.data(), cells.size_bytes(), MADV_DONTNEED) == 0, "madvise");
    }
    note({.stamp = cells.size(), .cell = block.first + at, .act = Act::discard});
  }

  // As an allocator does. Half of the cells are written again, and must stay.
  void free_and_reuse(const Block& block, uint32_t at, Random& random) const {
    const auto cells = block.cells.subspan(at, 2 * (1 + random() % (kRunCells / 2)));
    require(madvise(cells.data(), cells.size_bytes(), MADV_FREE) == 0, "madvise");
    note({.stamp = cells.size(), .cell = block.first + at, .act = Act::free});
    for_each(at, at + cells.size(), [&](uint32_t each) {
      return each / 2 % 2 == 0 ? write(block, each, random()) : read(block, each);
    });
  }

  // Threads go on reading meanwhile. Returns true in the child.
  bool fork_child() {
    writing_.close();
    note({.stamp = ++children_, .act = Act::fork});
    const pid_t child = fork();
    require(child >= 0, "fork");
    if (child == 0) return true;
    writing_.open();
    int status = 0;
    require(waitpid(child, &status, 0) == child, "waitpid");
    if (status != 0) _exit(WIFSIGNALED(status) ? 128 + WTERMSIG(status) : WEXITSTATUS(status));
    return false;
  }

  std::vector<std::jthread> start_threads() {
    std::vector<std::jthread> threads;
    threads.reserve(options_.threads + kChangers);
    for (uint32_t thread = 0; thread < options_.threads; ++thread) {
      threads.emplace_back([this, thread, seed = random_()] { use(thread, Random(seed)); });
    }
    for (uint32_t count = 0; options_.change_ms > 0 && count < kChangers; ++count) {
      threads.emplace_back([this, seed = random_()] { keep_changing(Random(seed)); });
    }
    return threads;
  }

  [[noreturn]] void work_as_child() {
    process_ = children_;
    writing_.reset();
    for (Block& block : blocks_) block.gate.reset();
    random_.seed(random_() + 1);
    {
      const auto threads = start_threads();
      usleep(random_() % 500'000);
      is_over_ = true;
    }
    if (random_() % 4 == 0) read_all();
    note({.act = Act::done});
    _exit(0);
  }

  void work(double seconds, bool forks) {
    const uint64_t end = now_us() + static_cast<uint64_t>(seconds * 1e6);
    const auto threads = start_threads();
    for (uint64_t now = now_us(); now < end; now = now_us()) {
      usleep(std::min(end - now, random_() % 1'000'000));
      if (forks && fork_child()) work_as_child();
    }
    is_over_ = true;
  }

  // The file's name with ".asleep" tells that it has begun.
  void nap() const {
    close(creat((options_.nap_until + ".asleep").c_str(), 0644));
    while (!std::filesystem::exists(options_.nap_until)) usleep(100'000);
  }

  const Options& options_;
  Record record_;
  Random random_;
  uint32_t heap_blocks_;
  std::vector<Block> blocks_;
  Gate writing_;  // A fork closes it, so that the record shows what the child inherits.
  std::atomic<bool> is_over_ = false;
  uint32_t process_ = 0;
  uint32_t children_ = 0;
};

}  // namespace
}  // namespace promises

int main(int argc, char** argv) try {
  promises::Options options;
  CLI::App app;
  app.add_option("--record", options.record)->required();
  app.add_option("--seed", options.seed);
  app.add_option("--heap-mib", options.heap_mib, "0, or at least 18");
  app.add_option("--threads", options.threads);
  app.add_option("--write-percent", options.write_percent);
  app.add_option("--seconds", options.seconds);
  app.add_option("--change-ms", options.change_ms, "The mean pause of each thread that changes");
  app.add_flag("--forks", options.forks, "Fork about once a second");
  app.add_flag("--light", options.light, "Change only a few words of a cell");
  app.add_flag("--scan", options.scan, "Read everything in order first");
  app.add_flag("--sweeps", options.sweeps, "Each thread goes through long parts in order");
  app.add_option("--map", options.map, "Read this file through a mapping too");
  app.add_option("--nap-until", options.nap_until, "After its work, sleep until this file exists");
  CLI11_PARSE(app, argc, argv);
  promises::Job(options).run();
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 3;
}
