pagelend_library(pagelend_abi)

# The agent compiles the same sources with its own options.
get_target_property(sources pagelend_abi SOURCES)
add_library(pagelend_abi_sources INTERFACE)
target_sources(pagelend_abi_sources INTERFACE ${sources})
