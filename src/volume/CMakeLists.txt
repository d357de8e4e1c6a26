file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_library(pagelend_volume STATIC ${sources})
target_link_libraries(pagelend_volume PUBLIC pagelend_store)
