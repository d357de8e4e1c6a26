#include "pager/files/import.h"

#include <sys/sysmacros.h>

namespace pagelend::pager {
namespace {

constexpr size_t kReadsOfEachBeforeCopies = 3;
/// Changing over is for good, so a server that is merely busy must not bring it about.
constexpr Duration kSilence = 2s;

}  // namespace

Import::Import(Timers& timers, Memory& memory, FileAccess& access, Scratch& scratch,
               TableBudget::Account& tables, JobStatus& status, std::shared_ptr<OfferedFile> file,
               size_t shift, Scratch::Slot first_slot, const kept::Found<kept::Import>* earlier)
    : timers_(timers),
      memory_(memory),
      access_(access),
      scratch_(scratch),
      tables_(tables),
      status_(status),
      ticket_(access.ticket_for(*file)),
      shift_(shift),
      file_(std::move(file)),
      pages_(static_cast<PageIndex>(SealLayout{file_bytes() - shift}.pages())),
      record_(kept::kNobody,
              {first_slot, static_cast<uint32_t>(shift), kept::Import::Rescue::begun}),
      file_record_(keep_file(record_.id(), *file_)),
      look_for_silence_(timers, [this] { look_for_silence(); }),
      finish_inheriting_(timers, [this] { finish_inheriting(); }) {
  // A heap that refers to it already cannot be refused.
  if (earlier != nullptr) {
    inherit_copies(*earlier);
  } else if (!ticket_ || !tables.has_plenty_for(table_bytes())) {
    throw std::runtime_error("the user has too many files open on this node");
  }
  shared_ = access.open_shared(file_, shift);
  tables.add(table_bytes());
  record_.set_owner(status.record());
}

Import::~Import() {
  record_ = {};
  tables_.remove(table_bytes());
}

size_t Import::table_bytes() const {
  return shared_table_bytes(file_bytes()) + size_t{pages_} * 2 * sizeof(uint32_t);
}

void Import::inherit_copies(const kept::Found<kept::Import>& earlier) {
  copies_.inherit(earlier);
  for (PageIndex index = 0; index < copies_.end(); ++index) {
    if (!has_copy(index)) continue;
    if (!scratch_.has(copy_of(index))) throw std::runtime_error("a page of it is missing");
    scratch_.retain(copy_of(index));
  }
  finish_inheriting_.soon();
}

// The page tables have retained their pages by now. Release 0.2.0 made copies only once a writer
// waited for the file's lease, which therefore stays until they are made.
void Import::finish_inheriting() {
  for (PageIndex index = 0; index < copies_.end(); ++index) {
    if (!is_used(index)) drop_copy(index);
  }
  late_copy_.emplace(*this, 0, pages_, [this] {
    file_record_->is_leased = false;
    file_->drop_leases();
  });
}

bool Import::is_used(PageIndex index) const {
  const uint32_t* references = references_.find(index);
  return references != nullptr && *references > 0;
}

void Import::release(PageIndex index) {
  if (--references_[index] == 0) drop_copy(index);
}

void Import::keep_copy(PageIndex index, Bytes page) {
  if (!is_used(index) || has_copy(index)) return;
  unwritten_.push_back(scratch_.store_spare(memory_.copy_to_frame(page)));
  copies_.set(index, unwritten_.back() + 1);
}

void Import::drop_copy(PageIndex index) {
  if (!has_copy(index)) return;
  const Scratch::Slot slot = copy_of(index);
  copies_.set(index, 0);
  scratch_.release(slot);
}

size_t Import::unwritten() {
  while (!unwritten_.empty() && !scratch_.is_staged(unwritten_.front())) unwritten_.pop_front();
  return unwritten_.size();
}

void Import::fetch(PageIndex index, Urgency urgency, FetchDone done) {
  if (reads_copy(index)) return scratch_.pages().fetch(copy_of(index), urgency, std::move(done));
  const bool is_on_a_disk = major(file_->status.st_dev) != 0;
  if (is_on_a_disk || !has_copy(index)) return fetch_shared(index, urgency, std::move(done));
  const uint64_t number = ++asks_;
  asked_.emplace(number, Asked{index, timers_.now(), std::move(done)});
  look_for_silence_.no_later_than(timers_.now() + kSilence);
  fetch_shared(index, urgency, [this, number](const Fetched& fetched) {
    if (const auto asked = asked_.extract(number)) asked.mapped().done(fetched);
  });
}

void Import::look_for_silence() {
  if (asked_.empty()) return;
  const Time due = asked_.begin()->second.at + kSilence;
  if (timers_.now() < due) return look_for_silence_.no_later_than(due);
  uses_copies_ = true;
  for (auto& [number, asked] : std::exchange(asked_, {})) {
    has_copy(asked.index) ? fetch(asked.index, Urgency::fault, std::move(asked.done))
                          : asked.done({.outcome = Outcome::superseded});
  }
}

void Import::fetch_shared(PageIndex index, Urgency urgency, FetchDone done) {
  shared_->fetch(index, urgency, [this, index, done = std::move(done)](const Fetched& fetched) {
    if (fetched.outcome == Outcome::disk && shared_->prefers_disk()) count_quick_read();
    if (fetched.outcome != Outcome::damaged) return done(fetched);
    uses_copies_ = true;
    if (has_copy(index)) return fetch(index, Urgency::fault, done);
    if (is_used(index)) status_.fail(file_->damage());
    done({.outcome = Outcome::superseded});
  });
}

// A shifted page takes reading and checking two of the file's, and one in the scratch only itself.
void Import::count_quick_read() {
  uses_copies_ |= shift_ != 0 && ++quick_reads_ == kReadsOfEachBeforeCopies * pages_;
}

void Import::hurry(PageIndex index) {
  shared_->hurry(index);
  if (reads_copy(index)) scratch_.pages().hurry(copy_of(index));
}

bool Import::fetch_line(const LineRequest& request, const std::shared_ptr<LineReceiver>& receiver) {
  if (!reads_copy(request.page)) return shared_->fetch_line(request, receiver);
  LineRequest of_copy = request;
  of_copy.page = copy_of(request.page);
  return scratch_.pages().fetch_line(of_copy, receiver);
}

bool Import::wants_bytes(PageIndex index) {
  return reads_copy(index) && scratch_.pages().wants_bytes(copy_of(index));
}

void Import::evicted(PageIndex index, Frame frame, Age age) {
  if (reads_copy(index)) scratch_.pages().evicted(copy_of(index), std::move(frame), age);
}

}  // namespace pagelend::pager
