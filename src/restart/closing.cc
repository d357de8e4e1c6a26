#include "restart/closing.h"

#include <fcntl.h>
#include <pthread.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <condition_variable>
#include <filesystem>
#include <fstream>
#include <mutex>
#include <thread>
#include <utility>

#include "core/base/types.h"
#include "os/thread_names.h"

namespace pagelend::holder {
namespace {

/// For each descriptor.
constexpr Duration kPatience = 200ms;

struct Closing {
  // With `close_range`, what came before a file that hangs would not be released either.
  void work() {
    for (size_t i = next++; i < all.size(); i = next++) close(all[i]);
    const std::scoped_lock lock(mutex);
    is_done = true;
    done.notify_one();
  }

  std::vector<int> all;
  std::atomic<size_t> next = 0;
  std::mutex mutex;
  std::condition_variable done;
  bool is_done = false;
};

void add_thread(const std::shared_ptr<Closing>& closing) try {
  std::thread([closing] {
    pthread_setname_np(pthread_self(), kUsersFilesThread);
    closing->work();
  }).detach();
} catch (const std::system_error&) {
  closing->work();
}

}  // namespace

void close_all(std::vector<int> descriptors) {
  const auto closing = std::make_shared<Closing>(std::move(descriptors));
  for (size_t seen = 0;;) {
    if (const size_t next = closing->next; std::exchange(seen, next) == next) add_thread(closing);
    std::unique_lock lock(closing->mutex);
    if (closing->done.wait_for(lock, kPatience, [&] { return closing->is_done; })) return;
  }
}

void close_all_but(const std::set<int>& kept) {
  std::vector<int> others;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd"))
    others.push_back(std::stoi(entry.path().filename()));
  // One of them was the folder's own.
  std::erase_if(others, [&](int fd) { return kept.contains(fd) || fcntl(fd, F_GETFD) < 0; });
  close_all(std::move(others));
}

void unmap_shared_memory() {
  std::ifstream mappings("/proc/self/maps");
  for (std::string range, access, rest; std::getline(mappings >> range >> access, rest);) {
    if (!access.ends_with('s')) continue;
    const uintptr_t start = std::stoull(range, nullptr, 16);
    munmap(reinterpret_cast<void*>(start),
           std::stoull(range.substr(range.find('-') + 1), nullptr, 16) - start);
  }
}

}  // namespace pagelend::holder
