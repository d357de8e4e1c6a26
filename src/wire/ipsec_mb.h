#pragma once

// Intel's multi-buffer library has the wide AES instructions, which OpenSSL 3.0 lacks.

#define LINUX  // The header aligns its types only then.
#include <intel-ipsec-mb.h>

#include <stdexcept>

namespace pagelend {

/// Holds the functions that suit this processor.
inline IMB_MGR* cipher_functions() {
  static IMB_MGR* const manager = [] {
    IMB_MGR* made = alloc_mb_mgr(0);
    if (made != nullptr) init_mb_mgr_auto(made, nullptr);
    if (made == nullptr || imb_get_errno(made) != 0) {
      throw std::runtime_error("cannot set up encryption: this processor needs AES instructions");
    }
    return made;
  }();
  return manager;
}

}  // namespace pagelend
