pagelend_library(pagelend_core tsl::robin_map fmt::fmt)

# The core's tables lie in kept memory, which needs nothing but the core's own types.
file(GLOB kept CONFIGURE_DEPENDS ../restart/kept/*.cc)
target_sources(pagelend_core PRIVATE ${kept})
