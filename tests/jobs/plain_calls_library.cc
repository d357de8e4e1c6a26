// A shared library that makes two system calls by instructions of its own, with constant numbers.

asm(R"(
  .text
  .globl raw_madvise, raw_fork
raw_madvise:
  mov $28, %eax
  syscall
  ret
raw_fork:
  mov $57, %eax
  syscall
  ret
)");
