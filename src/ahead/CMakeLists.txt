find_package(zydis REQUIRED)

file(GLOB scout_sources CONFIGURE_DEPENDS scout/*.cc)
add_library(pagelend_scout STATIC ${scout_sources})
target_link_libraries(pagelend_scout PUBLIC Zydis::Zydis seccomp fmt::fmt)
add_executable(pagelend-scout scout_main.cc)
target_link_libraries(pagelend-scout PRIVATE pagelend_scout)
install(TARGETS pagelend-scout)

file(GLOB sources CONFIGURE_DEPENDS *.cc)
list(FILTER sources EXCLUDE REGEX scout_main)
add_library(pagelend_ahead STATIC ${sources})
target_link_libraries(pagelend_ahead PUBLIC pagelend_os)
add_dependencies(pagelend_ahead pagelend-scout)
