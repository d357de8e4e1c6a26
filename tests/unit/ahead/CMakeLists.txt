add_library(pagelend_own_job STATIC ${PROJECT_SOURCE_DIR}/src/agent/scouts/runner.cc no_tripwire.cc)
target_compile_options(pagelend_own_job PRIVATE -O2 -fno-stack-protector -fno-sanitize=all -U_GLIBCXX_ASSERTIONS)
target_link_libraries(pagelend_own_job PUBLIC pagelend_scout)

pagelend_test(ahead_test pagelend_ahead pagelend_own_job pagelend_sim_world)
# The scout runs these files' functions, and would report a sanitizer's own loads.
set_source_files_properties(machine_test.cc split_run_test.cc PROPERTIES COMPILE_OPTIONS -fno-sanitize=all)
