pagelend_library(pagelend_core pagelend_abi tsl::robin_map fmt::fmt)
