// Threads open one file again and again, read it in every way that programs do, and record what
// they get as lines of JSON. checker/indexes.py judges those.

#include <sys/stat.h>
#include <sys/uio.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <cstring>
#include <fstream>
#include <random>
#include <sstream>
#include <thread>
#include <vector>

#include "job_record.h"

namespace promises {
namespace {

constexpr uint32_t kMostCells = 160;  // Of one read.

struct Options {
  std::string record;
  std::string path;
  std::vector<std::string> ways;
  uint64_t seed = 1;
  uint32_t threads = 1;
  double seconds = 1;
  bool by_kernel = false;
};

class Opening {
 public:
  Opening(const Options& options, int record, uint64_t number)
      : options_(options),
        record_(record),
        number_(number),
        random_(options.seed + number),
        way_(options.ways[random_() % options.ways.size()]) {}
  Opening(const Opening&) = delete;
  Opening& operator=(const Opening&) = delete;

  ~Opening() {
    if (memory_ != nullptr) munmap(memory_, bytes_);
    close_file();
  }

  void run() {
    const uint64_t began = now_us();
    const int error = open_file() ? 0 : errno;
    note("open", began, error);
    if (error != 0) {
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
      return;
    }
    if (way_ == "map") map(PROT_READ, MAP_SHARED, fd_);
    if (way_.ends_with("-map")) map(PROT_READ | PROT_WRITE, MAP_PRIVATE, fd_);
    if (memory_ != nullptr) note("map", began, 0);
    if (way_ == "load" && !load()) return;
    random_() % 4 == 0 ? return_to_few() : use();
  }

 private:
  bool open_file() {
    const char* path = options_.path.c_str();
    struct stat status{};
    if (stat(path, &status) != 0) return false;
    bytes_ = status.st_size;
    if (way_ == "stream") {
      stream_.open(path);
      return stream_.is_open();
    }
    if (way_ == "stdio") {
      file_ = std::fopen(path, "r");
      if (file_ != nullptr) fd_ = fileno(file_);
    } else {
      fd_ = open(path, O_RDONLY);
    }
    return fd_ >= 0;
  }

  // The kernel would otherwise serve the next opening from its own cache.
  void close_file() {
    if (fd_ < 0) return;
    posix_fadvise(fd_, 0, 0, POSIX_FADV_DONTNEED);
    require((file_ != nullptr ? std::fclose(file_) : close(fd_)) == 0, "close");
    fd_ = -1;
  }

  void map(int protection, int flags, int fd) {
    void* start = mmap(nullptr, bytes_, protection, flags, fd, 0);
    require(start != MAP_FAILED, "mmap");
    memory_ = static_cast<char*>(start);
  }

  bool load() {
    map(PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1);
    const uint64_t began = now_us();
    int error = 0;
    for (size_t at = 0; at < bytes_ && error == 0;) {
      const ssize_t got = read(fd_, memory_ + at, bytes_ - at);
      error = error_of(got);
      at += got;
    }
    note("load", began, error);
    close_file();
    return error == 0;
  }

  // As a database does with its upper pages.
  void return_to_few() {
    for (int step = 0; step < 100; ++step) {
      const uint32_t number = random_() % 4 * 1001;
      Cell cell;
      const uint64_t began = now_us();
      const int error = fill(number, {&cell, 1});
      note("read", began, error, number, {&cell, error == 0 ? 1U : 0U});
      std::this_thread::sleep_for(std::chrono::milliseconds(3));
    }
  }

  // Half of these openings go through the file in order.
  void use() {
    const uint32_t end = bytes_ / sizeof(Cell);
    const bool in_order = random_() % 2 == 0;
    const bool may_write = way_ == "load" || way_ == "written-map";
    uint32_t first = 0;
    for (uint32_t steps = 1 + random_() % 200; steps > 0; --steps) {
      first = (in_order ? first : random_()) % end;
      std::vector<Cell> cells(std::min<size_t>(1 + random_() % kMostCells, end - first));
      if (may_write && random_() % 4 == 0) write_cell(random_() % end);
      const uint64_t began = now_us();
      const int error = fill(first, cells);
      note("read", began, error, first, error == 0 ? cells : std::span<Cell>());
      first += cells.size();
    }
  }

  void write_cell(uint32_t number) {
    const Cell cell = stamped(1 + (random_() >> 4), number);
    std::memcpy(memory_ + number * sizeof cell, &cell, sizeof cell);
    note("write", now_us(), 0, number, {&cell, 1});
  }

  static int error_of(ssize_t got) {
    if (got == 0) return ENODATA;
    return got < 0 ? errno : 0;
  }

  // In pieces that begin and end anywhere, unless it is one cell.
  int fill(uint32_t first, std::span<Cell> cells) {
    char* to = reinterpret_cast<char*>(cells.data());
    const size_t bytes = cells.size_bytes();
    for (size_t done = 0; done < bytes;) {
      const size_t piece = std::min<size_t>(bytes - done, sizeof(Cell) + random_() % (2 * bytes));
      const ssize_t got = get(to + done, piece, static_cast<off_t>(first * sizeof(Cell) + done));
      if (got <= 0) return error_of(got);
      done += got;
    }
    return 0;
  }

  ssize_t get(char* to, size_t bytes, off_t at) {
    const std::array<iovec, 2> parts{{{to, bytes / 3}, {to + bytes / 3, bytes - bytes / 3}}};
    if (memory_ != nullptr) {
      const iovec from{memory_ + at, bytes};
      if (options_.by_kernel) return process_vm_readv(getpid(), parts.data(), 2, &from, 1, 0);
      std::memcpy(to, memory_ + at, bytes);
      return static_cast<ssize_t>(bytes);
    }
    if (way_ == "pread") return pread(fd_, to, bytes, at);
    if (way_ == "preadv") return preadv(fd_, parts.data(), 2, at);
    if (at != position_) seek(at);
    const ssize_t got = way_ == "readv" ? readv(fd_, parts.data(), 2) : get_next(to, bytes);
    position_ = got > 0 ? at + got : -1;
    return got;
  }

  void seek(off_t at) {
    if (way_ == "stream") {
      stream_.clear();
      stream_.seekg(at);
    } else if (way_ == "stdio") {
      std::clearerr(file_);
      require(fseeko(file_, at, SEEK_SET) == 0, "fseeko");
    } else {
      require(lseek(fd_, at, SEEK_SET) == at, "lseek");
    }
  }

  ssize_t get_next(char* to, size_t bytes) {
    if (way_ == "stream") {
      stream_.read(to, static_cast<std::streamsize>(bytes));
      return stream_.bad() ? -1 : stream_.gcount();
    }
    if (way_ != "stdio") return read(fd_, to, bytes);
    const size_t got = std::fread(to, 1, bytes, file_);
    return std::ferror(file_) != 0 ? -1 : static_cast<ssize_t>(got);
  }

  // `runs` has each stamp in turn, with the number of cells that have it.
  void note(const char* act, uint64_t began, int error, uint32_t first = 0,
            std::span<const Cell> cells = {}) const {
    std::ostringstream line;
    line << R"({"opening":)" << number_ << R"(,"way":")" << way_ << R"(","act":")" << act
         << R"(","began":)" << began << R"(e-6,"t":)" << now_us() << R"(e-6,"error":)" << error
         << R"(,"first":)" << first << R"(,"runs":[)";
    for (uint32_t at = 0; at < cells.size();) {
      const uint32_t start = at;
      const uint64_t stamp = stamp_of(cells[at], first + at);
      while (at < cells.size() && stamp_of(cells[at], first + at) == stamp) ++at;
      line << (start == 0 ? "[" : ",[") << stamp << ',' << at - start << ']';
    }
    const std::string text = line.str() + "]}\n";
    require(write(record_, text.data(), text.size()) == std::ssize(text), "record");
  }

  const Options& options_;
  int record_;
  uint64_t number_;
  std::mt19937_64 random_;
  std::string way_;
  size_t bytes_ = 0;
  off_t position_ = 0;
  int fd_ = -1;
  FILE* file_ = nullptr;
  std::ifstream stream_;
  char* memory_ = nullptr;
};

void run(const Options& options) {
  const int record = open(options.record.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0644);
  require(record >= 0, options.record.c_str());
  const uint64_t end = now_us() + static_cast<uint64_t>(options.seconds * 1e6);
  std::atomic<uint64_t> openings = 0;
  std::vector<std::jthread> threads(options.threads);
  for (auto& thread : threads) {
    thread = std::jthread([&] {
      do {
        Opening(options, record, openings++).run();
      } while (now_us() < end);
    });
  }
}

}  // namespace
}  // namespace promises

int main(int argc, char** argv) try {
  promises::Options options;
  CLI::App app("Open a file of stamped cells again and again, and read it");
  app.add_option("--record", options.record)->required();
  app.add_option("--file", options.path)->required();
  app.add_option("--ways", options.ways, "Each opening draws one")
      ->required()
      ->check(CLI::IsMember({"read", "pread", "readv", "preadv", "stdio", "stream", "map",
                             "private-map", "written-map", "load"}));
  app.add_option("--seed", options.seed);
  app.add_option("--threads", options.threads);
  app.add_option("--seconds", options.seconds);
  app.add_flag("--by-kernel", options.by_kernel, "Get EFAULT from a mapping, in place of SIGBUS");
  CLI11_PARSE(app, argc, argv);
  promises::run(options);
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 3;
}
