#pragma once

#include <map>

#include "files/images/image_catalog.h"
#include "files/mapped/checked_copy.h"
#include "files/mapped/file_access.h"
#include "heap/limits/quota.h"
#include "heap/limits/table_budget.h"
#include "heap/paging/job_status.h"
#include "heap/unpaged/kernel_mappings.h"

namespace pagelend::pager {

inline constexpr uint64_t kWorthSealingBytes = uint64_t{8} << 20U;

std::string sealing_advice(const OfferedFile& file);
bool is_sealing_advice(std::string_view note);

/// An index that a job has mapped. No other file is paged, since nothing could show the job a
/// writer's changes in time.
class MappedFile final : public ChunkContent {
 public:
  MappedFile(const CheckedCopy::Parts& job, TableBudget::Account& tables,
             std::shared_ptr<Index> index);
  MappedFile(const MappedFile&) = delete;
  MappedFile& operator=(const MappedFile&) = delete;
  ~MappedFile() override;

  PageSet& pages() override { return index_->pages(); }
  kept::Id record() const override { return record_.id(); }
  uint64_t bytes() const override { return index_->bytes(); }
  std::string name() const override { return index_->name(); }
  std::string damage() const override { return damage_of(name()); }
  std::unique_ptr<Copy> copy(FilePart part, std::function<void()> done) const override {
    return std::make_unique<CheckedCopy>(job_, index_, part, std::move(done));
  }

 private:
  CheckedCopy::Parts job_;
  TableBudget::Account& tables_;
  std::shared_ptr<Index> index_;
  kept::Record<kept::File> record_;
};

/// The files that one job has mapped, each once however often it is mapped.
class MappedFiles {
 public:
  /// An index is paged or copied. Any other file is left with the kernel, and if not even that is
  /// set, the node keeps no account of it.
  struct Answer {
    std::shared_ptr<MappedFile> paged;
    std::shared_ptr<KernelMappings::Mapping> left;
    /// A paged index may have one.
    std::shared_ptr<Image> image;
    std::shared_ptr<CheckedCopy> copy;
  };

  struct Wish {
    FilePart part;
    /// What to set aside if it stays the kernel's.
    size_t unpaid_bytes = 0;
    /// The process cannot have it paged.
    bool needs_copy = false;
    bool wants_image = false;
    /// It is called later, unless this has been destroyed or the job is ended.
    std::function<void(Answer)> done;
  };

  MappedFiles(const CheckedCopy::Parts& job, FileAccess& access, TableBudget::Account& tables,
              ImageCatalog& images)
      : job_(job), access_(access), tables_(tables), images_(images) {}

  /// Decides about a new mapping.
  void offer(Offer offer, Wish wish);
  size_t lent_pages() const;
  /// Whether large files that are no indexes have not fitted.
  bool has_overflowed() const { return has_warned_; }
  /// Takes over a file that an earlier daemon was paging. Throws std::runtime_error.
  std::shared_ptr<MappedFile> inherit(const kept::Found<kept::File>& earlier);
  /// The same for all of a job's that it had left with the kernel, by their records.
  std::map<kept::Id, std::shared_ptr<KernelFile>> inherit_left(const kept::Estate::Node& job);

 private:
  void serve_index(const std::shared_ptr<Index>& index, const Wish& wish);
  void copy_index(const std::shared_ptr<Index>& index, const Wish& wish);
  /// Null if the node has no room to page it.
  std::shared_ptr<MappedFile> open(const std::shared_ptr<Index>& index);
  /// For a file that is no index. It stays the kernel's, even if it does not fit.
  std::shared_ptr<KernelMappings::Mapping> leave(const OfferedFile& file, size_t bytes);
  void warn_of_overflow(const OfferedFile& file, size_t mapped_bytes);
  /// For a file that stays with the kernel, as in KernelFile.
  std::shared_ptr<KernelFile> add_left(const kept::File& file, std::string_view name);

  CheckedCopy::Parts job_;
  FileAccess& access_;
  TableBudget::Account& tables_;
  ImageCatalog& images_;
  std::map<const Index*, std::weak_ptr<MappedFile>> files_;
  /// Those that are being filled.
  std::list<std::shared_ptr<CheckedCopy>> copies_;
  size_t sweep_at_ = 64;
  /// The largest mapping of each file that is no index and has not fitted, until the job is told.
  std::map<OfferedFile::Id, size_t> overflows_;
  bool has_warned_ = false;
  /// Some have expired.
  std::vector<std::weak_ptr<KernelFile>> left_;
  Lifetime lifetime_;
};

}  // namespace pagelend::pager
