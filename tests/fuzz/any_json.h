#pragma once

#include "admin/protocol.h"
#include "fuzz/input.h"

namespace pagelend::fuzz {

inline Json any_value(Input& input, int depth = 0) {
  switch (input.below(depth < 20 ? 8 : 6)) {
    case 0:
      return input.number();
    case 1:
      return static_cast<int64_t>(input.number());
    case 2:
      return input.any<double>();
    case 3:
      return input.one_in(2);
    case 4:
      return input.text(input.below(80));
    case 5:
      return nullptr;
    case 6: {
      const size_t count = depth < 2 ? input.one_of<size_t>({0, 1, 2, 3, 32}) : 1;
      return Json::array_t(count, any_value(input, depth + 1));
    }
    default:
      return {{"name", any_value(input, depth + 1)}};
  }
}

}  // namespace pagelend::fuzz
