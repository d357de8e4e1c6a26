#include "core/epochs/demand.h"

#include <cmath>
#include <utility>

namespace pagelend {

AgeHistogram Demand::take(Time now) {
  const double epochs = std::max(1.0 * (now - std::exchange(since_, now)) / epoch_, 0.25);
  AgeHistogram demand = std::exchange(wanted_, {});
  const auto freed = static_cast<double>(std::exchange(freed_, 0));
  const auto wanted = static_cast<double>(demand.total());
  const double scale = wanted > freed ? (wanted - freed) / wanted / epochs : 0;
  for (uint64_t& pages : demand.pages) {
    pages = static_cast<uint64_t>(std::llround(static_cast<double>(pages) * scale));
  }
  return demand;
}

}  // namespace pagelend
