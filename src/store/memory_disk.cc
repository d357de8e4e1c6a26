#include "store/memory_disk.h"

#include <algorithm>

namespace pagelend {
namespace {

// Calls `visit(sector, offset in the sector, offset in the range, bytes)` for each part of a range.
template <class Visit>
void for_each_part(uint64_t offset, size_t bytes, Visit visit) {
  for (size_t done = 0; done < bytes;) {
    const size_t within = (offset + done) % kSectorBytes;
    const size_t part = std::min(bytes - done, kSectorBytes - within);
    visit((offset + done) / kSectorBytes, within, done, part);
    done += part;
  }
}

}  // namespace

void MemoryFile::start(const Transfer& transfer, DiskDone done) {
  if (transfer.kind == Transfer::Kind::sync) earlier_.clear();
  uint64_t offset = transfer.offset;
  for (const Transfer::Piece& piece : transfer.pieces) {
    if (transfer.kind == Transfer::Kind::write) {
      write(offset, piece);
    } else if (transfer.kind == Transfer::Kind::discard) {
      discard(offset, piece.bytes);
    } else if (piece.data != nullptr) {
      read(offset, {piece.data, piece.bytes});
    }
    offset += piece.bytes;
  }
  done({});
}

void MemoryFile::read(uint64_t offset, MutableBytes bytes) const {
  for_each_part(offset, bytes.size(), [&](uint64_t sector, size_t within, size_t at, size_t part) {
    const auto found = sectors_.find(sector);
    if (found == sectors_.end()) {
      std::memset(&bytes[at], 0, part);
    } else {
      std::memcpy(&bytes[at], &found->second->at(within), part);
    }
  });
}

void MemoryFile::write(uint64_t offset, const Transfer::Piece& piece) {
  for_each_part(offset, piece.bytes, [&](uint64_t sector, size_t within, size_t at, size_t part) {
    std::byte* to = &change(sector).at(within);
    if (piece.data == nullptr) {
      std::memset(to, 0, part);
    } else {
      std::memcpy(to, piece.data + at, part);
    }
  });
  size_ = std::max(size_, offset + piece.bytes);
}

void MemoryFile::discard(uint64_t offset, size_t bytes) {
  for_each_part(offset, bytes, [&](uint64_t sector, size_t, size_t, size_t part) {
    if (part < kSectorBytes || !sectors_.contains(sector)) return;
    if (remembers_unsynced) earlier_[sector].push_back(sectors_[sector]);
    sectors_.erase(sector);
  });
}

// Contents are shared with `earlier_` and with remnants, so a change makes a copy.
MemoryFile::Sector& MemoryFile::change(uint64_t sector) {
  Content& content = sectors_[sector];
  if (remembers_unsynced) earlier_[sector].push_back(content);
  if (content.use_count() != 1) content = std::make_shared<Sector>(content ? *content : Sector{});
  return *content;
}

std::byte& MemoryFile::byte_at(uint64_t offset) {
  const bool remembered = std::exchange(remembers_unsynced, false);
  Sector& sector = change(offset / kSectorBytes);
  remembers_unsynced = remembered;
  return sector.at(offset % kSectorBytes);
}

std::shared_ptr<MemoryFile> MemoryFile::after_power_loss(Random& random) const {
  auto remnant = std::make_shared<MemoryFile>();
  remnant->sectors_ = sectors_;
  remnant->size_ = size_;
  // From nearly nothing lost to everything, since each finds mistakes that the other hides.
  const uint64_t one_in = uint64_t{1} << (random() % 8);
  for (const auto& [sector, contents] : earlier_) {
    if (random() % one_in != 0) continue;
    const Content& content = contents[random() % contents.size()];
    remnant->sectors_.erase(sector);
    if (content) remnant->sectors_[sector] = content;
  }
  return remnant;
}

std::shared_ptr<DiskFile> MemoryDisk::create_temporary() {
  auto file = std::make_shared<MemoryFile>();
  file->remembers_unsynced = false;
  std::erase_if(temporaries_, [](const auto& each) { return each.expired(); });
  temporaries_.push_back(file);
  return file;
}

uint64_t MemoryDisk::temporary_bytes() const {
  uint64_t bytes = 0;
  for (const auto& each : temporaries_) {
    if (const auto file = each.lock()) bytes += file->allocated_bytes();
  }
  return bytes;
}

}  // namespace pagelend
