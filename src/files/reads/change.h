#pragma once

#include <sys/stat.h>

#include <cstdint>

namespace pagelend::reads {

/// What has become of an open index, from least to most.
enum class Change : uint8_t {
  none,
  /// As by `chmod`, or by another file taking its name. Nothing vouches for shared pages any more.
  status,
  /// As by a write, or by `touch`.
  mtime,
  size,
  /// It is another file.
  file,
};

inline Change change_between(const struct stat& then, const struct stat& now) {
  const auto differ = [](timespec a, timespec b) {
    return a.tv_sec != b.tv_sec || a.tv_nsec != b.tv_nsec;
  };
  if (then.st_dev != now.st_dev || then.st_ino != now.st_ino) return Change::file;
  if (then.st_size != now.st_size) return Change::size;
  if (differ(then.st_mtim, now.st_mtim)) return Change::mtime;
  return differ(then.st_ctim, now.st_ctim) ? Change::status : Change::none;
}

}  // namespace pagelend::reads
