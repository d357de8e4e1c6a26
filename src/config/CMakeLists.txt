find_package(tomlplusplus REQUIRED)
pagelend_library(pagelend_config pagelend_heap)
target_link_libraries(pagelend_config PRIVATE tomlplusplus::tomlplusplus nlohmann_json::nlohmann_json)
target_compile_definitions(pagelend_config PUBLIC PAGELEND_VERSION="${PROJECT_VERSION}")
