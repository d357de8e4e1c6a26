find_package(tomlplusplus REQUIRED)
pagelend_library(pagelend_config pagelend_os)
target_link_libraries(pagelend_config PRIVATE tomlplusplus::tomlplusplus)
target_compile_definitions(pagelend_config PUBLIC PAGELEND_VERSION="${PROJECT_VERSION}")
