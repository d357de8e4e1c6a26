# The target `rpm`. It links the build's objects once more, against the C library of RHEL 8 and with
# the other libraries inside, so a function that RHEL 8 lacks fails the link.

set(RHEL_PARTS /opt/pagelend-tests CACHE PATH "Where scripts/install-containers.sh has put its packages")
set(sysroot ${RHEL_PARTS}/glibc-2.28/x86_64-conda-linux-gnu/sysroot)
if(SANITIZE)
  return()
endif()
set_directory_properties(PROPERTIES EXCLUDE_FROM_ALL ON)

set(archives)
get_directory_property(folders DIRECTORY ${PROJECT_SOURCE_DIR} SUBDIRECTORIES)
list(FILTER folders EXCLUDE REGEX /src/sim)
foreach(folder ${folders})
  get_directory_property(targets DIRECTORY ${folder} BUILDSYSTEM_TARGETS)
  foreach(target ${targets})
    get_target_property(type ${target} TYPE)
    if(type STREQUAL STATIC_LIBRARY)
      list(APPEND archives $<TARGET_FILE:${target}>)
    endif()
  endforeach()
endforeach()

add_library(rhel_libc OBJECT newer_libc.cc)
set_target_properties(rhel_libc PROPERTIES POSITION_INDEPENDENT_CODE ON CXX_VISIBILITY_PRESET hidden)
add_library(rhel_libraries STATIC "$<FILTER:$<TARGET_OBJECTS:pagelend-static>,INCLUDE,/libraries[.]cc[.]o$>")

set(tree ${CMAKE_CURRENT_BINARY_DIR}/usr)
set(own ${CMAKE_INSTALL_LIBDIR}/pagelend)
add_custom_target(rpm
  COMMAND rpmbuild --quiet -bb ${CMAKE_CURRENT_SOURCE_DIR}/pagelend.spec
    "-D_topdir ${CMAKE_CURRENT_BINARY_DIR}/work" "-D_rpmdir ${PROJECT_BINARY_DIR}"
    "-Dproject_version ${PROJECT_VERSION}" "-Drelinked ${tree}" "-Down /usr/${own}"
    "-Dzydis $<TARGET_SONAME_FILE:Zydis::Zydis>" "-Dscripts ${PROJECT_SOURCE_DIR}/packaging/debian"
  VERBATIM)
add_dependencies(rpm pagelend pagelend-static)
find_package(zydis REQUIRED)

# Makes rhel-NAME into the file that replaces NAME's in this folder of the package.
function(link_for_rhel name folder)
  set_target_properties(rhel-${name} PROPERTIES OUTPUT_NAME ${name} PREFIX ""
    RUNTIME_OUTPUT_DIRECTORY ${tree}/${folder} LIBRARY_OUTPUT_DIRECTORY ${tree}/${folder}
    BUILD_WITH_INSTALL_RPATH ON INSTALL_RPATH "$ORIGIN/../${own};/usr/lib64"
    EXPORT_COMPILE_COMMANDS OFF)
  target_link_options(rhel-${name} PRIVATE --sysroot=${sysroot} -B${sysroot}/usr/lib64
    -L${sysroot}/usr/lib64 -static-libstdc++ -s
    LINKER:--as-needed,--gc-sections,--allow-shlib-undefined,--exclude-libs=ALL,--disable-new-dtags)
  target_link_libraries(rhel-${name} PRIVATE rhel_libc ${ARGN} pthread dl rt)
  add_dependencies(rpm rhel-${name})
endfunction()

add_executable(rhel-pagelend $<TARGET_OBJECTS:pagelend> $<TARGET_OBJECTS:pagelend_cli>)
add_executable(rhel-pagelend-scout $<TARGET_OBJECTS:pagelend-scout>)
# Debian has cpp-httplib only as a shared library. conda-forge's header holds all its code.
add_executable(rhel-pagelend-monitor ${PROJECT_SOURCE_DIR}/src/monitor/main.cc
  "$<FILTER:$<TARGET_OBJECTS:pagelend-monitor>,EXCLUDE,/main[.]cc[.]o$>")
target_include_directories(rhel-pagelend-monitor PRIVATE ${RHEL_PARTS}/httplib/include
  $<TARGET_PROPERTY:pagelend-monitor,BINARY_DIR>)
target_compile_definitions(rhel-pagelend-monitor PRIVATE $<TARGET_PROPERTY:pagelend_status,COMPILE_DEFINITIONS>)
foreach(program pagelend pagelend-scout pagelend-monitor)
  # RHEL has libseccomp. Debian has no archive of Zydis, so the package brings the shared library.
  link_for_rhel(${program} ${CMAKE_INSTALL_BINDIR} -Wl,--start-group ${archives} rhel_libraries
    -Wl,--end-group libcrypto.a libIPSec_MB.a liblz4.a libxxhash.a seccomp Zydis)
endforeach()

add_executable(rhel-slurm-task $<TARGET_OBJECTS:slurm-task>)
link_for_rhel(slurm-task ${own})
add_library(rhel-slurm-plugin MODULE $<TARGET_OBJECTS:slurm_plugin>)
link_for_rhel(slurm-plugin ${own})
