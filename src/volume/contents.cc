#include "volume/contents.h"

#include <fmt/core.h>

#include <algorithm>

#include "store/await_frame.h"

namespace pagelend::volume {
namespace {

constexpr size_t kMaxNodeReads = 16;

class LogReader : public std::enable_shared_from_this<LogReader> {
 public:
  LogReader(Memory& memory, Disk& disk, const std::shared_ptr<DiskFile>& file, Slot file_slots,
            ContentsLoaded done, ChargeNode charge)
      : memory_(memory),
        file_(disk, file),
        file_slots_(file_slots),
        contents_(
            std::make_unique<Contents>(Contents{.file = file, .segments = Segments(file_slots)})),
        done_(std::move(done)),
        charge_(std::move(charge)) {}

  void read_roots() {
    await_frame(
        memory_,
        [self = shared_from_this()](Frame spare) {
          self->file_.read(
              {{kSpareRootSlot, std::move(spare)},
               {kDraftRootSlot, self->memory_.take_frame()},
               {kMainRootSlot, self->memory_.take_frame()}},
              nullptr, [self](std::vector<PageRead> roots) { self->take_roots(std::move(roots)); });
        },
        2);
  }

 private:
  void take_roots(std::vector<PageRead> roots) {
    roots_ = std::move(roots);
    try {
      if (std::ranges::none_of(roots_, &PageRead::intact)) {
        throw std::runtime_error("its root cannot be read from the disk");
      }
      for (const PageRead& root : roots_) {
        if (!root.intact) std::ranges::fill(root.frame.bytes(), std::byte{});
      }
      const auto [root, is_doubted] = choose_root(
          roots_.back().frame.bytes(), roots_.front().frame.bytes(), roots_[1].frame.bytes());
      contents_->root = root;
      if (is_doubted)
        contents_->read_only = "both copies of its root are damaged or cannot be read";
      roots_.erase(roots_.begin() + 1);
    } catch (const std::runtime_error& error) {
      done_(nullptr, error.what());
      return;
    }
    for (uint32_t i = 0; i < kRootPointers; ++i) {
      if (contents_->root.top.at(i)) add(Name::of(kTopLevel, i), contents_->root.top.at(i));
    }
    read_nodes();
  }

  // A pointer that passed its checksum is wrong only if the file was cut short or is not ours.
  void add(Name name, Pointer pointer) {
    uint64_t first_page = name.index;
    for (uint32_t level = 0; level < name.level; ++level) first_page *= kFanout;
    if (pointer.slot < kFirstSlot || pointer.slot >= file_slots_ ||
        first_page >= contents_->root.pages() || contents_->segments.name_of(pointer.slot)) {
      contents_->map.lose(name.level == 0 ? name.parent() : name);
      return;
    }
    contents_->map.load(name, pointer);
    contents_->segments.load(pointer.slot, name);
    if (name.level > 0) unread_.push_back(name);
  }

  void read_nodes() {
    for (; reading_ < kMaxNodeReads && !unread_.empty(); unread_.pop_back()) {
      ++reading_;
      charge_([self = shared_from_this(), name = unread_.back()] {
        await_frame(self->memory_, std::bind_front(&LogReader::read_node, self, name));
      });
    }
    if (reading_ > 0) return;
    if (!unreadable_.empty()) return read_again();
    contents_->segments.finish_loading();
    if (!contents_->map.complete())
      contents_->read_only = "part of its map is damaged or cannot be read";
    if (contents_->read_only.empty()) return settle_roots();
    if (differs(roots_.back())) contents_->stale_roots = {kMainRootSlot};
    finish();
  }

  void read_node(Name name, Frame frame) {
    file_.read({{contents_->map.get(name).slot, std::move(frame)}}, nullptr,
               [self = shared_from_this(), name](std::vector<PageRead> read) {
                 self->take_node(name, read.front());
               });
  }

  // A node is lost to a read error only if the rest of the disk works.
  void read_again() {
    file_.read({{roots_.back().intact ? kMainRootSlot : kSpareRootSlot, memory_.take_frame()}},
               nullptr, [self = shared_from_this()](const std::vector<PageRead>& root) {
                 if (!root.front().intact) return self->done_(nullptr, "the disk cannot be read");
                 self->second_try_ = true;
                 self->unread_ = std::exchange(self->unreadable_, {});
                 self->read_nodes();
               });
  }

  void take_node(Name name, const PageRead& read) {
    if (!read.intact && !second_try_) {
      unreadable_.push_back(name);
    } else if (read.intact &&
               checksum_of(name, read.frame.bytes()) == contents_->map.get(name).checksum) {
      std::array<Pointer, kFanout> pointers;
      std::memcpy(pointers.data(), read.frame.bytes().data(), kPageBytes);
      for (uint32_t i = 0; i < kFanout; ++i) {
        if (pointers.at(i)) add(name.child(i), pointers.at(i));
      }
    } else {
      contents_->map.lose(name);
    }
    --reading_;
    read_nodes();
  }

  bool differs(const PageRead& copy) const {
    const Frame root = memory_.take_frame();
    encode_root(contents_->root, root.bytes());
    return !std::ranges::equal(copy.frame.bytes(), root.bytes());
  }

  // The root that counts may itself be unsynced, if the last daemon was killed. It must be safe
  // before the other one, or any slot that only an older root points to, is written over.
  void settle_roots() {
    for (const PageRead& root : roots_) {
      if (differs(root)) contents_->stale_roots.push_back(root.index);
    }
    file_.sync([self = shared_from_this()](std::error_code error) {
      Contents& contents = *self->contents_;
      contents.synced = !error;
      if (error) contents.note_failed_sync(error);
      if (error || contents.stale_roots.empty()) return self->finish();
      mend_root(self->memory_, self->file_, contents, [self](std::error_code) { self->finish(); });
    });
  }

  void finish() { done_(std::move(contents_), ""); }

  Memory& memory_;
  LogFile file_;
  Slot file_slots_;
  std::unique_ptr<Contents> contents_;
  ContentsLoaded done_;
  ChargeNode charge_;
  std::vector<PageRead> roots_;
  std::vector<Name> unread_;
  std::vector<Name> unreadable_;
  bool second_try_ = false;
  size_t reading_ = 0;
};

}  // namespace

void Contents::note_failed_sync(std::error_code error) {
  sync_failed = true;
  read_only = error == std::error_code(ESTALE, std::generic_category())
                  ? "its file has been moved, removed or replaced under the node"
                  : fmt::format("a sync failed: {}", error.message());
}

void create_contents(Memory& memory, Disk& disk, const std::shared_ptr<DiskFile>& file,
                     const Root& root, DiskDone done) {
  const Frame frame = memory.take_frame();
  encode_root(root, frame.bytes());
  Transfer roots{Transfer::Kind::write, kSpareRootSlot * kPageBytes};
  roots.add(frame.bytes());
  roots.add_gap((kMainRootSlot - kSpareRootSlot - 1) * kPageBytes);
  roots.add(frame.bytes());
  disk.submit(file, std::move(roots), nullptr,
              [&disk, file, frame, done = std::move(done)](std::error_code error) {
                error ? done(error) : disk.submit(file, {Transfer::Kind::sync}, nullptr, done);
              });
}

void mend_root(Memory& memory, LogFile& file, Contents& contents, DiskDone done) {
  const Frame root = memory.take_frame();
  encode_root(contents.root, root.bytes());
  const auto synced = [&memory, &file, &contents, done](std::error_code error) {
    if (error) contents.note_failed_sync(error);
    error ? contents.stale_roots.clear() : contents.stale_roots.pop_back();
    contents.stale_roots.empty() ? done(error) : mend_root(memory, file, contents, done);
  };
  file.write(contents.stale_roots.back(), {root},
             [&file, synced, done = std::move(done)](std::error_code error) {
               error ? done(error) : file.sync(synced);
             });
}

void load_contents(Memory& memory, Disk& disk, const std::shared_ptr<DiskFile>& file,
                   uint64_t file_bytes, ContentsLoaded done, ChargeNode charge) {
  const auto slots = static_cast<Slot>(std::min<uint64_t>(file_bytes / kPageBytes, INT32_MAX));
  std::make_shared<LogReader>(memory, disk, file, slots, std::move(done), std::move(charge))
      ->read_roots();
}

}  // namespace pagelend::volume
