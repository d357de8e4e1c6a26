#pragma once

// A program's descriptor 2 may be a pipe whose output it parses, or a file of its data. So the
// agent warns only where that is still the job's standard error.

#include <sys/stat.h>
#include <sys/uio.h>

#include <array>
#include <charconv>
#include <csignal>
#include <cstdint>
#include <string_view>

#include "abi/system_call.h"

namespace pagelend::agent {

/// It holds the `identity_of` the job's standard error.
inline constexpr const char* kErrorsVariable = "PAGELEND_STDERR";
/// The end of a note that `pagelend run` must print, since the agent could not.
inline constexpr std::string_view kUnsaidEnd = " (its standard error was redirected)";

using FileIdentity = std::array<char, 40>;

/// Text, which is empty for a closed descriptor.
inline FileIdentity identity_of(int fd) {
  FileIdentity text{};
  struct stat file{};
  if (failed(sys(SYS_fstat, fd, &file))) return text;
  char* colon = std::to_chars(text.data(), &text[16], file.st_dev, 16).ptr;
  *colon = ':';
  std::to_chars(colon + 1, &text.back(), file.st_ino, 16);
  return text;
}

/// Prints one line, made of `parts`. A failure raises no signal.
inline void say(std::initializer_list<const char*> parts, long fd = 2) {
  iovec line[12];
  size_t count = 0;
  const auto add = [&](std::string_view text) {
    if (count < std::size(line)) line[count++] = {const_cast<char*>(text.data()), text.size()};
  };
  add("pagelend: ");
  for (const char* part : parts) add(part);
  add("\n");
  const auto bit_of = [](int number) { return uint64_t{1} << (number - 1U); };
  const uint64_t both = bit_of(SIGPIPE) | bit_of(SIGXFSZ);
  uint64_t before = 0;
  sys(SYS_rt_sigprocmask, SIG_BLOCK, &both, &before, sizeof both);
  if (const long result = sys(SYS_writev, fd, line, count); result == -EPIPE || result == -EFBIG) {
    const uint64_t raised = bit_of(result == -EPIPE ? SIGPIPE : SIGXFSZ);
    constexpr timespec kNoWait{};
    sys(SYS_rt_sigtimedwait, &raised, nullptr, &kNoWait, sizeof raised);
  }
  sys(SYS_rt_sigprocmask, SIG_SETMASK, &before, nullptr, sizeof before);
}

}  // namespace pagelend::agent
