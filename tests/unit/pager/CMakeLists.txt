pagelend_test(pager_test pagelend_node pagelend_sim_paging)
target_sources(pager_test PRIVATE ${PROJECT_SOURCE_DIR}/src/agent/filter/raw_calls.cc)
