#pragma once

// What a job can see of itself: its threads' sleep, its code and its children's core files.

#include <elf.h>
#include <link.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <future>
#include <thread>
#include <vector>

#include "job_record.h"

namespace promises {

// A thread that blocks all signals and sleeps for good. Only a stop can make it run again.
class Sleeper {
 public:
  Sleeper() {
    std::promise<pid_t> started;
    auto thread = started.get_future();
    std::thread(sleep_for_good, std::move(started)).detach();
    folder_ = "/proc/self/task/" + std::to_string(thread.get());
    while (number_after("syscall", "") != SYS_pause) usleep(1000);
    first_sleeps_ = sleeps();
  }

  uint64_t wake_ups() const { return sleeps() - first_sleeps_; }

 private:
  static void sleep_for_good(std::promise<pid_t> started) {
    sigset_t all;
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, nullptr);
    started.set_value(gettid());
    while (true) pause();
  }

  uint64_t sleeps() const { return number_after("status", "voluntary_ctxt_switches:"); }

  uint64_t number_after(const char* name, const std::string& label) const {
    std::ifstream file(folder_ / name);
    std::string line;
    while (std::getline(file, line) && !line.starts_with(label)) continue;
    require(file.good(), name);
    return std::strtoull(&line[label.size()], nullptr, 10);
  }

  std::filesystem::path folder_;
  uint64_t first_sleeps_ = 0;
};

template <typename Element>
bool read_at(int fd, std::span<Element> into, uint64_t offset) {
  const auto bytes = static_cast<ssize_t>(into.size_bytes());
  return pread(fd, into.data(), bytes, static_cast<off_t>(offset)) == bytes;
}

// None, if the file ends before they do.
inline std::vector<Elf64_Phdr> segments_of(int fd) {
  Elf64_Ehdr head{};
  if (!read_at(fd, std::span(&head, 1), 0)) return {};
  std::vector<Elf64_Phdr> segments(head.e_phnum);
  if (!read_at(fd, std::span(segments), head.e_phoff)) return {};
  std::erase_if(segments, [](const Elf64_Phdr& each) { return each.p_type != PT_LOAD; });
  return segments;
}

// How many bytes of the program's own code differ from its file.
inline uint64_t changed_code_bytes() {
  const int fd = open("/proc/self/exe", O_RDONLY);
  uint64_t changed = 0;
  uint64_t compared = 0;
  for (const Elf64_Phdr& segment : segments_of(fd)) {
    if ((segment.p_flags & PF_X) == 0) continue;
    std::vector<char> saved(segment.p_filesz);
    require(read_at(fd, std::span(saved), segment.p_offset), "the program's file");
    const auto* code = reinterpret_cast<const char*>(_r_debug.r_map->l_addr + segment.p_vaddr);
    for (size_t at = 0; at < saved.size(); ++at) changed += code[at] != saved[at] ? 1 : 0;
    compared += saved.size();
  }
  require(compared > 0, "the program's code");
  close(fd);
  return changed;
}

// The call may be refused, or have no effect.
inline void allow_cores() {
  const rlimit any{.rlim_cur = RLIM_INFINITY, .rlim_max = RLIM_INFINITY};
  setrlimit(RLIMIT_CORE, &any);
}

// Takes the core file that a process has left in the working folder, if there is one.
class Core {
 public:
  explicit Core(pid_t pid) {
    for (const std::string& name : {std::string("core"), "core." + std::to_string(pid)}) {
      if (fd_ < 0) fd_ = open(name.c_str(), O_RDONLY);
      unlink(name.c_str());
    }
    segments_ = segments_of(fd_);
  }
  Core(const Core&) = delete;
  Core& operator=(const Core&) = delete;
  ~Core() { close(fd_); }

  bool exists() const { return fd_ >= 0; }

  // The stamp that it has at the cell's address. A debugger shows zeros for what is left out.
  uint64_t stamp_at(const Cell& cell, uint32_t number) const {
    for (const Elf64_Phdr& segment : segments_) {
      const uint64_t at = reinterpret_cast<uintptr_t>(&cell) - segment.p_vaddr;
      if (at >= segment.p_filesz && at < segment.p_memsz) return kZeros;
      Cell seen{};
      if (at < segment.p_filesz && read_at(fd_, std::span(&seen, 1), segment.p_offset + at)) {
        return stamp_of(seen, number);
      }
    }
    return kMissing;
  }

 private:
  int fd_ = -1;
  std::vector<Elf64_Phdr> segments_;
};

}  // namespace promises
