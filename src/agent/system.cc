#include "agent/system.h"

#include <sys/uio.h>

#include <cstring>

namespace pagelend::agent {

void say(std::initializer_list<const char*> parts, long fd) {
  iovec line[12];
  size_t count = 0;
  const auto add = [&](const char* text) {
    if (count < std::size(line)) line[count++] = {const_cast<char*>(text), std::strlen(text)};
  };
  add("pagelend: ");
  for (const char* part : parts) add(part);
  add("\n");
  sys(SYS_writev, fd, line, count);
}

}  // namespace pagelend::agent
