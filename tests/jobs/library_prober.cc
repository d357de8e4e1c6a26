// `job_library_prober LIBRARY` loads the library and never uses it. After a line of input it probes
// a table of 48 MiB.

#include <dlfcn.h>

#include <cstdint>
#include <cstdlib>
#include <iostream>
#include <vector>

namespace {

uint64_t mix(uint64_t value) {
  value *= 0x9e3779b97f4a7c15ULL;
  return (value ^ (value >> 32U)) * 0xbf58476d1ce4e5b9ULL >> 8U;
}

}  // namespace

int main(int /*argc*/, char** argv) {
  if (dlopen(argv[1], RTLD_NOW) == nullptr) return 1;
  std::vector<uint64_t> table(size_t{6} << 20U);
  for (size_t i = 0; i < table.size(); ++i) table[i] = mix(i);
  std::cout << "ready\n" << std::flush;
  std::cin.get();
  uint64_t wrong = 0;
  for (uint64_t i = 0; i < 50'000; ++i) {
    const size_t index = mix(i) % table.size();
    wrong += table[index] == mix(index) ? 0 : 1;
  }
  std::cout << wrong << " wrong\n" << std::flush;
  std::_Exit(0);  // `exit` would run the library's code.
}
