#include "files/reads/passes.h"

#include <algorithm>
#include <utility>

namespace pagelend::reads {
namespace {

constexpr uint64_t kLongPassBytes = uint64_t{1} << 20U;
constexpr Duration kLongestPause = 250ms;

}  // namespace

Passes::Pass* Passes::find(Handle handle, uint64_t end, uint64_t tolerance) {
  auto* found = std::ranges::find_if(passes_, [&](const Pass& pass) {
    return pass.handle == handle && pass.end <= end + tolerance && end <= pass.end + tolerance;
  });
  return found == passes_.end() ? nullptr : found;
}

uint64_t Passes::note(const Request& request, Time now) {
  Pass* pass = find(request.handle, request.offset, 0);
  if (pass == nullptr)
    pass = find(request.handle, request.offset, 3 * std::min(request.bytes, kLongPassBytes));
  if (pass == nullptr) {
    pass = std::ranges::min_element(passes_, {}, &Pass::used);
    *pass = {request.handle};
  }
  pass->end = std::max(pass->end, request.offset + request.bytes);
  pass->used = now;
  return std::exchange(pass->bytes, pass->bytes + request.bytes);
}

bool Passes::leads(const Request& request, Time now) {
  Pass* pass = find(request.handle, request.offset + request.bytes, 0);
  if (pass != nullptr) pass->used = now;
  return pass != nullptr;
}

size_t Passes::count(Time now) const {
  const auto is_under_way = [now](const Pass& pass) {
    return pass.bytes >= kLongPassBytes && now - pass.used < kLongestPause;
  };
  return std::max<size_t>(static_cast<size_t>(std::ranges::count_if(passes_, is_under_way)), 1);
}

}  // namespace pagelend::reads
