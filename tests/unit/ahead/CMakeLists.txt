pagelend_test(ahead_test pagelend_ahead pagelend_scout pagelend_sim_world)
# The scout runs this file's functions, and would report a sanitizer's own loads.
set_source_files_properties(machine_test.cc PROPERTIES COMPILE_OPTIONS -fno-sanitize=all)
