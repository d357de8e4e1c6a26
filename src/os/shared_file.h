#pragma once

#include <fcntl.h>
#include <sys/mman.h>

#include "os/fd.h"

namespace pagelend {

/// Owns a shared mapping of a file's start. Throws std::system_error.
class Mapping {
 public:
  Mapping(int fd, size_t bytes, int protection)
      : start_(mmap(nullptr, bytes, protection, MAP_SHARED | MAP_NORESERVE, fd, 0)), bytes_(bytes) {
    must(start_ == MAP_FAILED ? -1 : 0, "cannot map shared memory");
    madvise(start_, bytes, MADV_NOHUGEPAGE);
    madvise(start_, bytes, MADV_DONTDUMP);
  }
  Mapping(const Mapping&) = delete;
  Mapping& operator=(const Mapping&) = delete;
  ~Mapping() { munmap(start_, bytes_); }

  template <class Part>
  Part* at(size_t offset) const {
    return reinterpret_cast<Part*>(static_cast<char*>(start_) + offset);
  }

 private:
  void* start_;
  size_t bytes_;
};

/// A sparse file in memory, mapped for writing. Nobody can resize it. Throws std::system_error.
class SharedFile : public Fd, public Mapping {
 public:
  SharedFile(const char* name, size_t bytes, int more_seals = 0)
      : Fd(create(name, bytes)), Mapping(get(), bytes, PROT_READ | PROT_WRITE) {
    must(fcntl(get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL | more_seals),
         "cannot seal {}", name);
  }

 private:
  static Fd create(const char* name, size_t bytes) {
    Fd file(must(memfd_create(name, MFD_CLOEXEC | MFD_ALLOW_SEALING), "cannot create {}", name));
    must(ftruncate(file.get(), static_cast<off_t>(bytes)), "cannot size {}", name);
    return file;
  }
};

}  // namespace pagelend
