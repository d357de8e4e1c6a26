find_package(CLI11 REQUIRED)
file(GLOB sources CONFIGURE_DEPENDS *.cc)

# Each NAME_command.cc defines add_NAME_command(CLI::App&), and main calls them all.
set(commands "")
foreach(source ${sources})
  if(source MATCHES "/([a-z_]+)_command[.]cc$")
    string(APPEND commands "PAGELEND_COMMAND(add_${CMAKE_MATCH_1}_command)\n")
  endif()
endforeach()
file(CONFIGURE OUTPUT commands.inc CONTENT "${commands}")

add_executable(pagelend ${sources})
target_include_directories(pagelend PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(pagelend PRIVATE CLI11::CLI11)
target_link_options(pagelend PRIVATE LINKER:--as-needed)

# It links the library of every folder in src, but those that are no part of the program.
file(GLOB folders CONFIGURE_DEPENDS RELATIVE ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/src/*)
list(REMOVE_ITEM folders agent sim)
foreach(folder ${folders})
  target_link_libraries(pagelend PRIVATE $<TARGET_NAME_IF_EXISTS:pagelend_${folder}>)
endforeach()

install(TARGETS pagelend)
