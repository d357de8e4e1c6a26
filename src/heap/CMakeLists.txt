find_package(zydis REQUIRED)
pagelend_library(pagelend_heap pagelend_seal nlohmann_json::nlohmann_json Zydis::Zydis)
