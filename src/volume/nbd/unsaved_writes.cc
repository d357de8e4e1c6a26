#include "volume/nbd/unsaved_writes.h"

#include <spdlog/spdlog.h>

#include "config/config.h"

namespace pagelend::nbd {
namespace {

using volume::Change;
using volume::CommitId;

/// The machine's other services need room in /run too.
constexpr size_t kMostPages = (size_t{64} << 20U) / kPageBytes;
/// An erasure counts as this much, which bounds the list of them.
constexpr size_t kLeastCountedBytes = 512;
constexpr size_t kWrittenAtOnce = kRunPages / 2;

size_t pages_of(uint64_t bytes) { return (bytes + kPageBytes - 1) / kPageBytes; }

}  // namespace

// What a daemon with more memory has left must not keep this one from restoring it.
UnsavedWrites::UnsavedWrites(Cache& cache, FileDisk& disk, const std::filesystem::path& run_dir,
                             std::function<void(Name)> save)
    : memory_(cache.memory),
      resident_(cache.resident),
      save_(std::move(save)),
      files_(cache.memory, disk, run_dir / kUnsavedFolder),
      promises_(cache.context, disk, run_dir),
      room_bytes_(std::min(memory_.limit() / 8, kMostPages) * kPageBytes) {
  for (const auto& [label, bytes] : files_.survey()) {
    last_number_ = label.number;
    Part& part = tracks_[label.volume].parts.emplace_back(
        Part{.label = label, .state = Part::State::inherited, .may_be_preserved = true});
    count(part, std::min<size_t>(bytes, room_bytes_ - counted_bytes_));
    memory_.force_charge(part.charged_pages = pages_of(part.counted_bytes));
  }
}

// The files stay under the old name too, since this may be a copy of a volume that will return.
void UnsavedWrites::follow_renaming(
    Name name, CommitId found, const std::function<bool(const ChangeFiles::Label&)>& has_owner) {
  for (const auto& [former, track] : tracks_) {
    for (const Part& part : track.parts) {
      if (found.generation == 0 || !part.label.follows(found) || has_owner(part.label)) continue;
      ChangeFiles::Label label = part.label;
      label.volume = name;
      if (find(label) != nullptr) continue;
      try {
        files_.copy(part.label, label);
      } catch (const std::system_error& error) {
        return note_loss(name, "they cannot be copied to its new name: " + error.code().message());
      }
      std::list<Part>& parts = tracks_[name].parts;
      const auto is_later = [&](const Part& own) { return own.label.number > label.number; };
      parts.insert(std::ranges::find_if(parts, is_later),
                   {.label = label, .state = Part::State::inherited, .may_be_preserved = true});
    }
  }
}

// A file of changes of 0.5.0 lacks its length, and the promise's copy has only its first bytes.
void UnsavedWrites::found(Name name, const volume::Root& root, Bytes slot) {
  if (promises_.found(name, root.id, slot) && root.version < volume::kFormatVersion &&
      promises_.needed(name, root.id).bytes > 0)
    doubt(name);
}

void UnsavedWrites::doubt(Name name) {
  spdlog::warn("volume {} may have been moved, and cannot tell if it lacks answered writes", name);
  promises_.note_broken(name);
}

bool UnsavedWrites::concerns(Name name, CommitId found) const {
  const auto track = tracks_.find(name);
  return promises_.promised(name) > found ||
         (track != tracks_.end() && !track->second.parts.empty());
}

void UnsavedWrites::loaded(Name name, CommitId id, const std::shared_ptr<DiskFile>& file) {
  promises_.loaded(name, file);
  drop(name, [](const Part& part) { return part.written_bytes == 0 && !part.may_be_preserved; });
  Track& track = tracks_[name];
  track.saved = track.begun = id;
  for (Part& part : track.parts) {
    part.state = Part::State::inherited;
    part.has_gap = false;
  }
}

// NOLINTBEGIN(*NewDeleteLeaks): the analyzer loses track of each std::function.

// A stale root may be of a later commit. Until it is mended, that could yet be the one that counts.
void UnsavedWrites::restore(Name name, volume::Volume& volume, const DiskDone& done) {
  volume.mend([=, this, &volume](std::error_code error) {
    Track& track = tracks_.at(name);
    const bool is_read_only = !volume.log().read_only().empty();
    if (error && !is_read_only && track.lacks_any()) return done(error);
    CommitId reached = track.saved;
    for (const Part& part : track.parts) {
      if (track.lacks(part) && promises_.has_writes(name))
        reached = std::max(reached, part.label.begun.next());
    }
    if (promises_.promised(name) > reached) note_loss(name, "an earlier daemon has not left them");
    // The note of a loss must be written before a commit can hide it.
    if (!is_read_only) promises_.copy_loss(name);
    promises_.when_written(name, [=, this, &volume, &track](std::error_code) {
      if (error || is_read_only) return done({});
      drop(name, [&](const Part& part) { return !track.lacks(part); });
      if (track.parts.empty()) return done({});
      spdlog::info("volume {} takes over the unsaved writes of an earlier daemon", name);
      volume.begin_restoring();
      restore_from(name, 0, volume, done);
    });
  });
}

void UnsavedWrites::restore_from(Name name, uint64_t offset, volume::Volume& volume,
                                 const DiskDone& done) {
  std::list<Part>& parts = tracks_.at(name).parts;
  const auto part = std::ranges::find(parts, Part::State::inherited, &Part::state);
  if (part == parts.end()) {
    Extent::Amount restored;
    for (const Part& each : parts) each.add_to(restored);
    if (!restored.covers(promises_.needed(name, tracks_.at(name).saved)))
      note_loss(name, "a file of them is missing or cut short");
    promises_.copy_loss(name);
    return promises_.when_written(name, [done, &volume](std::error_code) {
      volume.end_restoring();
      done({});
    });
  }
  const auto take = [=, this, &volume](std::error_code error, std::optional<Change> change) {
    if (error) note_loss(name, "their file cannot be read: " + error.message());
    if (!change) {
      part->state = Part::State::restored;
      part->restored_bytes = offset;
      return restore_from(name, 0, volume, done);
    }
    const uint64_t next = offset + ChangeFiles::bytes_of(*change);
    volume.restore(std::move(*change),
                   [=, this, &volume] { restore_from(name, next, volume, done); });
  };
  files_.read(part->label, offset, take);
}

void UnsavedWrites::note_loss(Name name, std::string_view why) {
  spdlog::error("volume {} has lost writes that were answered, since {}", name, why);
  promises_.note_broken(name);
}

bool UnsavedWrites::has_lost(Name name) const {
  const auto track = tracks_.find(name);
  return promises_.is_broken(name) || (track != tracks_.end() && track->second.lacks_any());
}

// A note that cannot be written only has the loss told once more.
void UnsavedWrites::accept_loss(Name name, const std::function<void()>& done) {
  promises_.accept_loss(name, tracks_.at(name).saved);
  promises_.when_written(name, [done](std::error_code) { done(); });
}

void UnsavedWrites::forget(Name name) {
  drop(name, [](const Part&) { return true; });
  tracks_.erase(name);
  promises_.forget(name);
}

// A volume takes three quarters of what the others leave, since it may be unable to save for long.
void UnsavedWrites::changed(Name name, const Change& change) {
  Track& track = tracks_.at(name);
  if (track.parts.empty() || track.parts.back().state != Part::State::open) {
    track.parts.push_back(
        {.label = {name, ++last_number_, track.saved, track.begun}, .next_change = track.changes});
  }
  ++track.changes;
  Part& part = track.parts.back();
  const size_t bytes = std::max(ChangeFiles::bytes_of(change), kLeastCountedBytes);
  if (part.has_gap || counted_bytes_ + track.counted_bytes / 3 + bytes > room_bytes_)
    return leave_gap(part);
  part.unwritten.push_back(change);
  count(part, part.counted_bytes + bytes);
}

void UnsavedWrites::count(Part& part, size_t bytes) {
  const size_t before = std::exchange(part.counted_bytes, bytes);
  tracks_.at(part.label.volume).counted_bytes += bytes - before;
  counted_bytes_ += bytes - before;
  resident_.add_fixed(static_cast<ptrdiff_t>(pages_of(bytes) - pages_of(before)));
}

void UnsavedWrites::leave_gap(Part& part) {
  part.has_gap = true;
  part.unwritten.clear();
  count(part, part.written_bytes);
}

void UnsavedWrites::keep(Name name, DiskDone done) {
  Track& track = tracks_.at(name);
  track.waiters.push_back({track.changes, std::move(done)});
  advance(name);
}

void UnsavedWrites::commit_began(Name name, CommitId id) {
  Track& track = tracks_.at(name);
  if (track.lacks_any()) note_loss(name, "it is read-only");
  track.begun = id;
  for (Part& part : track.parts) part.state = Part::State::committing;
}

void UnsavedWrites::committed(Name name) {
  Track& track = tracks_.at(name);
  track.saved = track.begun;
  drop(name, [](const Part& part) { return part.state == Part::State::committing; });
  if (promises_.promised(name) != track.saved.next() || track.parts.empty())
    promises_.make(name, {}, {});
  advance(name);
}

void UnsavedWrites::drop(Name name, const std::function<bool(const Part&)>& which) {
  std::list<Part>& parts = tracks_[name].parts;
  for (Part& part : parts) {
    if (!which(part)) continue;
    count(part, 0);
    files_.remove(part.label, part.may_be_preserved,
                  [this, pages = part.charged_pages] { memory_.release(pages); });
  }
  parts.remove_if(which);
}

// Nothing is written while nobody waits, since a change with FUA is saved before its answer.
void UnsavedWrites::advance(Name name) {
  Track& track = tracks_.at(name);
  while (!track.waiters.empty()) {
    const bool has_gap = std::ranges::any_of(track.parts, &Part::has_gap);
    CommitId promised;
    Extent extent{track.saved};
    for (Part& part : track.parts) {
      if (!has_gap && !part.unwritten.empty() && part.next_change < track.waiters.front().end)
        return write_some(part);
      if (part.written_bytes > 0) promised = part.label.begun.next();
      part.add_to(extent.all);
      if (part.state == Part::State::open) part.add_to(extent.later);
    }
    const DiskDone done = std::move(track.waiters.front().done);
    track.waiters.pop_front();
    if (promised != CommitId{}) promises_.make(name, promised, extent);
    has_gap ? done(make_error_code(std::errc::no_buffer_space))
            : promises_.when_written(name, done);
  }
}

UnsavedWrites::Part* UnsavedWrites::find(const ChangeFiles::Label& label) {
  const auto track = tracks_.find(label.volume);
  if (track == tracks_.end()) return nullptr;
  for (Part& part : track->second.parts) {
    if (part.label.number == label.number) return &part;
  }
  return nullptr;
}

void UnsavedWrites::write_some(Part& part) {
  if (std::exchange(part.is_writing, true)) return;
  const size_t changes = std::min(part.unwritten.size(), kWrittenAtOnce);
  size_t bytes = 0;
  for (size_t i = 0; i < changes; ++i) bytes += ChangeFiles::bytes_of(part.unwritten[i]);
  const size_t pages = pages_of(part.written_bytes + bytes) - part.charged_pages;
  const auto charged = [=, this, label = part.label] {
    Part* still = find(label);
    if (still == nullptr || still->has_gap) {
      memory_.release(pages);
      return written(label, 0, {});
    }
    still->charged_pages += pages;
    ChangeFiles::Records records;
    records.reserve(bytes);
    for (size_t i = 0; i < changes; ++i) ChangeFiles::add(still->unwritten[i], records);
    files_.write(label, still->written_bytes, std::move(records),
                 std::bind_front(&UnsavedWrites::written, this, label, changes));
  };
  memory_.charge(pages, lifetime_.guard(charged));
}

// The write may have made the file of a part that has been dropped meanwhile.
void UnsavedWrites::written(const ChangeFiles::Label& label, size_t changes,
                            std::error_code error) {
  Part* part = find(label);
  if (part == nullptr) return files_.remove(label, false, [] {});
  part->is_writing = false;
  if (error) leave_gap(*part);
  for (; changes > 0 && !part->has_gap; --changes, ++part->next_change) {
    part->written_bytes += ChangeFiles::bytes_of(part->unwritten.front());
    part->unwritten.pop_front();
  }
  if (part->state == Part::State::open && part->counted_bytes >= room_bytes_ / 3 &&
      !std::exchange(part->has_asked_to_save, true))
    save_(label.volume);
  advance(label.volume);
}

void UnsavedWrites::preserve(const std::function<void()>& done) {
  std::vector<ChangeFiles::Label> labels;
  for (auto& [name, track] : tracks_) {
    if (!track.parts.empty())
      spdlog::warn("volume {} leaves unsaved writes to this node's next daemon", name);
    for (Part& part : track.parts) {
      part.may_be_preserved = true;
      labels.push_back(part.label);
    }
  }
  files_.preserve(labels, [this, done](std::error_code error) {
    if (error) spdlog::error("a reboot would lose volumes' unsaved writes: {}", error.message());
    promises_.when_written([done](std::error_code) { done(); });
  });
}

// NOLINTEND(*NewDeleteLeaks)

}  // namespace pagelend::nbd
