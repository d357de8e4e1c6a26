#include "volume/volume.h"

#include <algorithm>

#include "store/await_frame.h"

namespace pagelend::volume {

using Arrival = ResidentSet::Arrival;
using Need = Log::Need;

/// A leaf's pointers, and the frames and uses of its pages.
constexpr size_t kTablePagesOfLeaf =
    kFanout * (sizeof(Pointer) + sizeof(Frame) + sizeof(PageUse)) / kPageBytes;

Volume::Volume(Resources& resources, ResidentSet& resident, std::string name,
               std::unique_ptr<Contents> contents)
    : resources_(resources),
      memory_(resources.memory),
      resident_(resident),
      id_(resident.attach(*this)),
      log_(std::make_unique<Log>(
          resources, std::move(name), std::move(contents),
          Log::User{.resident = [this](PageIndex page) { return resident_frame(page); },
                    .emptied =
                        [this](uint32_t leaf) {
                          drop_tables(leaf);
                          charge_tables();
                        }})),
      tables_(resources, resident) {
  charge_tables();
}

// NOLINTNEXTLINE(bugprone-exception-escape): these pages' uses exist, so no table grows.
Volume::~Volume() {
  frames_.for_each([this](PageIndex page, const Frame& frame) {
    if (frame) resident_.remove(id_, page, uses_[page]);
  });
  resident_.detach(id_);
}

void Volume::close() {
  if (!log_) return;
  closed_ = log_->contents();
  lifetime_.reset();
  loads_.clear();
  log_.reset();
  closed_->file.reset();
}

bool Volume::dismantle_some() {
  const uint64_t leaves =
      (log_ ? log_->root() : closed_->root).size_bytes / kPageBytes / kFanout + 1;
  for (size_t left = 4096, forgotten = 0; left > 0 && dismantled_leaves_ < leaves; --left) {
    const bool used = frames_.chunk(dismantled_leaves_) != nullptr;
    const bool mapped = closed_ && closed_->map.forget_leaf(dismantled_leaves_);
    drop_tables(dismantled_leaves_++);
    if (used || (mapped && ++forgotten == 64)) break;
  }
  return dismantled_leaves_ < leaves || (closed_ && closed_->segments.forget_some());
}

void Volume::drop_tables(uint32_t leaf) {
  if (frames_.chunk(leaf) == nullptr) return;
  for (PageIndex page = leaf * kFanout; page / kFanout == leaf; ++page) {
    if (resident_frame(page)) take_out(page);
  }
  frames_.drop_chunk(leaf);
  uses_.drop_chunk(leaf);
}

void Volume::charge_tables() { tables_.set(log_->leaves() * kTablePagesOfLeaf); }

Frame Volume::resident_frame(PageIndex page) const {
  const Frame* frame = frames_.find(page);
  return frame == nullptr ? Frame() : *frame;
}

void Volume::read(PageIndex page, ReadDone done) {
  if (at_hand(page)) {
    const Frame frame = resident_frame(page);
    if (frame) resident_.touch(uses_[page]);
    done({}, frame);
    return;
  }
  const auto [place, is_new] = loads_.try_emplace(page);
  place->second.urgency = Urgency::fault;
  place->second.waiters.push_back(std::move(done));
  is_new ? load(page) : log_->hurry(page);
}

void Volume::read_ahead(PageIndex first, PageIndex end) {
  const size_t max_loads = size_t{4} * memory_.tuning().write_batch;
  for (PageIndex page = first; page < end && loads_.size() < max_loads; ++page) {
    if (!at_hand(page) && loads_.try_emplace(page).second) load(page);
  }
}

// The disk reads into a frame of its own, so a load holds only the charge for it.
void Volume::load(PageIndex page) {
  auto charged = lifetime_->guard(std::bind_front(&Volume::fetch, this, page));
  memory_.charge(1, [&memory = memory_, charged = std::move(charged)]() mutable {
    charged(Charge(&memory, [](Memory* ledger) { ledger->release(1); }));
  });
}

// A write, an erasure or the cleaner may overtake a load at any point.
void Volume::fetch(PageIndex page, const Charge& charge) {
  if (at_hand(page)) {
    finish_load(page, {});
    return;
  }
  log_->fetch(page, loads_.at(page).urgency, [this, page, charge](const Fetched& fetched) {
    if (fetched.outcome == Outcome::superseded) {
      fetch(page, charge);
    } else if (fetched.bytes.empty()) {
      finish_load(page, make_error_code(std::errc::io_error));
    } else {
      install(page,
              fetched.frame == nullptr ? memory_.copy_to_frame(fetched.bytes) : *fetched.frame,
              loads_.at(page).waiters.empty() ? Arrival::prefetched : Arrival::demanded);
      finish_load(page, {});
    }
  });
}

// A waiter may change the page, and the next must see that. Evictions never come within a call.
void Volume::finish_load(PageIndex page, std::error_code error) {
  const auto load = loads_.extract(page);
  for (const ReadDone& done : load.mapped().waiters) {
    done(at_hand(page) ? std::error_code() : error, resident_frame(page));
  }
}

void Volume::install(PageIndex page, Frame frame, Arrival arrival) {
  if (!std::exchange(frames_[page], std::move(frame))) {
    resident_.add(id_, page, uses_[page], arrival);
  }
}

// The disk's free space is as it was last measured, so it is measured again before a refusal.
void Volume::begin_write(PageIndex page, ReadDone done) {
  if (!log_->would_reserve_in_vain(page)) return admit_write(page, std::move(done));
  resources_.measure_disk(lifetime_->guard([this, page, done = std::move(done)] {
    log_->would_reserve_in_vain(page) ? refuse_for_space(done) : admit_write(page, done);
  }));
}

// A limit of tables or of the user's share is no trouble of the disk's.
void Volume::refuse_for_space(const ReadDone& done) {
  if (resources_.free_disk_bytes() < 2 * Resources::kReserveBytes) resources_.disk.count_error();
  done(make_error_code(std::errc::no_space_on_device), {});
}

void Volume::admit_write(PageIndex page, ReadDone done) {
  log_->admit(Need::write, [this, page, done = std::move(done)](std::error_code error) {
    if (error) return done(error, {});
    const auto proceed = [this, page, done] {
      if (log_->has_room_for(page)) return give_frame(done);
      // The disk may have become tight just after the write was admitted.
      if (log_->awaits_room()) return begin_write(page, done);
      const auto again = lifetime_->guard([this, page, done](std::error_code failure = {}) {
        failure ? done(failure, {}) : begin_write(page, done);
      });
      if (!log_->has_tables_for(page)) {
        if (log_->has_empty_leaf()) return log_->flush(again);
        if (resources_.free_tables(again)) return;
      }
      refuse_for_space(done);
    };
    log_->has_room_for(page) ? proceed() : resources_.measure_disk(lifetime_->guard(proceed));
  });
}

void Volume::begin_erasing_part(bool frees_space, ReadDone done) {
  const Need need = frees_space ? Need::large_erasure : Need::write;
  log_->admit(need, [this, frees_space, done = std::move(done)](std::error_code error) {
    if (error) return done(error, {});
    if (log_->holds_dead_slots()) {
      return log_->flush([this, frees_space, done](std::error_code failure) {
        failure ? done(failure, {}) : begin_erasing_part(frees_space, done);
      });
    }
    const auto has_room = [this, frees_space] {
      return frees_space || resources_.free_disk_bytes() >= Resources::kReserveBytes / 16;
    };
    const auto proceed = [this, has_room, done] {
      has_room() ? give_frame(done) : refuse_for_space(done);
    };
    has_room() ? proceed() : resources_.measure_disk(lifetime_->guard(proceed));
  });
}

// NOLINTBEGIN(*NewDeleteLeaks): the analyzer loses track of the std::function.
void Volume::give_frame(const ReadDone& done) {
  log_->expect_writes(1);
  auto give = lifetime_->guard([this, done](const Frame& frame) {
    log_->expect_writes(-1);
    done({}, frame);
  });
  await_frame(memory_, std::move(give), kNodesOverPage + kTablePagesOfLeaf);
}
// NOLINTEND(*NewDeleteLeaks)

void Volume::write(PageIndex page, Frame frame, size_t from, size_t to, DiskDone done) {
  if (from == 0 && (to == kPageBytes || page * kPageBytes + to == log_->size_bytes())) {
    std::ranges::fill(frame.bytes().subspan(to), std::byte{});
    if (resident_frame(page)) resident_.touch(uses_[page]);
    put(page, std::move(frame));
    done({});
    return;
  }
  log_->expect_writes(1);
  read(page, [=, this, done = std::move(done)](std::error_code error, const Frame& old) {
    log_->expect_writes(-1);
    if (!error) {
      for (const auto& [first, end] : {std::pair{size_t{0}, from}, std::pair{to, kPageBytes}}) {
        const MutableBytes rest = frame.bytes().subspan(first, end - first);
        old ? (void)std::copy_n(old.bytes().data() + first, rest.size(), rest.begin())
            : (void)std::ranges::fill(rest, std::byte{});
      }
      put(page, frame);
    }
    done(error);
  });
}

void Volume::put(PageIndex page, Frame frame) {
  install(page, frame, Arrival::demanded);
  log_->put(page, std::move(frame));
  charge_tables();
}

void Volume::erase(PageIndex first, PageIndex end, DiskDone done) {
  const Need need = end - first >= Cleaner::kMostMoved ? Need::large_erasure : Need::erasure;
  log_->admit(need, [this, first, end, done = std::move(done)](std::error_code error) {
    if (error) return done(error);
    // It needs the memory for the nodes that it changes.
    give_frame([=, this](std::error_code, const Frame&) {
      make_holes(first, end);
      done({});
    });
  });
}

void Volume::make_holes(PageIndex first, PageIndex end) {
  log_->erase(first, end, [this](PageIndex page) {
    if (resident_frame(page)) take_out(page);
  });
}

void Volume::restore(Change change, std::function<void()> done) {
  log_->admit(Need::restoration,
              [this, change = std::move(change), done = std::move(done)](std::error_code) {
                change.frame ? put(change.first, change.frame)
                             : make_holes(change.first, change.first + change.erased);
                done();
              });
}

Frame Volume::take_out(PageIndex page) {
  resident_.remove(id_, page, uses_[page]);
  return std::exchange(frames_[page], {});
}

void Volume::evict(std::span<const uint64_t> keys) {
  for (const uint64_t key : keys) {
    const auto page = static_cast<PageIndex>(key);
    const Age age = resident_.age(uses_[page]);
    Frame frame = take_out(page);
    if (log_) log_->evicted(page, std::move(frame), age);
  }
}

}  // namespace pagelend::volume
