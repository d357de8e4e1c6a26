pagelend_library(pagelend_pager pagelend_admin pagelend_ahead pagelend_config pagelend_lines
                 pagelend_seal pagelend_store)
add_dependencies(pagelend_pager pagelend_agent)

# A process owns its mapped files and its lines, and they use its page tables.
file(GLOB_RECURSE sources CONFIGURE_DEPENDS ../files/images/*.cc ../files/imports/*.cc
     ../files/mapped/*.cc ../files/indexes/*.cc ../files/reads/*.cc ../ahead/lines/*.cc)
target_sources(pagelend_pager PRIVATE ${sources})

# `pagelend run` judges its command as the agent judges the command's children.
target_sources(pagelend_pager PRIVATE ../agent/attaching/loadable.cc)

file(RELATIVE_PATH agent_folder ${CMAKE_INSTALL_FULL_BINDIR} ${CMAKE_INSTALL_FULL_LIBDIR}/pagelend)
target_compile_definitions(pagelend_pager INTERFACE PAGELEND_AGENT_FOLDER="${agent_folder}"
                           PAGELEND_AGENT_FILE="$<TARGET_FILE_NAME:pagelend_agent>")
