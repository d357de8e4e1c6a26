add_executable(pagelend-access access.cc)
target_link_libraries(pagelend-access PRIVATE Threads::Threads nlohmann_json::nlohmann_json)

add_library(advise-random MODULE advise_random.cc)

add_executable(pagelend-paced paced.cc)
