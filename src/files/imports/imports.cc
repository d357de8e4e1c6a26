#include "files/imports/imports.h"

#include "files/mapped/mapped_file.h"

namespace pagelend::pager {
namespace {

constexpr size_t kMaxNotes = 4096;
/// A silent server must not take all of the user's threads.
constexpr size_t kMaxExamined = 2;
/// The process's other hooks wait too.
constexpr Duration kMaxWaitForFile = 1s;

}  // namespace

std::unique_ptr<PrivateSet> Imports::open(Backing& backing) {
  auto slots = std::make_unique<ImportedSlots>(timers_, memory_, tables_, behind_.open(backing));
  slots->on_first_use = [this](uint8_t import) { used_.at(import)(); };
  slots_ = slots.get();
  return slots;
}

std::function<void()> Imports::at_the_latest(std::function<void()> done) {
  auto once = [shared = std::make_shared<std::function<void()>>(std::move(done))] {
    if (*shared) std::exchange(*shared, {})();
  };
  deadlines_.emplace(timers_.now() + kMaxWaitForFile, once);
  pass_deadlines_.start_at(deadlines_.begin()->first);
  return once;
}

void Imports::pass_deadlines() {
  deadlines_.extract(deadlines_.begin()).mapped()();
  if (!deadlines_.empty()) pass_deadlines_.start_at(deadlines_.begin()->first);
}

// NOLINTBEGIN(*NewDeleteLeaks): the analyzer loses track of each std::function.
void Imports::note(const ProcessHandle& process, const Read& read, std::function<void()> done) {
  const auto copy = [process, fd = read.fd] {
    return std::make_shared<Fd>(process.descriptor(fd));
  };
  const auto shown =
      examining_ < kMaxExamined ? copying_.attempt(copy).now.value_or(nullptr) : nullptr;
  if (!shown || !*shown) return done();
  ++examining_;
  const auto closed = lifetime_.guard([this, done = at_the_latest(std::move(done))] {
    --examining_;
    done();
  });
  access_.examine({std::move(*shown)}, lifetime_.guard([this, read, closed](const auto& file) {
    if (file->why_not.empty() && !is_closed_) add(*file, read);
    access_.close_after_use(file, closed);
  }));
}
// NOLINTEND(*NewDeleteLeaks)

void Imports::add(const OfferedFile& file, const Read& read) {
  const size_t shift = read.position % kOsPageBytes;
  if (read.position >= file.bytes()) return;
  std::optional<uint8_t> import;
  for (uint8_t each = 0; each < static_cast<uint8_t>(slots_->imports()); ++each) {
    if (slots_->import(each).is_of(file, shift)) import = each;
  }
  if (!import) {
    import =
        slots_->add(std::make_unique<Import>(timers_, access_, seals_, file, read.is_named, shift));
    std::erase_if(notes_, [&](const auto& note) { return note.second.import == import; });
  }
  if (!import) return;
  used_[*import] = read.used;
  if (read.may_use_lines) slots_->expect_lines(*import);
  Range range = read.buffer.within({0, read.buffer.start + (file.bytes() - read.position)});
  const uintptr_t origin = range.start - (read.position - shift);
  for (auto old = notes_.lower_bound(range.start);
       old != notes_.end() && old->second.start <= range.end;) {
    const Range other{old->second.start, old->first};
    if (old->second.origin == origin && old->second.import == *import)
      range = {std::min(range.start, other.start), std::max(range.end, other.end)};
    old = range.overlaps(other) ? notes_.erase(old) : std::next(old);
  }
  if (notes_.size() < kMaxNotes) notes_[range.end] = {range.start, origin, *import};
}

void Imports::close(std::function<void()> done) {
  is_closed_ = true;
  bool was_open = examining_ > 0;
  for (size_t each = 0; each < slots_->imports(); ++each)
    was_open |= slots_->import(each).close_for_good();
  was_open ? void(at_the_latest(std::move(done))) : done();
}

const Imports::Note* Imports::note_for(Range range) const {
  const auto found = notes_.lower_bound(range.end);
  return found != notes_.end() && found->second.start <= range.start ? &found->second : nullptr;
}

// The kernel may put a buffer on either half of a page, which would make two sets of each index.
bool Imports::starts_pages_halfway(uintptr_t address) const {
  const auto found = notes_.upper_bound(address);
  return found != notes_.end() && found->second.start <= address + kOsPageBytes &&
         found->second.origin % kPageBytes != 0;
}

void Imports::stored(uintptr_t address, Slots::Slot slot, Bytes page) {
  const Note* note = note_for({address, address + kPageBytes});
  if (note == nullptr || (address - note->origin) % kPageBytes != 0) return;
  slots_->suggest(slot, page, note->import,
                  static_cast<PageIndex>((address - note->origin) / kPageBytes));
}

void Imports::note_unsealed() {
  if (status_.counters().evicted_dirty * kPageBytes < kWorthSealingBytes) return;
  for (size_t each = 0; each < slots_->imports(); ++each) {
    const OfferedFile& file = slots_->import(each).file();
    const bool is_its_own = file.status.st_mtime > started_;
    if (!is_its_own && !file.why_unsealed.empty() && file.bytes() >= kWorthSealingBytes)
      status_.note(sealing_advice(file));
  }
}

}  // namespace pagelend::pager
