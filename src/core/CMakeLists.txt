pagelend_library(pagelend_core tsl::robin_map fmt::fmt)
