#pragma once

#include <unordered_map>

#include "volume/table_charge.h"

namespace pagelend::volume {

/// A durable volume, page by page: its pages in this node's memory, over its log and the owner.
/// Core's thread only. Each callback is called once, perhaps before the call returns, unless the
/// volume is destroyed first; it must not destroy the volume.
class Volume : Residence {
 public:
  /// The frame is empty for a page of zeros. Its bytes never change.
  using ReadDone = std::function<void(std::error_code, const Frame&)>;

  Volume(Resources& resources, ResidentSet& resident, std::string name,
         std::unique_ptr<Contents> contents);
  ~Volume() override;

  const Log& log() const { return *log_; }

  void read(PageIndex page, ReadDone done);
  /// Starts loading pages that will probably be read. It may leave some out.
  void read_ahead(PageIndex first, PageIndex end);

  /// Waits until a page may be written, and gives the frame to fill for `write`.
  void begin_write(PageIndex page, ReadDone done);
  /// The same for zeroing a part of a page that is no hole, which may use most of the space that
  /// writes leave on the disk, and all of it beside an erasure that frees space.
  void begin_erasing_part(bool frees_space, ReadDone done);
  /// Takes bytes [from, to) of the page from the frame. Reads see them from when `done` is called.
  void write(PageIndex page, Frame frame, size_t from, size_t to, DiskDone done);
  /// Makes holes of [first, end). It takes time for each page, so keep the range short.
  void erase(PageIndex first, PageIndex end, DiskDone done);
  /// Call it before a write or an erasure is answered, unless it is flushed first.
  void promise(DiskDone done) { log_->promise(std::move(done)); }
  /// Saves every write and erasure that is done.
  void flush(DiskDone done) { log_->flush(std::move(done)); }
  void begin_generation(uint64_t generation, std::function<void()> begun, DiskDone done) {
    log_->begin_generation(generation, std::move(begun), std::move(done));
  }

  void mend(DiskDone done) { log_->mend(std::move(done)); }

  /// Between these two calls, `restore` makes the changes that an earlier daemon had answered. It
  /// must be writable and mended. No limit and no failing disk refuses them.
  void begin_restoring() { log_->begin_restoring(); }
  void end_restoring() { log_->end_restoring(); }
  void restore(Change change, std::function<void()> done);

  /// Ends its use of the file, as destroying it does. Only `dismantle_some` may follow.
  void close();
  /// Frees a little of its memory, so that destroying a large volume stalls nobody. False once
  /// nothing is left.
  bool dismantle_some();

 private:
  /// Of one page, until its last copy has gone.
  using Charge = std::shared_ptr<Memory>;
  struct Load {
    Urgency urgency = Urgency::ahead;
    std::vector<ReadDone> waiters;
  };

  PageUse* use_of(uint64_t key) override { return uses_.find(static_cast<PageIndex>(key)); }
  void evict(std::span<const uint64_t> keys) override;

  Frame resident_frame(PageIndex page) const;
  bool at_hand(PageIndex page) const { return resident_frame(page) || log_->is_hole(page); }
  void load(PageIndex page);
  void fetch(PageIndex page, const Charge& charge);
  void finish_load(PageIndex page, std::error_code error);
  void install(PageIndex page, Frame frame, ResidentSet::Arrival arrival);
  void admit_write(PageIndex page, ReadDone done);
  void refuse_for_space(const ReadDone& done);
  void give_frame(const ReadDone& done);
  void put(PageIndex page, Frame frame);
  void make_holes(PageIndex first, PageIndex end);
  Frame take_out(PageIndex page);
  void drop_tables(uint32_t leaf);
  void charge_tables();

  Resources& resources_;
  Memory& memory_;
  ResidentSet& resident_;
  ResidentSet::ResidenceId id_;
  std::unique_ptr<Log> log_;
  /// What `close` has left of the log.
  std::shared_ptr<Contents> closed_;
  SparseArray<Frame> frames_;
  SparseArray<PageUse> uses_;
  std::unordered_map<PageIndex, Load> loads_;
  TableCharge tables_;
  uint32_t dismantled_leaves_ = 0;
  std::unique_ptr<Lifetime> lifetime_ = std::make_unique<Lifetime>();
};

}  // namespace pagelend::volume
