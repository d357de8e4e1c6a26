#include "store/unsealed_file.h"

#include "core/base/sparse_array.h"
#include "store/checksum.h"

namespace pagelend {
namespace {

using Sum = UnsealedFile::Sum;
using Halves = FileBacking::Halves;

/// Never zero, which stands for a page that has not been read.
Sum sum_of(const PageRead& page, Halves halves) {
  const auto [first, second] = FileBacking::halves_of(page.frame, halves);
  return std::max<Sum>(static_cast<Sum>(checksum(second, checksum(first))), 1);
}

}  // namespace

struct UnsealedFile::State : std::enable_shared_from_this<State> {
  using Sums = tsl::robin_map<PageIndex, Sum, Hash>;

  State(Disk& disk, const std::shared_ptr<DiskFile>& file, IsUnchanged is_unchanged)
      : in_order(disk, file),
        swapped(disk, file, Halves::swapped),
        is_unchanged(std::move(is_unchanged)) {}

  Sum known(PageIndex index) const {
    const Sum* sum = sums.find(index);
    return sum != nullptr ? *sum : 0;
  }

  /// `first_reads` has the sums of the pages that were not known.
  void read_and_check(std::vector<PageRead> pages, Sums first_reads,
                      std::shared_ptr<const Precedence> precedence, ReadDone done) {
    auto check = [self = shared_from_this(), first_reads = std::move(first_reads),
                  done = std::move(done)](std::vector<PageRead> read) {
      const bool unchanged = self->is_unchanged();
      for (PageRead& page : read) {
        const auto first = first_reads.find(page.index);
        Sum expected = self->known(page.index);
        if (expected == 0 && first != first_reads.end()) expected = first->second;
        page.intact = page.intact && unchanged && sum_of(page, Halves::in_order) == expected;
        if (page.intact) self->sums[page.index] = expected;
      }
      done(std::move(read));
    };
    in_order.read(std::move(pages), std::move(precedence), std::move(check));
  }

  FileBacking in_order;
  FileBacking swapped;
  IsUnchanged is_unchanged;
  SparseArray<Sum> sums;
};

UnsealedFile::UnsealedFile(Disk& disk, const std::shared_ptr<DiskFile>& file,
                           IsUnchanged is_unchanged)
    : state_(std::make_shared<State>(disk, file, std::move(is_unchanged))) {}

// Both reads use the same frames, so they take no more memory than one. The first swaps the halves
// of each. Otherwise a fault that belongs to a place in the buffer would spoil both alike, and a
// second read that delivered nothing would pass.
void UnsealedFile::read(std::vector<PageRead> pages, std::shared_ptr<const Precedence> precedence,
                        ReadDone done) {
  std::vector<PageRead> fresh;
  std::ranges::copy_if(pages, std::back_inserter(fresh),
                       [this](const PageRead& page) { return state_->known(page.index) == 0; });
  if (fresh.empty()) {
    return state_->read_and_check(std::move(pages), {}, std::move(precedence), std::move(done));
  }
  auto read_again = [state = state_, pages = std::move(pages), precedence,
                     done = std::move(done)](std::vector<PageRead> read) mutable {
    State::Sums first_reads;
    for (const PageRead& page : std::exchange(read, {})) {
      if (page.intact) first_reads[page.index] = sum_of(page, Halves::swapped);
    }
    state->read_and_check(std::move(pages), std::move(first_reads), precedence, std::move(done));
  };
  state_->swapped.read(std::move(fresh), std::move(precedence), std::move(read_again));
}

}  // namespace pagelend
