// A damaged or forged seal is refused, or it has another fingerprint, or it tells the file's true
// pages from others as the good one does.
#include "seal/seal.h"

#include <fcntl.h>

#include "fuzz/input.h"
#include "fuzz/surroundings.h"
#include "seal/sealer.h"

namespace pagelend::fuzz {
namespace {

constexpr size_t kFileBytes = 130 * kPageBytes + 77;
constexpr SealLayout kLayout{kFileBytes};

struct SealedZeros {
  SealedZeros() {
    write_file(path, std::vector<std::byte>(kFileBytes));
    fingerprint = seal_file(path, 1, [](uint64_t) {}).fingerprint;
    read_at(Fd(open(seal_path(path).c_str(), O_RDONLY | O_CLOEXEC)).get(), 0, seal);
    file = Fd(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  }

  // Not in the temporary folder, which may be in memory.
  Folder folder{std::filesystem::current_path()};
  std::filesystem::path path = folder.path() / "index";
  Sha256 fingerprint{};
  std::vector<std::byte> seal = std::vector<std::byte>(kLayout.seal_bytes());
  Fd file;
};

/// Makes the digests of the first `levels` above the pages agree with what is below them.
void mend(MutableBytes seal, size_t levels) {
  std::vector<Sha256> groups(kLayout.groups());
  const MutableBytes stored = seal.subspan(sizeof(SealHeader), groups.size() * sizeof(Sha256));
  for (size_t group = 0; group < groups.size(); ++group) {
    groups[group] =
        sha256(seal.subspan(kLayout.offset_of_page_digest(group * SealLayout::kGroupPages),
                            kLayout.pages_in(group) * sizeof(Sha256)));
  }
  if (levels >= 1) std::ranges::copy(std::as_bytes(std::span(groups)), stored.begin());
  if (levels < 2) return;
  std::ranges::copy(fingerprint_of(kFileBytes, groups),
                    seal.subspan(offsetof(SealHeader, fingerprint)).begin());
}

}  // namespace

void run(Input& input) {
  static const SealedZeros good;
  std::vector<std::byte> other(kPageBytes, std::byte{1});
  std::vector<std::byte> forged = good.seal;
  const auto page = static_cast<PageIndex>(input.below(kLayout.pages()));
  if (input.one_in(2)) {
    std::ranges::copy(sha256(other), &forged[kLayout.offset_of_page_digest(page)]);
  }
  while (input.one_in(2)) {
    const size_t at = input.below((input.one_in(2) ? sizeof(SealHeader) : forged.size()) / 4 - 1);
    const uint64_t word = input.number();
    std::memcpy(&forged[at * 4], &word, input.one_of<size_t>({1, 4, 8}));
  }
  mend(forged, input.below(3));
  forged.resize(input.usually(forged.size()) % 20000);
  write_file(seal_path(good.path), forged);

  std::optional<Seal> seal;
  try {
    seal.emplace(good.file.get(), Seal::Trust{geteuid()});
  } catch (const std::runtime_error&) {
    return PL_CHECK(forged != good.seal);
  }
  PL_CHECK(seal->file_bytes() == kFileBytes);
  Timers timers;
  Memory memory(timers, 64, kPageBytes);
  const std::vector<PageRead> pages{
      {page, memory.copy_to_frame(std::vector<std::byte>(kPageBytes))},
      {page, memory.copy_to_frame(other)},
      {static_cast<PageIndex>(input.number()), memory.copy_to_frame(other)}};
  const std::vector<Seal::Verdict> verdicts = seal->check(pages);
  if (seal->fingerprint() != good.fingerprint) return;
  PL_CHECK(verdicts[0] != Seal::Verdict::differs && verdicts[1] != Seal::Verdict::matches);
  PL_CHECK(seal->is_whole() == (forged == good.seal));
}

}  // namespace pagelend::fuzz
