find_package(CLI11 REQUIRED)
file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(pagelend-sim ${sources})
target_link_libraries(pagelend-sim PRIVATE pagelend_sim_paging pagelend_sim_experiments CLI11::CLI11
                                           Threads::Threads)
