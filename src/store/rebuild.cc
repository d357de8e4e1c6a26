#include "store/rebuild.h"

namespace pagelend {

void Rebuild::run() {
  Patch unpacked;
  if (!patch.empty()) unpacked = Patch::unpack(patch);
  for (const size_t word : unpacked.words) __builtin_prefetch(&fetched.bytes[word * kWordBytes]);
  const Words patched = unpacked.differing_from(fetched.bytes);
  unpacked.write_to(fetched.own_bytes);
  const Sketcher::Result rebuilt = (*sketcher)(fetched.bytes);
  watch.clear();
  if (!patch.empty() && rebuilt.mac != unpacked.check.mac) return;
  for (const Bytes part : {std::as_bytes(std::span(&rebuilt.sketch, 1)), patched.bytes()})
    watch.insert(watch.end(), part.begin(), part.end());
}

}  // namespace pagelend
