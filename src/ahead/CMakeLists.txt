find_package(zydis REQUIRED)

file(GLOB scout_sources CONFIGURE_DEPENDS scout/*.cc)
# See runtime/runtime.h.
file(GLOB runtime_sources CONFIGURE_DEPENDS runtime/*.cc)
set_property(SOURCE ${runtime_sources} PROPERTY COMPILE_OPTIONS -O2 -fno-builtin -fno-jump-tables
             -fomit-frame-pointer -fno-exceptions -fno-stack-protector -fno-sanitize=all
             -U_GLIBCXX_ASSERTIONS -fno-tree-vectorize -mno-sse -mno-mmx)
add_library(pagelend_scout STATIC ${scout_sources} ${runtime_sources} ../os/processes.cc)
target_link_libraries(pagelend_scout PUBLIC pagelend_verifier seccomp fmt::fmt-header-only)
add_executable(pagelend-scout scout_main.cc ../os/process_handle.cc ../os/kernel_features.cc)
target_link_libraries(pagelend-scout PRIVATE pagelend_scout)
# A node may have many scouts, and each shared library costs each of them private memory.
target_link_options(pagelend-scout PRIVATE -static-libstdc++ -static-libgcc -Wl,--as-needed)
install(TARGETS pagelend-scout)

file(GLOB sources CONFIGURE_DEPENDS *.cc lines/*.cc prefetch/*.cc stubs/*.cc)
list(FILTER sources EXCLUDE REGEX scout_main)
add_library(pagelend_ahead STATIC ${sources})
target_link_libraries(pagelend_ahead PUBLIC pagelend_files Zydis::Zydis)
add_dependencies(pagelend_ahead pagelend-scout)
