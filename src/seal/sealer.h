#pragma once

#include <functional>

#include "os/fd.h"
#include "seal/format.h"

namespace pagelend {

/// Opens for reading what a user has named, which need not be a regular file. It follows no link
/// at the path's end, and throws as `seal_file` does.
Fd open_index(const std::filesystem::path& path);

struct Sealed {
  Sha256 fingerprint{};
  /// It had a good seal by this user already.
  bool already = false;
};

/// Reads the file with that many threads, and writes its seal, which appears whole or not at all.
/// The path is absolute, and it is an error if a link is on it. `progress` is told of bytes read,
/// from one thread at a time. A writer that turns up meanwhile raises SIGIO, which the caller
/// ignores. Throws an exception whose message is a clause about the file.
Sealed seal_file(const std::filesystem::path& path, size_t threads,
                 const std::function<void(uint64_t bytes)>& progress);

}  // namespace pagelend
