pagelend_test(lines_test pagelend_ahead)
# A sanitizer would hold locks of its own while the test's fault handler runs.
target_sources(lines_test PRIVATE ${PROJECT_SOURCE_DIR}/src/agent/lines/line_reader.cc)
set_source_files_properties(${PROJECT_SOURCE_DIR}/src/agent/lines/line_reader.cc
                            PROPERTIES COMPILE_OPTIONS "-O2;-fno-sanitize=all;$<$<CXX_COMPILER_ID:Clang>:-mno-implicit-float>")
