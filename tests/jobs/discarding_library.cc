// A shared library whose only system call of its own is madvise.

asm(R"(
  .text
  .globl raw_madvise
raw_madvise:
  mov $28, %eax
  syscall
  ret
)");
