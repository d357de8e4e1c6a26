pagelend_test(ahead_test pagelend_ahead pagelend_scout pagelend_sim_world)
# The scout runs these files' functions, and would report a sanitizer's own loads.
set_source_files_properties(machine_test.cc split_run_test.cc PROPERTIES COMPILE_OPTIONS -fno-sanitize=all)
