#include "pager/files/import.h"

#include "pager/files/file_access.h"

namespace pagelend::pager {
namespace {

using Rescue = kept::Import::Rescue;

constexpr size_t kMaxRescuing = 3 * size_t{Backing::kMaxReadPages};
constexpr size_t kReadsOfEachBeforeCopy = 3;
/// In sizes of the file. A copy that is made only for speed must not be what fills the disk.
constexpr uint64_t kFreeSpaceForCopy = 4;

}  // namespace

Import::Import(Timers& timers, Memory& memory, FileAccess& access, Scratch& scratch,
               TableBudget::Account& tables, JobStatus& status, std::shared_ptr<OfferedFile> file,
               size_t shift, Scratch::Slot first_slot, const kept::Found<kept::Import>* earlier)
    : memory_(memory),
      access_(access),
      scratch_(scratch),
      tables_(tables),
      status_(status),
      ticket_(access.ticket_for(*file)),
      shift_(shift),
      file_(std::move(file)),
      record_(kept::kNobody, {first_slot, static_cast<uint32_t>(shift), Rescue::none}),
      file_record_(keep_file(record_.id(), *file_)),
      rescue_(timers, [this] { rescue(); }),
      overdue_(timers, [this] {
        status_.fail(
            "a sealed file that it had read is about to be written, and is too big to copy");
      }) {
  if (!ticket_) throw std::runtime_error("the user has too many files open on this node");
  if (!tables.has_plenty_for(shared_table_bytes(file_bytes()))) {
    throw std::runtime_error("the user's tables are full");
  }
  const bool needs_file = earlier == nullptr || (*earlier)->rescue != Rescue::finished;
  if (needs_file && file_->is_leased)
    lease_.emplace(access.leases(), *file_, [this] { on_writer(); });
  if (needs_file) shared_ = access.open_shared(file_, shift);
  used_.resize((file_bytes() - shift + kPageBytes - 1) / kPageBytes);
  if (earlier != nullptr && (*earlier)->rescue != Rescue::none) inherit_rescue(*earlier);
  tables.add(shared_table_bytes(file_bytes()));
  record_.set_owner(status.record());
}

void Import::inherit_rescue(const kept::Found<kept::Import>& earlier) {
  kept_slots_.inherit(earlier);
  rescued_.resize(used_.size());
  for (PageIndex index = 0; index < pages(); ++index) {
    if (kept_slots_[index] == 0) continue;
    rescued_[index] = kept_slots_[index] - 1;
    if (!scratch_.has(*rescued_[index])) throw std::runtime_error("a page of it is missing");
    scratch_.retain(*rescued_[index]);
  }
  record_->rescue = earlier->rescue;
  if (earlier->rescue == Rescue::begun) rescue_.soon();
}

Import::~Import() {
  record_ = {};
  tables_.remove(shared_table_bytes(file_bytes()));
  memory_.release(charged_);
  for (const auto& slot : rescued_) {
    if (slot) scratch_.release(*slot);
  }
}

void Import::use(PageIndex first, PageIndex count) {
  std::fill_n(used_.begin() + first, count, true);
}

Stored Import::stored(PageIndex index) {
  const std::optional<Scratch::Slot> slot = rescued_.empty() ? std::nullopt : rescued_[index];
  return slot ? Stored{scratch_.pages(), *slot} : Stored{*this, index};
}

void Import::fetch(PageIndex index, Urgency urgency, FetchDone done) {
  ++fetching_;
  shared_->fetch(index, urgency, [this, done = std::move(done)](const Fetched& fetched) {
    --fetching_;
    if (fetched.outcome == Outcome::damaged) status_.fail(file_->damage());
    if (fetched.outcome == Outcome::disk && shared_->prefers_disk()) count_quick_read();
    if (!rescued_.empty()) rescue_.soon();
    done(fetched);
  });
}

// A shifted page takes reading and checking two of the file's, and one in the scratch only itself.
// The copy is made once that has cost about as much as copying does.
void Import::count_quick_read() {
  if (shift_ == 0 || ++quick_reads_ != kReadsOfEachBeforeCopy * pages()) return;
  const FileDisk& disk = access_.disk();
  if (disk.serves(file_->status.st_dev) && disk.free_bytes() / kFreeSpaceForCopy > file_bytes()) {
    start_rescue();
  }
}

void Import::on_writer() {
  overdue_.start_in(lease_break_time() * 8 / 9);
  start_rescue();
}

void Import::start_rescue() {
  record_->rescue = Rescue::begun;
  rescued_.resize(used_.size());
  rescue_.soon();
}

void Import::rescue() {
  Memory& memory = memory_;
  const size_t most = std::clamp<size_t>(memory.limit() / 16, kRunPages, kMaxRescuing);
  while (rescuing_ + kRunPages <= most) {
    while (next_ < pages() && !used_[next_]) ++next_;
    if (next_ >= pages()) break;
    rescuing_ += kRunPages;
    const PageIndex first = std::exchange(next_, next_ + kRunPages);
    memory.charge(kRunPages, lifetime_.guard([this, first] { rescue_run(first); },
                                             [&memory] { memory.release(kRunPages); }));
  }
  if (rescuing_ > 0 || fetching_ > 0) return;
  record_->rescue = Rescue::finished;
  overdue_.cancel();
  shared_.reset();
  lease_.reset();
}

void Import::rescue_run(PageIndex first) {
  Memory& memory = memory_;
  const auto finish = [this, &memory] {
    --rescuing_;
    --charged_;
    memory.release(1);
    rescue_.soon();
  };
  charged_ += kRunPages;
  for (PageIndex index = first; index < first + kRunPages; ++index) {
    if (index >= pages() || !used_[index] || rescued_[index]) {
      finish();
      continue;
    }
    shared_->fetch(index, Urgency::ahead, [this, &memory, index, finish](const Fetched& page) {
      if (page.bytes.empty())
        return status_.fail("a sealed file that it had read could not be copied");
      finish();
      rescued_[index] =
          scratch_.store(page.frame != nullptr ? *page.frame : memory.copy_to_frame(page.bytes), 0);
      kept_slots_.set(index, *rescued_[index] + 1);
    });
  }
}

}  // namespace pagelend::pager
