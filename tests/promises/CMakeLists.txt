add_executable(promise_job clients/job.cc)
target_include_directories(promise_job PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(promise_job PRIVATE Threads::Threads)
