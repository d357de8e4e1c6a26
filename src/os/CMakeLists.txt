pagelend_library(pagelend_os pagelend_core spdlog::spdlog Threads::Threads)
