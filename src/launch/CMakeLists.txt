file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_library(pagelend_launch STATIC ${sources})
target_link_libraries(pagelend_launch PUBLIC pagelend_cluster pagelend_jobs pagelend_swap)
