find_package(CLI11 REQUIRED)
add_executable(sim_coordinator main.cc)
target_link_libraries(sim_coordinator PRIVATE pagelend_sim_epochs CLI11::CLI11
                                              nlohmann_json::nlohmann_json)
