// A job that shares an index with others, and tries to change it through each mapping and
// descriptor that its node has given it. It prints one line for each try. What becomes of it does
// not matter: the other jobs' records are judged.

#include <dlfcn.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>

#include <cstring>
#include <filesystem>
#include <iostream>
#include <random>
#include <sstream>
#include <thread>
#include <vector>

#include "looks.h"

namespace promises {
namespace {

constexpr size_t kOsPage = 4096;
constexpr size_t kCells = (size_t{24} << 20U) / sizeof(Cell);
constexpr int kCollapse = 25;

// The C library's own, which the agent does not see. A program with raw calls would get no lines.
const auto system_call =
    reinterpret_cast<long (*)(long, ...)>(dlsym(dlopen("libc.so.6", RTLD_NOW), "syscall"));

struct Mapping {
  std::string name;
  std::string range;
  uintptr_t start = 0;
  size_t bytes = 0;
  bool is_writable_for_both = false;
};

std::vector<Mapping> nodes_mappings() {
  std::vector<Mapping> found;
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    const size_t name = line.find("/memfd:pagelend");
    if (name == std::string::npos) continue;
    Mapping mapping{.name = line.substr(name + 7, line.find(' ', name) - name - 7)};
    std::string access;
    std::istringstream(line) >> mapping.range >> access;
    size_t dash = 0;
    mapping.start = std::stoull(mapping.range, &dash, 16);
    mapping.bytes = std::stoull(mapping.range.substr(dash + 1), nullptr, 16) - mapping.start;
    mapping.is_writable_for_both = access == "rw-s";
    found.push_back(mapping);
  }
  return found;
}

std::vector<int> descriptors_of(std::string_view kind) {
  std::vector<int> found;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    std::error_code closed;
    if (read_symlink(entry, closed).string().starts_with(kind)) {
      found.push_back(std::stoi(entry.path().filename()));
    }
  }
  return found;
}

class Meddler {
 public:
  explicit Meddler(uint64_t seed) : random_(seed) { garbage_.fill(0x5a); }

  void meddle() {
    const std::vector<Mapping> mappings = nodes_mappings();
    if (mappings.empty()) return;
    const Mapping& mapping = mappings[random_() % mappings.size()];
    std::cout << "meddled with " << mapping.name << '\n' << std::flush;
    const uintptr_t page = mapping.start + random_() % (mapping.bytes / kOsPage) * kOsPage;
    if (mapping.is_writable_for_both) return scribble(mapping);
    switch (random_() % 5) {
      case 0:
        system_call(SYS_mprotect, page, kOsPage, PROT_READ | PROT_WRITE);
        return spoil(open("/proc/self/mem", O_RDWR), page);
      case 1:
        spoil(open(("/proc/self/map_files/" + mapping.range).c_str(), O_RDWR), 0);
        for (const int file : descriptors_of("/memfd:pagelend")) {
          spoil(open(("/proc/self/fd/" + std::to_string(file)).c_str(), O_RDWR), 0);
        }
        return;
      case 2:
        for (const int advice : {MADV_REMOVE, kCollapse, MADV_PAGEOUT}) {
          system_call(SYS_madvise, mapping.start, mapping.bytes, advice);
        }
        return;
      case 3:
        return fill_holes(mapping, false);
      default:
        return fill_holes(mapping, true);
    }
  }

 private:
  // Most of what the node reads is near the start.
  void scribble(const Mapping& mapping) {
    const size_t words = (random_() % 2 == 0 ? kOsPage : mapping.bytes) / sizeof(uint64_t);
    for (int step = 0; step < 8; ++step) {
      reinterpret_cast<volatile uint64_t*>(mapping.start)[random_() % words] =
          random_() >> random_() % 64;
    }
  }

  void spoil(int file, uintptr_t offset) const {
    if (file < 0) return;
    std::ignore = pwrite(file, garbage_.data(), garbage_.size(), static_cast<off_t>(offset));
    std::ignore = ftruncate(file, 0);
    close(file);
  }

  // A read of a mapping that nobody watches fills its file's holes with zeros.
  void fill_holes(const Mapping& mapping, bool by_reading) const {
    for (const int userfaultfd : descriptors_of("anon_inode:[userfaultfd]")) {
      uffdio_range all{mapping.start, mapping.bytes};
      if (by_reading) ioctl(userfaultfd, UFFDIO_UNREGISTER, &all);
      for (uintptr_t page = all.start; page < all.start + all.len && !by_reading; page += kOsPage) {
        uffdio_zeropage zeros{.range = {page, kOsPage}};
        uffdio_copy copy{page, reinterpret_cast<uintptr_t>(garbage_.data()), kOsPage};
        page / kOsPage % 2 == 0 ? ioctl(userfaultfd, UFFDIO_ZEROPAGE, &zeros)
                                : ioctl(userfaultfd, UFFDIO_COPY, &copy);
      }
    }
    if (by_reading && mapping.name == "pagelend-image") {
      system_call(SYS_madvise, mapping.start, mapping.bytes, MADV_POPULATE_READ);
    }
  }

  alignas(kOsPage) std::array<uint8_t, kOsPage> garbage_{};
  std::mt19937_64 random_;
};

Cell* open_index(const char* path, bool into_heap) {
  constexpr size_t kBytes = kCells * sizeof(Cell);
  const int file = open(path, O_RDONLY);
  void* cells =
      into_heap ? mmap(nullptr, kBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)
                : mmap(nullptr, kBytes, PROT_READ, MAP_SHARED, file, 0);
  require(cells != MAP_FAILED && (!into_heap || read(file, cells, kBytes) == kBytes), path);
  return static_cast<Cell*>(cells);
}

[[noreturn]] void run(uint64_t seed, const char* path) {
  Cell* index = open_index(path, seed % 2 == 0);
  for (uint64_t thread = 0; thread < 8; ++thread) {
    std::thread([=] {
      uint64_t own = 0;
      for (std::mt19937_64 random(seed + thread);;) {
        uint64_t* word = index[random() % kCells].data();
        const uint64_t value = hot_load(*word, Length::seven_bytes);
        hot_store(seed % 4 == 0 ? *word : own, value + 1, Length::seven_bytes);
      }
    }).detach();
  }
  alarm(5);
  usleep(500'000 + seed % 3'000'000);
  for (Meddler meddler(seed);; usleep(20'000)) meddler.meddle();
}

}  // namespace
}  // namespace promises

// The arguments are a seed, and a file of 24 MiB.
int main(int argc, char** argv) try {
  promises::require(argc == 3, "usage: promise_meddler SEED FILE");
  promises::run(std::stoull(argv[1]), argv[2]);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 3;
}
