pagelend_library(pagelend_wire pagelend_os OpenSSL::Crypto IPSec_MB)
