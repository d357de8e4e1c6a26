add_executable(pagelend-access access.cc)
target_link_libraries(pagelend-access PRIVATE Threads::Threads nlohmann_json::nlohmann_json)

add_library(advise-random MODULE advise_random.cc)

add_executable(pagelend-paced paced.cc)

add_executable(pagelend-table table.cc)
target_link_libraries(pagelend-table PRIVATE Threads::Threads)

add_executable(pagelend-sort-suffixes sort_suffixes.cc)
target_compile_options(pagelend-sort-suffixes PRIVATE -fopenmp)
target_link_options(pagelend-sort-suffixes PRIVATE -fopenmp)

add_executable(pagelend-memory-calls memory_calls.cc)
target_link_libraries(pagelend-memory-calls PRIVATE Threads::Threads)

add_executable(pagelend-read-index read_index.cc)
target_link_libraries(pagelend-read-index PRIVATE Threads::Threads)

add_executable(pagelend-watched watched.cc)
target_link_libraries(pagelend-watched PRIVATE Threads::Threads)
