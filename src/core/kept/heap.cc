#include "core/kept/heap.h"

#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <bit>
#include <new>
#include <utility>

#include "core/base/check.h"

namespace pagelend::kept {
namespace {

constexpr size_t kSlabBytes = SlabHeader::kSlabBytes;
constexpr size_t kSlabsMappedAtOnce = 256;
constexpr size_t kMaxCellBytes = 16384;
/// Sizes are multiples of this.
constexpr size_t kStepBytes = 16;
/// The `slab` of a record in ordinary memory.
constexpr uint32_t kNoSlab = UINT32_MAX;

/// Wastes at most a 16th, and keeps the number of sizes near a hundred.
size_t cell_bytes_for(size_t bytes) {
  const size_t step = std::max(kStepBytes, std::bit_floor(bytes) / 16);
  return (bytes + step - 1) / step * step;
}

size_t cells_in_slab(size_t cell_bytes) { return (kSlabBytes - sizeof(SlabHeader)) / cell_bytes; }

// A core dump would hold users' data, and a huge page would stay for the sake of one cell.
std::byte* grow_and_map(int file, uint64_t offset, size_t bytes) {
  if (ftruncate(file, static_cast<off_t>(offset + bytes)) != 0) throw std::bad_alloc();
  void* mapped = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_NORESERVE, file,
                      static_cast<off_t>(offset));
  if (mapped == MAP_FAILED) throw std::bad_alloc();
  madvise(mapped, bytes, MADV_NOHUGEPAGE);
  madvise(mapped, bytes, MADV_DONTDUMP);
  return static_cast<std::byte*>(mapped);
}

}  // namespace

Heap::Heap(int records_file, int frames_file)
    : records_file_(records_file),
      frames_file_(frames_file),
      open_(kMaxCellBytes / kStepBytes + 1) {
  PL_CHECK(std::exchange(current_, this) == nullptr);
}

Heap::~Heap() {
  current_ = nullptr;
  for (size_t first = 0; first < slabs_.size(); first += kSlabsMappedAtOnce) {
    munmap(slabs_[first].start, kSlabsMappedAtOnce * kSlabBytes);
  }
}

Header* Heap::allocate(size_t bytes) {
  PL_CHECK(sizeof(Header) + bytes <= kMaxCellBytes);
  Header* header = current_ != nullptr ? current_->take(sizeof(Header) + bytes)
                                       : new (::operator new(sizeof(Header) + bytes))
                                             Header{.id = 1, .slab = kNoSlab};
  header->bytes = static_cast<uint16_t>(bytes);
  return header;
}

void Heap::release(Header* header) {
  header->slab == kNoSlab ? ::operator delete(header) : current_->give_back(header);
}

void Heap::published(const Header& header) {
  if (header.slab != kNoSlab) ++current_->counts_[static_cast<size_t>(header.kind)];
}

MutableBytes Heap::map_frames(uint64_t offset, size_t bytes) const {
  return {grow_and_map(frames_file_, offset, bytes), bytes};
}

Header* Heap::take(size_t bytes) {
  const size_t cell_bytes = cell_bytes_for(bytes);
  const auto size_class = static_cast<uint32_t>(cell_bytes / kStepBytes);
  std::set<uint32_t>& open = open_[size_class];
  const uint32_t number = open.empty() ? open_slab(size_class) : *open.begin();
  Slab& slab = slabs_[number];
  Header* header = slab.free;
  if (header != nullptr) {
    slab.free = reinterpret_cast<Header*>(header->owner);
  } else {
    header = reinterpret_cast<Header*>(slab.start + sizeof(SlabHeader) + slab.fresh++ * cell_bytes);
  }
  if (++slab.used == cells_in_slab(cell_bytes)) open.erase(number);
  header->id = ++last_id_;
  header->slab = number;
  return header;
}

// One empty slab of each size stays, or a record that comes and goes would cost two faults.
void Heap::give_back(Header* header) {
  --counts_[static_cast<size_t>(std::exchange(header->kind, Kind::free))];
  std::atomic_signal_fence(std::memory_order_seq_cst);
  const uint32_t number = header->slab;
  Slab& slab = slabs_[number];
  header->owner = reinterpret_cast<uintptr_t>(std::exchange(slab.free, header));
  std::set<uint32_t>& open = open_[slab.size_class];
  if (slab.used-- == cells_in_slab(slab.size_class * kStepBytes)) open.insert(number);
  if (slab.used > 0 || open.size() == 1) return;
  open.erase(number);
  PL_CHECK(madvise(slab.start, kSlabBytes, MADV_REMOVE) == 0);
  slab = {.start = slab.start};
  unused_.insert(number);
}

uint32_t Heap::open_slab(uint32_t size_class) {
  if (unused_.empty()) {
    std::byte* start =
        grow_and_map(records_file_, slabs_.size() * kSlabBytes, kSlabsMappedAtOnce * kSlabBytes);
    for (size_t i = 0; i < kSlabsMappedAtOnce; ++i) {
      unused_.insert(unused_.end(), static_cast<uint32_t>(slabs_.size()));
      slabs_.push_back({.start = start + i * kSlabBytes});
    }
  }
  const uint32_t number = unused_.extract(unused_.begin()).value();
  slabs_[number].size_class = size_class;
  reinterpret_cast<SlabHeader*>(slabs_[number].start)->cell_bytes = size_class * kStepBytes;
  open_[size_class].insert(number);
  return number;
}

void for_each_record(Bytes records, const std::function<void(const Header&)>& visit) {
  for (; records.size() >= kSlabBytes; records = records.subspan(kSlabBytes)) {
    const uint64_t cell_bytes = reinterpret_cast<const SlabHeader*>(records.data())->cell_bytes;
    for (size_t i = 0; cell_bytes != 0 && i < cells_in_slab(cell_bytes); ++i) {
      const auto& header =
          reinterpret_cast<const Header&>(records[sizeof(SlabHeader) + i * cell_bytes]);
      if (header.kind != Kind::free) visit(header);
    }
  }
}

}  // namespace pagelend::kept
