pagelend_test(seal_test pagelend_seal)
target_sources(seal_test PRIVATE ${PROJECT_SOURCE_DIR}/src/agent/base/sha256.cc)
