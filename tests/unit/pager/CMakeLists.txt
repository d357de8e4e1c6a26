pagelend_test(pager_test pagelend_pager)
target_sources(pager_test PRIVATE ${PROJECT_SOURCE_DIR}/src/agent/raw_calls.cc)
