#include "files/imports/import.h"

#include "files/imports/import_content.h"

namespace pagelend::pager {
namespace {

constexpr Duration kBetweenLateCopies = 2s;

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
      shift_(shift),
      file_(std::move(file)),
      pages_(static_cast<PageIndex>(SealLayout{file_bytes() - shift}.pages())),
      record_(kept::kNobody,
              {first_slot, static_cast<uint32_t>(shift), kept::Import::Rescue::begun}),
      file_record_(keep_file(record_.id(), *file_)),
      finish_inheriting_(timers, [this] { finish_inheriting(); }) {
  // A heap that refers to it already cannot be refused.
  if (earlier != nullptr) {
    inherit_copies(*earlier);
  } else if (!tables.has_plenty_for(table_bytes())) {
    throw std::runtime_error("the user's tables have no room for it");
  }
  if (file_->content) {
    ticket_ = access.ticket_for(*file_);
    kept_source_.emplace(*this, file_);
  }
  shared_ = access.share(*file_, shift, std::make_unique<ImportContent>(*this));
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
  if (!kept_source_) return;
  late_copy_.emplace(*this, 0, pages_, [this] { finish_late_copy(); });
}

void Import::finish_late_copy() {
  for (PageIndex index = 0; index < pages_; ++index) {
    if (is_used(index) && !has_copy(index)) return finish_inheriting_.start_in(kBetweenLateCopies);
  }
  file_record_->is_leased = false;
  file_->drop_leases();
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
  copies_.set(index, scratch_.store_spare(memory_.copy_to_frame(page)) + 1);
  unwritten_.push_back(index);
}

void Import::drop_copy(PageIndex index) {
  if (!has_copy(index)) return;
  const Scratch::Slot slot = copy_of(index);
  copies_.set(index, 0);
  scratch_.release(slot);
}

size_t Import::unwritten() {
  while (!unwritten_.empty() && !has_unwritten_copy(unwritten_.front())) unwritten_.pop_front();
  return unwritten_.size();
}

bool Import::drop_unwritten_copies() {
  if (unwritten() == 0) return false;
  for (const PageIndex index : std::exchange(unwritten_, {})) {
    if (has_unwritten_copy(index)) drop_copy(index);
  }
  ++refusals_;
  return true;
}

bool Import::is_private(PageIndex index) const {
  const uint8_t* mark = private_runs_.find(index / kRunPages);
  return mark != nullptr && *mark != 0 && has_written_copy(index);
}

// Runs are shared only whole, and a page that the job has changed has no copy.
bool Import::can_load_run_of(PageIndex index) const {
  const PageIndex first = index - index % kRunPages;
  const PageIndex end = std::min<PageIndex>(first + kRunPages, pages_);
  PageIndex copied = first;
  while (copied < end && has_copy(copied)) ++copied;
  return is_vouched() && (copied == end || !sources_.empty());
}

void Import::fetch(PageIndex index, Urgency urgency, FetchDone done) {
  if (is_private(index)) return scratch_.pages().fetch(copy_of(index), urgency, std::move(done));
  shared_->fetch(index, urgency, [this, index, done = std::move(done)](const Fetched& fetched) {
    if (fetched.outcome == Outcome::disk && !can_load_run_of(index))
      private_runs_[index / kRunPages] = 1;
    if (fetched.outcome != Outcome::damaged) return done(fetched);
    // It may have joined a read from before the page had its copy.
    if (has_copy(index)) return scratch_.pages().fetch(copy_of(index), Urgency::fault, done);
    if (kept_source_ && is_used(index)) status_.fail(file_->damage());
    done({.outcome = Outcome::superseded});
  });
}

void Import::hurry(PageIndex index) {
  shared_->hurry(index);
  if (is_private(index)) scratch_.pages().hurry(copy_of(index));
}

bool Import::fetch_line(const LineRequest& request, const std::shared_ptr<LineReceiver>& receiver) {
  if (!is_private(request.page)) return shared_->fetch_line(request, receiver);
  LineRequest of_copy = request;
  of_copy.page = copy_of(request.page);
  return scratch_.pages().fetch_line(of_copy, receiver);
}

bool Import::wants_bytes(PageIndex index) {
  return is_private(index) && scratch_.pages().wants_bytes(copy_of(index));
}

void Import::evicted(PageIndex index, Frame frame, Age age) {
  if (is_private(index)) scratch_.pages().evicted(copy_of(index), std::move(frame), age);
}

}  // namespace pagelend::pager
