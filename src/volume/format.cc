#include "volume/format.h"

#include <fmt/core.h>

#include <algorithm>

#include "core/base/codec.h"
#include "store/checksum.h"

namespace pagelend::volume {
namespace {

constexpr std::array<char, 8> kMagic{'P', 'L', 'V', 'O', 'L', 'U', 'M', 'E'};
constexpr size_t kCheckedBytes = kPageBytes - sizeof(uint64_t);

std::optional<Root> decode_root(Bytes page) {
  Bytes tail = page.subspan(kCheckedBytes);
  uint64_t sum = 0;
  if (!decode(tail, sum) || sum != checksum(page.first(kCheckedBytes))) return std::nullopt;
  std::array<char, 8> magic{};
  uint32_t version = 0;
  if (!decode(page, magic) || magic != kMagic || !decode(page, version)) return std::nullopt;
  if (version != kFormatVersion && version != kStrictFormatVersion) {
    throw std::runtime_error(
        fmt::format("it has format version {}, and this release reads up to {}", version,
                    kStrictFormatVersion));
  }
  Root root;
  if (!decode(page, root) || root.size_bytes == 0 || root.size_bytes > kMaxBytes) {
    return std::nullopt;
  }
  return root;
}

// A draft may be of a commit whose data was never synced, and releases up to 0.4.0 leave an old
// one. So it counts only if what is left of a root has the same checksum, or the same pointers.
bool vouches_for(Bytes remnant, Bytes draft, const Root& root) {
  const size_t head = sizeof kMagic + sizeof kFormatVersion + sizeof root.owner_uid +
                      sizeof root.size_bytes + root.top_nodes() * sizeof(Pointer);
  return std::ranges::equal(remnant.subspan(kCheckedBytes), draft.subspan(kCheckedBytes)) ||
         std::ranges::equal(remnant.first(head), draft.first(head));
}

}  // namespace

uint32_t checksum_of(Name name, Bytes content) {
  return static_cast<uint32_t>(checksum(content, name.number()));
}

void encode_root(const Root& root, MutableBytes page) {
  std::vector<std::byte> bytes;
  encode(kMagic, bytes);
  encode(root.strict ? kStrictFormatVersion : kFormatVersion, bytes);
  encode(root, bytes);
  bytes.resize(kCheckedBytes);
  encode(checksum(bytes), bytes);
  std::ranges::copy(bytes, page.begin());
}

Root choose_root(Bytes main, Bytes spare, Bytes draft) {
  if (const std::optional<Root> root = decode_root(main)) return *root;
  if (const std::optional<Root> root = decode_root(spare)) return *root;
  const std::optional<Root> root = decode_root(draft);
  if (root && (vouches_for(main, draft, *root) || vouches_for(spare, draft, *root))) return *root;
  throw std::runtime_error("both copies of its root are damaged");
}

}  // namespace pagelend::volume
