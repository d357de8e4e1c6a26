#pragma once

#include <dirent.h>
#include <fcntl.h>

#include <charconv>
#include <cstring>

#include "agent/base/system.h"

namespace pagelend::agent {

/// Calls `visit(folder, name)` for each entry of a folder, until that gives false.
template <class Visit>
void for_each_name(int parent, const char* path, Visit visit) {
  const long folder = sys(SYS_openat, parent, path, O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  alignas(dirent64) char entries[1024] = {};
  for (long bytes = 0; (bytes = sys(SYS_getdents64, folder, entries, sizeof entries)) > 0;) {
    for (long at = 0; at < bytes;) {
      const auto* entry = reinterpret_cast<const dirent64*>(entries + at);
      if (!visit(folder, static_cast<const char*>(entry->d_name)))
        return void(sys(SYS_close, folder));
      at += entry->d_reclen;
    }
  }
  sys(SYS_close, folder);
}

/// Calls `visit(folder, name, number)` for each entry of a folder in /proc whose name is a number.
template <class Visit>
void for_each_number(const char* path, Visit visit) {
  for_each_name(AT_FDCWD, path, [&](long folder, const char* name) {
    int number = -1;
    std::from_chars(name, name + std::strlen(name), number);
    if (number >= 0) visit(folder, name, number);
    return true;
  });
}

}  // namespace pagelend::agent
