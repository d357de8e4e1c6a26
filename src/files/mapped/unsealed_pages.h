#pragma once

#include <list>

#include "core/owner/owner.h"
#include "files/mapped/file_access.h"
#include "files/mapped/offered_file.h"
#include "heap/limits/table_budget.h"
#include "store/unsealed_file.h"

namespace pagelend::pager {

/// The pages of a file that has no seal. Their lent copies can outlast the file's mapping and its
/// lease, and serve the next mapping if the file's ctime shows that it is unchanged.
class UnsealedPages : public PageSet, private Backing {
 public:
  /// The most that is kept about a file: the lender, the version and the checksum of each page.
  static size_t table_bytes_for(uint64_t file_bytes) { return file_bytes / 1000; }

  /// `stuck` is called when a read has to wait for the file to be attached.
  UnsealedPages(Memory& memory, Owner& owner, FileAccess& access, TableBudget::Account& tables,
                const OfferedFile& file, std::function<void()> stuck,
                const std::optional<kept::Estate::Node>& earlier = {});
  ~UnsealedPages() override;

  /// Whether these are the pages of that file as it is now. It has been leased.
  bool belong_to(const OfferedFile& file) const;
  /// The file stays leased until `detach`.
  void attach(const std::shared_ptr<OfferedFile>& file, kept::Id owner);
  void detach() { file_.reset(); }
  bool is_stuck() const { return !waiting_.empty(); }

  void fetch(PageIndex index, Urgency urgency, FetchDone done) override;
  void hurry(PageIndex index) override { pages_->hurry(index); }
  void fetch_lines(std::span<LineRequest> requests,
                   const std::shared_ptr<LineReceiver>& receiver) override {
    pages_->fetch_lines(requests, receiver);
  }
  size_t lent_pages() const override { return pages_->lent_pages(); }
  bool wants_bytes(PageIndex index) override { return pages_->wants_bytes(index); }
  void evicted(PageIndex index, Frame frame, Age age) override {
    pages_->evicted(index, std::move(frame), age);
  }

 private:
  struct Read {
    std::vector<PageRead> pages;
    std::shared_ptr<const Precedence> precedence;
    ReadDone done;
  };

  bool belongs_to_job() const override { return true; }
  Allowance* allowance() const override { return &access_.allowance(); }
  kept::Place place() const override { return {record_.id(), earlier_}; }
  void read(std::vector<PageRead> pages, std::shared_ptr<const Precedence> precedence,
            ReadDone done) override;

  Memory& memory_;
  Owner& owner_;
  FileAccess& access_;
  TableBudget::Account& tables_;
  dev_t device_;
  FileIdentity identity_;
  /// Whether a page is lent as soon as it has been read.
  bool lends_at_once_;
  std::function<void()> stuck_;
  std::optional<UnsealedFile> file_;
  std::shared_ptr<uint64_t> attachments_ = std::make_shared<uint64_t>();
  std::vector<Read> waiting_;
  kept::Record<kept::UnsealedPages> record_{kept::kNobody, {}};
  std::optional<kept::Estate::Node> earlier_;
  std::unique_ptr<PrivateSet> pages_;
};

/// Keeps the pages of the files that a job has unmapped lately. It holds no descriptor or lease, so
/// others can tell nothing of it.
class RecentFiles {
 public:
  RecentFiles(Timers& timers, Memory& memory, Owner& owner, FileAccess& access,
              TableBudget::Account& tables);

  /// The pages of a leased file, attached to it. The place is that of the file's record.
  std::unique_ptr<UnsealedPages> open(const std::shared_ptr<OfferedFile>& file,
                                      const kept::Place& place);
  /// Call it before the file's lease ends.
  void close(std::unique_ptr<UnsealedPages> pages, const OfferedFile& file);
  void clear() { kept_.clear(); }

 private:
  struct Kept {
    std::unique_ptr<UnsealedPages> pages;
    Time until;
  };

  void review();

  Timers& timers_;
  Memory& memory_;
  Owner& owner_;
  FileAccess& access_;
  TableBudget::Account& tables_;
  Timer review_;
  /// The oldest first.
  std::list<Kept> kept_;
};

}  // namespace pagelend::pager
