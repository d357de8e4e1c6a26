// A volume's file whose checksums are right and whose pointers are anything. It is refused, or can
// be read, and if it can be written it keeps what was flushed.
#include "fuzz/input.h"
#include "fuzz/surroundings.h"
#include "unit/store/volume_rig.h"

namespace pagelend::fuzz {
namespace {

using volume::Name;
using volume::Pointer;
using volume::VolumeRig;

class Forger {
 public:
  explicit Forger(Input& input) : input_(input) {
    volume::Root root{.size_bytes = input.usually(input.one_of<uint64_t>(
                          {1, 3000 * kPageBytes + 1, uint64_t{9} << 30U, volume::kMaxBytes}))};
    fill(root.top, [](uint32_t which) { return Name::of(volume::kTopLevel, which); });
    for (const volume::Slot slot : {volume::kMainRootSlot, volume::kSpareRootSlot}) {
      Page page{};
      volume::encode_root(root, page);
      write(slot, page);
      if (input.one_in(8)) root.size_bytes = input.number();
    }
    while (input.one_in(4)) {
      const auto flipped = input.any<std::byte>();
      file->byte_at(input.one_of<size_t>({0, 64, 128, 129, 130}) * kPageBytes + input.below(64)) ^=
          flipped;
    }
  }

  std::shared_ptr<MemoryFile> file = std::make_shared<MemoryFile>();
  std::vector<PageIndex> pages{0};

 private:
  using Page = std::array<std::byte, kPageBytes>;

  void fill(std::span<Pointer> pointers, const std::function<Name(uint32_t)>& name_of) {
    for (size_t left = input_.below(4); left > 0; --left) {
      const auto which = static_cast<uint32_t>(input_.usually(input_.below(3)) % pointers.size());
      pointers[which] = add(name_of(which));
    }
  }

  Pointer add(Name name) {
    std::array<Pointer, volume::kFanout> children{};
    if (name.level > 0) fill(children, [name](uint32_t which) { return name.child(which); });
    if (name.level == 0) pages.push_back(name.index);
    const auto page = std::bit_cast<Page>(children);
    const auto slot = static_cast<volume::Slot>(input_.usually(next_++));
    if (slot < 4096) write(slot, page);
    return {slot, static_cast<uint32_t>(input_.usually(volume::checksum_of(name, page)))};
  }

  void write(volume::Slot slot, Page page) const {
    Transfer transfer{Transfer::Kind::write, slot * kPageBytes};
    transfer.add(page);
    file->start(transfer, [](std::error_code) {});
  }

  Input& input_;
  volume::Slot next_ = volume::kFirstSlot;
};

void try_reading(VolumeRig& rig, PageIndex page) {
  std::ignore = rig.await([&](const DiskDone& done) {
    rig.volume->read(page, [done](std::error_code error, const Frame&) { done(error); });
  });
}

}  // namespace

void run(Input& input) {
  spdlog::set_level(spdlog::level::off);
  GTEST_FLAG_SET(throw_on_failure, true);
  const Forger forged(input);
  std::map<PageIndex, uint64_t> saved;
  {
    VolumeRig rig(forged.file);
    if (!rig.open()) return PL_CHECK(!rig.open_error.empty());
    const volume::Log& log = rig.volume->log();
    const auto end = static_cast<PageIndex>((log.size_bytes() + kPageBytes - 1) / kPageBytes);
    for (const PageIndex page : forged.pages) try_reading(rig, page % end);
    PL_CHECK(log.end_of_extent(0, std::min(end, 5000U)) > 0);
    for (uint64_t content = 1; !input.empty() && content < 40; ++content) {
      const PageIndex page = input.usually(forged.pages[input.below(forged.pages.size())]) % end;
      const bool erases = input.one_in(3);
      const std::error_code error = erases ? rig.erase(page, page + 1) : rig.write(page, content);
      if (!error) saved[page] = erases ? VolumeRig::kZeros : content;
      if (input.one_in(4)) rig.run_for(2s);
    }
    PL_CHECK(saved.empty() || !rig.flush());
  }
  VolumeRig again(forged.file);
  PL_CHECK(again.open());
  for (const auto& [page, content] : saved) PL_CHECK(again.read(page) == content);
}

}  // namespace pagelend::fuzz
