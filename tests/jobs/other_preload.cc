// Stands for a preloaded library of the user's. Once on, it makes every file read as "x". Its
// string functions insist on having been set up, as a sanitizer's do.

#include <dlfcn.h>
#include <sys/types.h>

namespace {

bool is_set_up = false;
bool is_on = false;
__attribute__((constructor)) void set_up() { is_set_up = true; }

template <class... Args>
ssize_t read_as_x(const char* name, int fd, char* data, Args... args) {
  const auto next = reinterpret_cast<ssize_t (*)(int, char*, Args...)>(dlsym(RTLD_NEXT, name));
  const ssize_t count = next(fd, data, args...);
  for (ssize_t i = 0; is_on && i < count; ++i) data[i] = 'x';
  return count;
}

}  // namespace

#pragma GCC visibility push(default)
extern "C" {

void turn_on() { is_on = true; }

ssize_t read(int fd, char* data, size_t bytes) { return read_as_x("read", fd, data, bytes); }

ssize_t pread(int fd, char* data, size_t bytes, off_t offset) {
  return read_as_x("pread", fd, data, bytes, offset);
}

ssize_t pread64(int fd, char* data, size_t bytes, off_t offset) {
  return read_as_x("pread64", fd, data, bytes, offset);
}

size_t strlen(const char* text) {
  if (!is_set_up) __builtin_trap();
  const volatile char* end = text;
  while (*end != '\0') ++end;
  return end - text;
}
}
#pragma GCC visibility pop
