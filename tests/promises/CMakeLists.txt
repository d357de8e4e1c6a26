add_executable(promise_job clients/job.cc)
target_link_libraries(promise_job PRIVATE Threads::Threads)
