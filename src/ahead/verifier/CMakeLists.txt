# It links nothing of the translator, so that one mistake cannot be in both.
find_package(zydis REQUIRED)
pagelend_library(pagelend_verifier Zydis::Zydis)
