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
  Root root;
  if (!decode(page, magic) || magic != kMagic || !decode(page, root.version)) return std::nullopt;
  if (root.version == 0 || root.version > kFormatVersion) {
    throw std::runtime_error(fmt::format(
        "it has format version {}, and this release reads up to {}", root.version, kFormatVersion));
  }
  if (!decode(page, root) || !decode(page, root.volume_id) || root.size_bytes == 0 ||
      root.size_bytes > kMaxBytes) {
    return std::nullopt;
  }
  // So an earlier volume has its id before any commit, and a backup of it has the same.
  if (root.version < kFormatVersion)
    root.volume_id = root.strict ? root.strict.id : checksum({}, root.id.generation) | 1U;
  return root;
}

// Whether what is left of a root has the draft's checksum, or its pointers.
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
  encode(root.version, bytes);
  encode(root, bytes);
  if (root.version == kFormatVersion) encode(root.volume_id, bytes);
  bytes.resize(kCheckedBytes);
  encode(checksum(bytes), bytes);
  std::ranges::copy(bytes, page.begin());
}

// Releases up to 0.4.0 leave an old draft, but cannot have written a file of the present version.
ChosenRoot choose_root(Bytes main, Bytes spare, Bytes draft) {
  if (const std::optional<Root> root = decode_root(main)) return {*root};
  if (const std::optional<Root> root = decode_root(spare)) return {*root};
  if (const std::optional<Root> root = decode_root(draft)) {
    if (vouches_for(main, draft, *root) || vouches_for(spare, draft, *root)) return {*root};
    if (root->version == kFormatVersion) return {.root = *root, .is_doubted = true};
  }
  throw std::runtime_error("all copies of its root are damaged");
}

// A volume has no draft until its first commit. Origins came with drafts, and are there at once.
bool predates_drafts(const Root& root, Bytes draft) {
  if (root.version == kFormatVersion || root.origin) return false;
  const std::optional<Root> drafted = decode_root(draft);
  return !drafted || drafted->id < root.id;
}

}  // namespace pagelend::volume
