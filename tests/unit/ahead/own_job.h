#pragma once

#include <link.h>
#include <sys/socket.h>

#include "agent/scouts/runner.h"
#include "ahead/scout/job_memory.h"
#include "ahead/scout/runner.h"

namespace pagelend::ahead {

/// This very process as a scout's job. It is its own agent, and no node pages it.
class OwnJob {
 public:
  OwnJob() {
    dl_iterate_phdr(bring_in, nullptr);
    memory_.allow_files({{0, UINT64_MAX}});
    sigset_t all;
    sigset_t before;
    sigfillset(&all);
    pthread_sigmask(SIG_SETMASK, &all, &before);
    agents_end_.start(0, sockets_[1].get());
    pthread_sigmask(SIG_SETMASK, &before, nullptr);
    sockets_[1] = {};
    thread_ = runner_.await_start().value_or(0);
    if (thread_ == 0) throw std::runtime_error("no runner has started");
  }
  OwnJob(const OwnJob&) = delete;
  OwnJob& operator=(const OwnJob&) = delete;
  ~OwnJob() {
    agents_end_.end(0);
    while (!agents_end_.clear_away(0)) usleep(100);
  }

  JobMemory& memory() { return memory_; }
  Runner& runner() { return runner_; }
  pid_t runners_thread() const { return thread_; }
  PresenceMap& presence() { return *presence_.at<PresenceMap>(0); }
  void interrupt() { send(sockets_[0].get(), "", 1, 0); }

 private:
  // A scout reads no code or constant that the program has not used.
  static int bring_in(dl_phdr_info* object, size_t /*size*/, void* /*unused*/) {
    for (const auto& part : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
      const uint64_t start = object->dlpi_addr + part.p_vaddr;
      madvise(reinterpret_cast<void*>(start - start % kSmallPageBytes),
              part.p_filesz + start % kSmallPageBytes, MADV_POPULATE_READ);
    }
    return 0;
  }

  static std::array<Fd, 2> make_sockets() {
    std::array<int, 2> ends{};
    must(socketpair(AF_UNIX, SOCK_SEQPACKET, 0, ends.data()), "no socket");
    return {Fd(ends[0]), Fd(ends[1])};
  }

  JobMemory memory_{Fd(open("/proc/self/mem", O_RDONLY | O_CLOEXEC)),
                    Fd(open("/proc/self/pagemap", O_RDONLY | O_CLOEXEC))};
  std::array<Fd, 2> sockets_ = make_sockets();
  SharedFile presence_{kFileName, sizeof(PresenceMap)};
  Runner runner_{sockets_[0].get(), presence_.get()};
  agent::Runner agents_end_{};
  pid_t thread_ = 0;
};

}  // namespace pagelend::ahead
