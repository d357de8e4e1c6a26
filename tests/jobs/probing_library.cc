// Has the hot load of named_prober.cc, if that is told so.

asm(R"(
  .text
  .globl probe_in_library
  .type probe_in_library, @function
probe_in_library:
  {disp32} mov (%rdi), %rax
  ret
  .balign 32
)");
