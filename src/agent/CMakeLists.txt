# Loaded into other people's programs: it needs libc alone, and runs before every other library.
file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
add_library(pagelend_agent MODULE ${sources})
set_target_properties(pagelend_agent PROPERTIES OUTPUT_NAME ${agent_name} CXX_VISIBILITY_PRESET hidden
                                                VISIBILITY_INLINES_HIDDEN ON)
target_compile_options(pagelend_agent PRIVATE -fno-exceptions -fno-rtti -fno-threadsafe-statics
                                              -fno-stack-protector -fno-sanitize=all -U_GLIBCXX_ASSERTIONS)
target_compile_definitions(pagelend_agent PRIVATE PAGELEND_AGENT_FILE="$<TARGET_FILE_NAME:pagelend_agent>")
set_source_files_properties(lines/line_reader.cc PROPERTIES COMPILE_OPTIONS "-O2;$<$<CXX_COMPILER_ID:Clang>:-mno-implicit-float>")
target_link_options(pagelend_agent PRIVATE -fno-sanitize=all LINKER:--as-needed,-z,now,-z,initfirst,-z,defs
                                           LINKER:-Bsymbolic-functions)
target_link_options(pagelend_agent PRIVATE LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/versions.map)
set_target_properties(pagelend_agent PROPERTIES LINK_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/versions.map)
# A debugger would put `break strlen` or `break read` into its like-named functions too, and a thread
# that is hidden from tracers dies there. Take this out to debug the agent itself.
target_link_options(pagelend_agent PRIVATE LINKER:--strip-all)
# A static program jumps there: see abi/entering.h.
target_link_options(pagelend_agent PRIVATE LINKER:--entry=pagelend_arrival)
# A container may have no C++ library, so any use of it must fail here.
target_link_libraries(pagelend_agent PRIVATE pagelend_abi_sources -nodefaultlibs c gcc)
install(TARGETS pagelend_agent DESTINATION ${CMAKE_INSTALL_LIBDIR}/pagelend)
