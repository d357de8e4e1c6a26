# Programs that tests/system/test_pager*.py run, plainly and as jobs. Each checks what it reads.
foreach(name memory_model over_ram scenarios raw_scenarios)
  add_executable(job_${name} ${name}.cc)
  target_link_libraries(job_${name} PRIVATE Threads::Threads)
endforeach()
target_sources(job_scenarios PRIVATE file_scenarios.cc hidden_scenarios.cc large_scenarios.cc
               pin_scenarios.cc process_scenarios.cc racing_scenarios.cc unusual_scenarios.cc)
add_library(job_raw_library MODULE raw_library.cc)
set_target_properties(job_raw_library PROPERTIES PREFIX "" SUFFIX "")
# A scenario copies its code.
target_compile_options(job_raw_library PRIVATE -O2 -fno-sanitize=all)
add_executable(job_static static.c)
target_link_options(job_static PRIVATE -static)
add_executable(job_old_kernel old_kernel.cc)
add_executable(job_ring_static ring_programs.cc)
target_link_libraries(job_ring_static PRIVATE liburing.a Threads::Threads)
add_executable(job_ring_dynamic ring_programs.cc)
target_link_libraries(job_ring_dynamic PRIVATE uring Threads::Threads)
