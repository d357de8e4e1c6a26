// Preloaded into a program, it sums that program's code again and again. It says on standard error
// when the sum changes, or at the end that it never has.

#include <link.h>

#include <atomic>
#include <cstdio>
#include <span>
#include <thread>

namespace {

std::span<const volatile uint8_t> code;
std::atomic<bool> has_changed = false;

// The first object is the program.
int find_code(dl_phdr_info* program, size_t /*bytes*/, void* /*data*/) {
  for (const Elf64_Phdr& part : std::span(program->dlpi_phdr, program->dlpi_phnum)) {
    if (part.p_type == PT_LOAD && (part.p_flags & PF_X) != 0)
      code = {reinterpret_cast<const uint8_t*>(program->dlpi_addr + part.p_vaddr), part.p_filesz};
  }
  return 1;
}

uint64_t sum_of_code() {
  uint64_t sum = 0;
  for (const uint8_t byte : code) sum = sum * 31 + byte;
  return sum;
}

[[gnu::constructor]] void watch() {
  dl_iterate_phdr(find_code, nullptr);
  std::thread([first = sum_of_code()] {
    while (sum_of_code() == first) std::this_thread::sleep_for(std::chrono::milliseconds(5));
    has_changed = true;
    (void)std::fputs("the code has changed\n", stderr);
  }).detach();
}

[[gnu::destructor]] void tell() {
  if (!has_changed) (void)std::fputs("the code is as it was\n", stderr);
}

}  // namespace
