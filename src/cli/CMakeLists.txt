find_package(CLI11 REQUIRED)
file(GLOB sources CONFIGURE_DEPENDS *.cc)
list(FILTER sources EXCLUDE REGEX "/main[.]cc$")
add_library(pagelend_cli OBJECT ${sources})
target_link_libraries(pagelend_cli PUBLIC CLI11::CLI11)

# It links the library of every folder in src, but those that are no part of the program.
file(GLOB folders CONFIGURE_DEPENDS RELATIVE ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/src/*)
list(REMOVE_ITEM folders agent cli sim)
foreach(folder ${folders})
  target_link_libraries(pagelend_cli PUBLIC $<TARGET_NAME_IF_EXISTS:pagelend_${folder}>)
endforeach()

# Each NAME_command.cc defines add_NAME_command(CLI::App&), and main calls those that are given.
function(add_program program)
  list(TRANSFORM ARGN REPLACE ".+" "PAGELEND_COMMAND(add_\\0_command)\n")
  string(JOIN "" commands ${ARGN})
  file(CONFIGURE OUTPUT ${program}/commands.inc CONTENT "${commands}")
  add_executable(${program} main.cc)
  target_include_directories(${program} PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/${program})
endfunction()

list(FILTER sources INCLUDE REGEX "_command[.]cc$")
list(TRANSFORM sources REPLACE ".*/([a-z_]+)_command[.]cc$" "\\1" OUTPUT_VARIABLE commands)
add_program(pagelend ${commands})
target_link_libraries(pagelend PRIVATE pagelend_cli)
target_link_options(pagelend PRIVATE LINKER:--as-needed)
use_system_libraries(pagelend)
install(TARGETS pagelend)

# The client for containers, which runs whatever libraries they have. It takes our archives by their
# files, since their targets would bring shared libraries along.
if(NOT SANITIZE)
  add_program(pagelend-static run)
  target_sources(pagelend-static PRIVATE static/libraries.cc static/without_modules.cc
    "$<FILTER:$<TARGET_OBJECTS:pagelend_cli>,INCLUDE,/(rules|run_command|target)[.]cc[.]o$>")
  target_compile_definitions(pagelend-static PRIVATE
    $<TARGET_PROPERTY:pagelend_cli,INTERFACE_COMPILE_DEFINITIONS> TOML_HEADER_ONLY=0)
  set(archives abi admin cluster config core heap jobs launch os seal store swap wire)
  list(TRANSFORM archives PREPEND pagelend_)
  add_dependencies(pagelend-static ${archives})
  list(TRANSFORM archives REPLACE ".+" "$<TARGET_FILE:\\0>")
  target_link_libraries(pagelend-static PRIVATE -static -Wl,--gc-sections,--start-group ${archives}
                        -Wl,--end-group crypto IPSec_MB lz4 xxhash)
  target_link_options(pagelend-static PRIVATE
                      LINKER:--wrap=dlopen,--wrap=getaddrinfo,--wrap=gethostbyname
                      LINKER:--wrap=getgrnam,--wrap=getpwnam,--wrap=getpwuid)
  install(TARGETS pagelend-static OPTIONAL)
endif()
