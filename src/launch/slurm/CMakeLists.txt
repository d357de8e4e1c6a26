# The plugin is loaded into Slurm, which accepts it only if it was built for the same release.
add_library(slurm_plugin MODULE plugin.cc lift_pause.cc ../../os/cgroup_settings.cc
  ../../os/machine_memory.cc)
target_link_libraries(slurm_plugin PRIVATE fmt::fmt-header-only)
set(SLURM_HEADERS "" CACHE PATH "The folder with slurm/spank.h, if not this machine's own")
target_include_directories(slurm_plugin PRIVATE ${SLURM_HEADERS})
set_target_properties(slurm_plugin PROPERTIES OUTPUT_NAME slurm-plugin PREFIX "")
file(RELATIVE_PATH script /${CMAKE_INSTALL_LIBDIR}/pagelend /${CMAKE_INSTALL_DATADIR}/pagelend/slurm/job)
target_compile_definitions(slurm_plugin PRIVATE PAGELEND_SLURM_SCRIPT="${script}")
target_compile_options(slurm_plugin PRIVATE -fno-sanitize=all)
target_link_options(slurm_plugin PRIVATE -fno-sanitize=all)

add_executable(slurm-task task.cc)
use_system_libraries(slurm-task)
file(RELATIVE_PATH program /${CMAKE_INSTALL_LIBDIR}/pagelend /${CMAKE_INSTALL_BINDIR}/pagelend)
target_compile_definitions(slurm-task PRIVATE PAGELEND_PROGRAM="${program}")

add_dependencies(pagelend slurm_plugin slurm-task)
install(TARGETS slurm_plugin slurm-task DESTINATION ${CMAKE_INSTALL_LIBDIR}/pagelend)
