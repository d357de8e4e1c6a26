#include "config/name_lookups.h"

#include <netdb.h>

#include <algorithm>
#include <condition_variable>
#include <csignal>
#include <deque>
#include <mutex>
#include <utility>

#include "config/host_list.h"
#include "config/resolve.h"

namespace pagelend {
namespace {

constexpr size_t kMaxThreads = 32;

/// Prefers an address that other machines can reach: Debian also gives a machine's own name the
/// address 127.0.1.1.
uint32_t look_up(const std::string& name, int flags = 0) {
  const addrinfo wanted{.ai_flags = flags, .ai_family = AF_INET, .ai_socktype = SOCK_DGRAM};
  addrinfo* found = nullptr;
  if (getaddrinfo(name.c_str(), nullptr, &wanted, &found) != 0) return 0;
  uint32_t host = 0;
  for (const addrinfo* at = found; at != nullptr; at = at->ai_next) {
    if (host != 0 && !is_loopback(host)) break;
    host = ntohl(reinterpret_cast<const sockaddr_in*>(at->ai_addr)->sin_addr.s_addr);
  }
  freeaddrinfo(found);
  return host;
}

std::string_view first_label(std::string_view name) {
  return name.substr(0, name.find_first_of(".:"));
}

}  // namespace

struct NameLookups::Work {
  void run() {
    for (std::unique_lock lock(mutex); !names.empty();) {
      const auto [number, name] = names.front();
      names.pop_front();
      lock.unlock();
      const uint32_t address = look_up(name);
      lock.lock();
      found.emplace_back(number, address);
      if (--unfinished == 0) finished.notify_one();
    }
  }

  std::mutex mutex;
  std::condition_variable finished;
  /// Each has its host's number.
  std::deque<std::pair<size_t, std::string>> names;
  std::vector<std::pair<size_t, uint32_t>> found;
  size_t unfinished = 0;
};

NameLookups::NameLookups(const std::vector<Host>& hosts, std::string_view first)
    : work_(std::make_shared<Work>()) {
  for (size_t number = 0; number < hosts.size(); ++number) {
    const Host& host = hosts[number];
    if (host.address.host != 0) continue;
    const std::string name = without_leading_zeros(host.name.substr(0, host.name.find(':')));
    if (const uint32_t address = look_up(name, AI_NUMERICHOST)) {
      work_->found.emplace_back(number, address);
    } else {
      auto& names = work_->names;
      names.emplace(first_label(name) == first_label(first) ? names.begin() : names.end(), number,
                    name);
    }
  }
  const size_t count = work_->unfinished = work_->names.size();
  // The process's signals are not for these threads.
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  try {
    while (threads_.size() < std::min(count, kMaxThreads)) threads_.emplace_back(&Work::run, work_);
  } catch (const std::system_error&) {
    if (threads_.empty()) work_->unfinished = 0;
  }
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
}

NameLookups::~NameLookups() {
  const std::scoped_lock lock(work_->mutex);
  work_->names.clear();
  for (std::thread& thread : threads_) thread.detach();
}

bool NameLookups::fill(std::vector<Host>& hosts, Duration patience) {
  std::unique_lock lock(work_->mutex);
  const bool is_over =
      work_->finished.wait_for(lock, patience, [this] { return work_->unfinished == 0; });
  for (const auto& [number, address] : std::exchange(work_->found, {}))
    hosts.at(number).address.host = address;
  lock.unlock();
  if (!is_over) return false;
  for (std::thread& thread : std::exchange(threads_, {})) thread.join();
  return true;
}

}  // namespace pagelend
