# The program that test_swap.py runs, with the agent and without.
foreach(name holder holder_static)
  add_executable(job_${name} holder.c)
  target_link_libraries(job_${name} PRIVATE Threads::Threads)
endforeach()
target_link_libraries(job_holder_static PRIVATE without_agent)

add_executable(job_ticker ticker.c)
target_link_libraries(job_ticker PRIVATE Threads::Threads without_agent)

add_executable(job_static_holder ../jobs/static_holder.c)
target_link_libraries(job_static_holder PRIVATE -static Threads::Threads)
