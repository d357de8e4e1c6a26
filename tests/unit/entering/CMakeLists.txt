find_package(zydis REQUIRED)
pagelend_test(entering_test pagelend_abi Zydis::Zydis)
target_sources(entering_test PRIVATE ${PROJECT_SOURCE_DIR}/src/agent/entering/instructions.cc)
