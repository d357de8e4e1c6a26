pagelend_library(pagelend_store pagelend_os lz4 xxhash)
