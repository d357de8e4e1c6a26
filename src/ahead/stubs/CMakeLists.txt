find_package(zydis REQUIRED)
pagelend_library(pagelend_lines pagelend_os Zydis::Zydis)
