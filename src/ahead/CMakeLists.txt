find_package(zydis REQUIRED)

file(GLOB scout_sources CONFIGURE_DEPENDS scout/*.cc)
add_library(pagelend_scout STATIC ${scout_sources})
target_link_libraries(pagelend_scout PUBLIC Zydis::Zydis seccomp fmt::fmt-header-only)
add_executable(pagelend-scout scout_main.cc ../os/process_handle.cc ../os/processes.cc)
target_link_libraries(pagelend-scout PRIVATE pagelend_scout)
# A node may have many scouts, and each shared library costs each of them private memory.
target_link_options(pagelend-scout PRIVATE -static-libstdc++ -static-libgcc -Wl,--as-needed)
install(TARGETS pagelend-scout)

file(GLOB sources CONFIGURE_DEPENDS *.cc)
list(FILTER sources EXCLUDE REGEX scout_main)
add_library(pagelend_ahead STATIC ${sources})
target_link_libraries(pagelend_ahead PUBLIC pagelend_os)
add_dependencies(pagelend_ahead pagelend-scout)
