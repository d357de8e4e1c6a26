// A shared library that forks by an instruction of its own, with a constant number.

asm(R"(
  .text
  .globl raw_fork
raw_fork:
  mov $57, %eax
  syscall
  ret
)");
