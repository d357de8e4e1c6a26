// Preloaded for the comparison with the kernel's own paging: it turns off read-ahead on mapped
// files, without which a randomly probed index thrashes under a cgroup limit.

#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

extern "C" void* mmap(void* addr, size_t len, int prot, int flags, int fd, off_t offset) {
  void* start = reinterpret_cast<void*>(syscall(SYS_mmap, addr, len, prot, flags, fd, offset));
  if (start != MAP_FAILED && fd >= 0) madvise(start, len, MADV_RANDOM);
  return start;
}
