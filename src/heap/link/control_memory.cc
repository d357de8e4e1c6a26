#include "heap/link/control_memory.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include "os/kernel_features.h"

namespace pagelend::pager {
namespace {

Fd make_file() {
  Fd memory(must(memfd_create("pagelend", MFD_CLOEXEC | MFD_ALLOW_SEALING), "memfd_create"));
  must(ftruncate(memory.get(), sizeof(job::Control)), "ftruncate");
  // A job that could shrink it would kill the daemon with SIGBUS.
  must(fcntl(memory.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL), "F_ADD_SEALS");
  return memory;
}

}  // namespace

ControlMemory::ControlMemory(Fd inherited) : file_(inherited ? std::move(inherited) : make_file()) {
  void* mapped =
      mmap(nullptr, sizeof(job::Control), PROT_READ | PROT_WRITE, MAP_SHARED, file_.get(), 0);
  must(mapped == MAP_FAILED ? -1 : 0, "mmap");
  control_.reset(static_cast<job::Control*>(mapped),
                 [](job::Control* control) { munmap(control, sizeof *control); });
  control_->remapping.is_on = kernel::has_moves() ? 0 : 1;
  control_->has_only_read_only_images = kernel::maps_write_protected() ? 0 : 1;
}

uint64_t ControlMemory::inode() const {
  struct stat status{};
  fstat(file_.get(), &status);
  return status.st_ino;
}

void ControlMemory::free_buffer() {
  madvise(control_->buffer.data(), control_->buffer.size(), MADV_REMOVE);
}

}  // namespace pagelend::pager
