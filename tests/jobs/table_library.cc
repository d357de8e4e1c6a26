// A library with a table that has initial values, as a Fortran BLOCK DATA has. It is 24 MiB of 7s.

asm(".pushsection .data; .globl table; .type table, @object; .size table, 24 << 20; .balign 8;"
    "table: .fill 24 << 20, 1, 7; .popsection");
