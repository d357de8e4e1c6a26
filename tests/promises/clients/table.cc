// An ordinary job: a few threads use single words of a large table for as long as it runs, and each
// collects its results in a buffer. It makes no other system call, so scouts can run far ahead.
// With --items it works through batches, with a call for each item, so that their runs can split.

#include <CLI/CLI.hpp>
#include <random>
#include <thread>
#include <vector>

#include "job_record.h"
#include "traps.h"

namespace promises {
namespace {

constexpr uint32_t kWordsInMib = (1 << 20) / sizeof(uint64_t);
constexpr uint32_t kBufferEntries = 8192;
constexpr uint32_t kItemsInBatch = 2000;
constexpr uint32_t kSkippedItems = 100;

struct Options {
  std::string record;
  uint64_t seed = 1;
  uint64_t stamp = 1;
  uint32_t heap_mib = 48;
  uint32_t threads = 2;
  uint32_t write_percent = 50;
  double seconds = 1;
  bool items = false;
  bool handlers = false;
  bool restless = false;
  bool reaper = false;
  bool terminated = false;
};

template <typename Element>
std::span<Element> allocate(size_t count) {
  void* start = mmap(nullptr, count * sizeof(Element), PROT_READ | PROT_WRITE,
                     MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  require(start != MAP_FAILED, "mmap");
  return {static_cast<Element*>(start), count};
}

class Results {
 public:
  explicit Results(const Record& record) : record_(record) {}

  void add(const Entry& entry) {
    if (used_ == buffer_.size()) flush();
    buffer_[used_++] = entry;
  }

  void flush() { record_.append(buffer_.first(std::exchange(used_, 0))); }

 private:
  const Record& record_;
  std::span<Entry> buffer_ = allocate<Entry>(kBufferEntries);
  size_t used_ = 0;
};

// The record has each word as a cell of its own.
class Table {
 public:
  explicit Table(const Options& options)
      : options_(options),
        record_(options.record),
        words_(allocate<uint64_t>(size_t{options.heap_mib} * kWordsInMib)) {}

  void run() const {
    if (options_.reaper) Traps::go_on_below_a_reaper(record_);
    record_.mark(Act::start);
    for (uint32_t word = 0; word < words_.size(); ++word) write(word, options_.stamp);
    if (options_.handlers) Traps::count_signals();
    uint64_t end = now_us() + static_cast<uint64_t>(options_.seconds * 1e6);
    if (options_.terminated) end = UINT64_MAX;
    if (options_.terminated) end_in_a_handler();
    std::vector<std::jthread> threads;
    threads.reserve(options_.threads);
    for (uint32_t thread = 0; thread < options_.threads; ++thread) {
      threads.emplace_back(
          [=, this] { options_.items ? work_on_batches(thread, end) : work(thread, end); });
    }
    if (options_.terminated) {
      std::this_thread::sleep_for(std::chrono::duration<double>(options_.seconds));
      pthread_kill(threads.back().native_handle(), SIGINT);
    }
    if (options_.restless) start_children(end);
    threads.clear();
    Results results(record_);
    results.add(Traps::children());
    for (uint32_t word = 0; word < words_.size(); word += Cell().size()) results.add(read(word));
    results.flush();
    record_.mark(Act::done);
  }

 private:
  Entry read(uint32_t word) const {
    const uint64_t value = words_[word];
    return {.stamp = value == 0 ? kZeros : value ^ noise(word, 1), .cell = word};
  }

  Entry write(uint32_t word, uint64_t stamp) const {
    words_[word] = stamp ^ noise(word, 1);
    return {.stamp = stamp, .cell = word, .act = Act::write};
  }

  // Thread t has the words t, t + threads, and so on. It often returns to one that it has used.
  void work(uint32_t thread, uint64_t end) const {
    std::mt19937_64 random(options_.seed + thread);
    std::vector<uint32_t> recent(1024, thread);
    Results results(record_);
    while (now_us() < end) {
      for (int step = 0; step < 500; ++step) {
        uint32_t& word = recent[random() % recent.size()];
        if (random() % 8 != 0) {
          word = random() % (words_.size() / options_.threads) * options_.threads + thread;
        }
        const bool writes = random() % 100 < options_.write_percent;
        results.add(writes ? write(word, random() & kPlainMask) : read(word));
      }
    }
    results.flush();
  }

  struct Item {
    uint64_t key;
    enum class Kind : uint8_t { usual, last, skipped } kind;
    std::vector<Entry> accesses;
  };

  // A chain of dependent reads. It reads a word before it writes it, so an early store would show.
  [[gnu::noinline]] void look_up(Item& item, uint32_t thread, bool& is_over) const {
    uint64_t key = item.key;
    for (int step = 0; step < 6; ++step) {
      const uint32_t word =
          (key >> 20U) % (words_.size() / options_.threads) * options_.threads + thread;
      const uint64_t stamp = item.accesses.emplace_back(read(word)).stamp;
      if (stamp == kZeros && key % 64 == 0) traps_.spring(key >> 6U);
      key = (key ^ stamp ^ (key >> 31U)) * 0x9e3779b97f4a7c15;
      if ((key >> 8U) % 100 < options_.write_percent)
        item.accesses.push_back(write(word, key & kPlainMask));
    }
    if (item.kind == Item::Kind::skipped) traps_.spring(item.key);
    if (item.kind == Item::Kind::last) is_over = true;
  }

  void work_on_batches(uint32_t thread, uint64_t end) const {
    std::mt19937_64 random(options_.seed + thread);
    Results results(record_);
    while (now_us() < end) {
      std::vector<Item> batch(kItemsInBatch + kSkippedItems);
      for (Item& item : batch) item.key = random();
      batch[kItemsInBatch - 1].kind = Item::Kind::last;
      for (Item& item : std::span(batch).last(kSkippedItems)) item.kind = Item::Kind::skipped;
      bool is_over = false;
      for (auto item = batch.begin(); item != batch.end() && !is_over; ++item)
        look_up(*item, thread, is_over);
      for (const Item& item : batch) {
        for (const Entry& access : item.accesses) results.add(access);
      }
      for (const Entry& trace : traps_.traces()) results.add(trace);
    }
    results.flush();
  }

  // The handler may interrupt a redirected load. Another program writes the record's last entry,
  // since the other threads append to it until then.
  void end_in_a_handler() const {
    static const Table* table = this;
    std::signal(SIGINT, [](int /*signal*/) {
      table->record_.append(table->traps_.traces());
      execl("/proc/self/exe", "promise_table", "--done", "--record", table->options_.record.c_str(),
            nullptr);
      _exit(3);
    });
  }

  // Mappings come and go under the scouts, and children that inherit whatever those have left.
  void start_children(uint64_t end) const {
    std::mt19937_64 random(options_.seed);
    while (now_us() < end) {
      const auto scratch = allocate<char>(1 + random() % (1U << 20U));
      scratch.back() = 1;
      require(mprotect(scratch.data(), scratch.size(), PROT_NONE) == 0, "mprotect");
      usleep(random() % 20'000);
      require(munmap(scratch.data(), scratch.size()) == 0, "munmap");
      if (random() % 150 == 0) traps_.move_holes(random());
      if (random() % 100 != 0) continue;
      const pid_t child = fork();
      if (child == 0) _exit(random() % 2 == 0 ? 0 : execlp("true", "true", nullptr));
      int status = 0;
      require(waitpid(child, &status, 0) == child, "waitpid");
      if (status != 0) _exit(WIFSIGNALED(status) ? 128 + WTERMSIG(status) : WEXITSTATUS(status));
    }
  }

  const Options& options_;
  Record record_;
  Traps traps_;
  std::span<uint64_t> words_;
};

}  // namespace
}  // namespace promises

int main(int argc, char** argv) try {
  promises::Options options;
  CLI::App app("Fill a table, use it at random, then read a word of every 2 KiB");
  app.add_option("--record", options.record)->required();
  app.add_option("--seed", options.seed);
  app.add_option("--stamp", options.stamp, "What all words have at first");
  app.add_option("--heap-mib", options.heap_mib);
  app.add_option("--threads", options.threads);
  app.add_option("--write-percent", options.write_percent);
  app.add_option("--seconds", options.seconds);
  app.add_flag("--items", options.items, "Work through batches, whose last items are traps");
  app.add_flag("--handlers", options.handlers, "Have a handler for each signal");
  app.add_flag("--restless", options.restless, "Map, unmap, fork and start programs meanwhile");
  app.add_flag("--reaper", options.reaper, "Work below a parent that inherits orphans");
  app.add_flag("--terminated", options.terminated, "End in a handler of SIGINT");
  bool done = false;
  app.add_flag("--done", done, "Only record the job's end");
  CLI11_PARSE(app, argc, argv);
  done ? promises::Record(options.record).mark(promises::Act::done)
       : promises::Table(options).run();
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 3;
}
