/* A static program that is linked with this has code that it may write to, and so gets no agent. */
__asm__(".pushsection .writable_code, \"awx\"; ret; .popsection");
