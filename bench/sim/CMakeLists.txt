# A Valgrind tool is a static program without libc, at the address where Valgrind expects it.
add_executable(pagetrace-amd64-linux EXCLUDE_FROM_ALL page_trace.c)
target_include_directories(pagetrace-amd64-linux SYSTEM PRIVATE /usr/include/valgrind)
target_compile_definitions(pagetrace-amd64-linux PRIVATE VGA_amd64 VGO_linux VGP_amd64_linux)
target_compile_options(pagetrace-amd64-linux PRIVATE -fno-builtin -fno-stack-protector -fno-pie
                                                     -Wno-unused-parameter)
target_link_options(pagetrace-amd64-linux PRIVATE -static -nodefaultlibs -nostartfiles -u _start
                    LINKER:-Ttext-segment=0x58000000)
target_link_directories(pagetrace-amd64-linux PRIVATE /usr/lib/x86_64-linux-gnu/valgrind)
target_link_libraries(pagetrace-amd64-linux PRIVATE coregrind-amd64-linux vex-amd64-linux gcc
                                                    gcc-sup-amd64-linux)
