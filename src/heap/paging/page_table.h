#pragma once

#include <tsl/robin_map.h>

#include "core/kept/record.h"
#include "core/memory/resident_set.h"
#include "heap/paging/area_map.h"
#include "store/scratch.h"

namespace pagelend::pager {

/// Packed, since there is one for every page that a job has touched. The next daemon reads all
/// that follows `use`, so that is a part of kept::kFormat.
struct [[gnu::packed]] Page {
  enum class State : uint8_t {
    absent,
    loading,
    clean,  ///< Resident and write-protected.
    dirty,  ///< Resident, and the only copy.
  };
  /// Where its content is. A dirty page has a slot only while Patches follows its changes.
  enum class Source : uint8_t { zeros, scratch, file };

  bool resident() const { return state == State::clean || state == State::dirty; }
  /// A fault has found this page of a file missing, although it counts as resident. Says how many
  /// have.
  uint32_t surprised() { return ++slot; }

  PageUse use;
  /// A page of a file has none, and counts surprises here.
  Scratch::Slot slot = 0;
  State state : 2 = State::absent;
  Source source : 2 = Source::zeros;
  /// It has been resident.
  bool touched : 1 = false;
  /// It has been chosen for eviction.
  bool leaving : 1 = false;
  /// It is not resident, but the process may have a half of it, which is newer than the stored
  /// copy. Only a load, which fills what is missing, may use that copy.
  bool incomplete : 1 = false;
  /// It is never evicted.
  bool pinned : 1 = false;
};
static_assert(sizeof(Page) == 13);

/// Reads a kept chunk's entries, each of which ends with a page's slot and flags.
std::vector<Page> pages_of(Bytes entries, size_t entry_bytes);

/// The pages of a short stretch of one area. mmap works in half pages, so the first and the last
/// may have only one half in `range`. The other half, if mapped, is a page of another chunk.
struct Chunk {
  static constexpr size_t kMaxPages = 128;
  static constexpr size_t kMaxBytes = kMaxPages * kPageBytes;

  /// It takes under half the memory, and has no `pages` until the table is next asked for them.
  bool is_folded() const { return pages.empty(); }

  uint64_t id = 0;
  Range range;
  /// Where page 0 starts: at `range.start`, or half a page before.
  uintptr_t origin = 0;
  /// In a table, they are the record's tail.
  std::span<Page> pages;
  std::shared_ptr<ChunkContent> file;
  std::shared_ptr<Image> image;
  /// Page 0's index in the file, and in the image.
  PageIndex file_page = 0;
  /// This many of its next dirty victims may have a twin in a relative by fork.
  uint8_t forked_pages = 0;
  /// A fork has shared it, and the process has written none of its clean pages since.
  bool is_forked = false;
  kept::Record<kept::Chunk> record;
};

/// The most that is walked at once, in a turn of the loop.
inline constexpr size_t kSliceChunks = 16;
inline constexpr size_t kSlicePages = kSliceChunks * Chunk::kMaxPages;

/// Lasts until the table's next change of shape.
struct PageRef {
  explicit operator bool() const { return chunk != nullptr; }
  Page& operator*() const { return chunk->pages[index]; }
  Page* operator->() const { return &chunk->pages[index]; }

  /// Names the page for good, wherever mremap moves it.
  uint64_t key() const { return chunk->id * Chunk::kMaxPages + index; }
  uintptr_t origin() const { return chunk->origin + index * kPageBytes; }
  Range range() const { return chunk->range.within({origin(), origin() + kPageBytes}); }
  PageIndex file_page() const { return static_cast<PageIndex>(chunk->file_page + index); }
  /// Whether it never becomes dirty where it is.
  bool is_read_only() const { return chunk->file != nullptr; }
  /// Empty at the end of the chunk.
  PageRef next() const {
    return index + 1 < chunk->pages.size() ? PageRef{chunk, index + 1} : PageRef{};
  }

  Chunk* chunk = nullptr;
  size_t index = 0;
};

/// Whether its content is in a set, and nowhere in the process.
inline bool is_stored_only(PageRef page) {
  return page->state == Page::State::absent && page->source != Page::Source::zeros &&
         !page->incomplete;
}

/// A process's chunks, which exist only where it has touched its areas. This is the data structure
/// alone: AddressSpace sees to what the pages hold.
class PageTable {
 public:
  /// The table adds its size to `bytes`.
  explicit PageTable(size_t& bytes, kept::Id owner = kept::kNobody)
      : bytes_(bytes), owner_(owner) {}
  PageTable(const PageTable&) = delete;
  PageTable& operator=(const PageTable&) = delete;

  /// These give an empty reference if there is no such page.
  PageRef find(uintptr_t address);
  PageRef at_key(uint64_t key);
  /// Also empty if its chunk is folded.
  PageRef find_unfolded(uintptr_t address);
  /// Brings such pages into the processor's cache, with the misses side by side.
  void expect_addresses(std::span<const uint64_t> addresses);

  /// The chunks that overlap the range, in order.
  std::vector<Chunk*> overlapping(Range range);
  /// The same, but some may be folded.
  std::vector<Chunk*> overlapping_as_they_are(Range range);
  /// The range up to where more than this many chunks would overlap it.
  Range first_part(Range range, size_t chunks) const;
  /// The first chunk that ends after `address`, or else the first of all. Null if there is none.
  /// It may be folded.
  Chunk* following(uintptr_t address);

  /// Adds a chunk of absent pages around an address of `area` that has none. Anonymous pages
  /// start `shift` before a multiple of their size.
  PageRef create(const Area& area, uintptr_t address, size_t shift = 0);
  /// Adds a copy of the part of `model` in `range`, pages included.
  Chunk& copy(const Chunk& model, Range range);
  /// While the result exists, the next daemon finds the chunk as it is now.
  kept::Record<kept::Chunk> back_up(const Chunk& chunk) const {
    return record_of(chunk, true, std::as_bytes(chunk.pages));
  }
  /// Makes the chunk end at `address`.
  void cut(Chunk& chunk, uintptr_t address);
  void move(Chunk& chunk, uintptr_t start);
  void erase(Chunk& chunk);
  /// For a chunk that is new, or has only been read since it was unfolded. It does nothing unless
  /// all of the pages are wholly absent.
  void fold(Chunk& chunk);
  Chunk& unfold(Chunk& chunk);
  bool is_folded_at(uintptr_t address);

 private:
  kept::Record<kept::Chunk> record_of(const Chunk& chunk, bool is_backup, Bytes entries) const;
  /// Copies its pages into a new record.
  void store(Chunk& chunk) const;
  Chunk& insert(Chunk chunk);
  /// It may be folded, or null.
  Chunk* chunk_at(uintptr_t address);
  Chunk*& shortcut_at(uintptr_t address) {
    return shortcuts_[address / Chunk::kMaxBytes & (shortcuts_.size() - 1)];
  }

  size_t& bytes_;
  kept::Id owner_;
  /// By the start of their range.
  std::map<uintptr_t, Chunk> chunks_;
  tsl::robin_map<uint64_t, Chunk*> by_id_;
  /// Victims come in runs.
  Chunk* last_by_id_ = nullptr;
  /// A cache of `chunks_`, whose search misses the processor's caches a dozen times. A chunk can
  /// be only at the place of its start. Its size is a power of two.
  std::vector<Chunk*> shortcuts_ = std::vector<Chunk*>(1);
  uint64_t last_id_ = 0;
};

}  // namespace pagelend::pager
