#include "sim/cluster/mapped_file.h"

#include "sim/world/fake_backing.h"

namespace pagelend::sim {
namespace {

/// A FakeFile under the daemon's disk. It takes no space.
class GeneratedFile final : public DiskFile {
 public:
  GeneratedFile(uint32_t id, size_t page_bytes) : file_(id), page_bytes_(page_bytes) {}

  void start(const Transfer& transfer, DiskDone done) override {
    auto index = static_cast<PageIndex>(transfer.offset / page_bytes_);
    for (const Transfer::Piece& piece : transfer.pieces) {
      for (size_t at = 0; at < piece.bytes; at += page_bytes_, ++index) {
        if (piece.data != nullptr) fill_page({piece.data + at, page_bytes_}, file_.at(index));
      }
    }
    done({});
  }

 private:
  FakeFile file_;
  size_t page_bytes_;
};

}  // namespace

MappedFile::MappedFile(Node& node, uint32_t id, PageIndex pages, Start start, const Open& open)
    : Region(node, pages),
      id_(id),
      backing_(node.disk, std::make_shared<GeneratedFile>(id, node.cache.memory.page_bytes())),
      set_(open(backing_)) {
  for (PageIndex index = 0; start == Start::cold && index < pages; ++index) {
    create(index, pages_[index]);
    pages_[index].state = State::away;
  }
}

MappedFile::MappedFile(Node& node, uint32_t id, PageIndex pages, Start start, SetOpener& opener)
    : MappedFile(node, id, pages, start, [&](Backing& backing) {
        auto set = opener.open(backing);
        if (start == Start::cold) set->on_disk(0, pages);
        return set;
      }) {}

void MappedFile::create(PageIndex index, Page& page) {
  page.content = FakeFile(id_).at(index);
  page.slot = index;
}

}  // namespace pagelend::sim
