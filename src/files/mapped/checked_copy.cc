#include "files/mapped/checked_copy.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include "files/mapped/offered_file.h"
#include "os/units.h"

namespace pagelend::pager {
namespace {

/// Storing this many takes the loop about half a millisecond.
constexpr size_t kMostUnderWay = 128;

}  // namespace

CheckedCopy::CheckedCopy(const Parts& parts, std::shared_ptr<Index> index, FilePart part,
                         std::function<void()> done)
    : parts_(parts),
      index_(std::move(index)),
      start_(std::min(part.offset, index_->bytes())),
      end_(start_ + std::min(part.bytes, index_->bytes() - start_)),
      done_(std::move(done)),
      files_(parts_.blocking.keep(Files{})),
      next_(static_cast<PageIndex>(start_ / kPageBytes)),
      go_on_(parts.timers, [this] { go_on(); }) {
  start();
  go_on_.soon();
}

void CheckedCopy::start() try {
  constexpr const char* kRefused = "the kernel gives the node no memory for a copy";
  const char* name = end_ == index_->bytes() ? job::kCopyToEndName : job::kPartialCopyName;
  files_->writable = Fd(must(memfd_create(name, MFD_CLOEXEC), kRefused));
  const int file = files_->writable.get();
  files_->for_job = Fd(must(open(name_in_proc(file).c_str(), O_RDONLY | O_CLOEXEC), kRefused));
  // Otherwise the job could open it anew for writing.
  must(fchmod(file, 0), kRefused);
  struct stat status{};
  must(fstat(file, &status), kRefused);
  const uint64_t bytes = end_ - start_;
  const auto copy = std::make_shared<KernelFile>(
      parts_.timers, parts_.users, parts_.quota, parts_.status.record(),
      kept::File{.device = status.st_dev, .inode = status.st_ino, .bytes = bytes}, index_->name());
  charge_ = std::make_shared<KernelMappings::Mapping>(copy, bytes);
  charge_->is_copy = true;
  if (!copy->hold_whole())
    fail(fmt::format("a checked copy of those {} does not fit in its memory", format_size(bytes)));
} catch (const std::system_error& error) {
  fail(error.what());
}

void CheckedCopy::fail(std::string_view why) {
  failure_ = fmt::format("it has mapped a part of {} in a way that cannot be paged, and {}",
                         index_->name(), why);
}

void CheckedCopy::go_on() {
  if (!failure_.empty()) return parts_.status.fail(failure_);
  if (!done_ || under_way_ > kMostUnderWay / 2) return;
  const auto end = static_cast<PageIndex>(round_up(end_, kPageBytes) / kPageBytes);
  if (next_ == end && under_way_ == 0) return std::exchange(done_, {})();
  const Urgency urgency =
      end_ - start_ > kMostUnderWay * kPageBytes ? Urgency::ahead : Urgency::fault;
  for (size_t room = kMostUnderWay - under_way_; room > 0 && next_ < end; --room) {
    ++under_way_;
    const PageIndex page = next_++;
    index_->pages().fetch(page, urgency, lifetime_.guard([this, page](const Fetched& fetched) {
      store(page, fetched.bytes);
    }));
  }
}

void CheckedCopy::store(PageIndex page, Bytes bytes) {
  --under_way_;
  go_on_.next_turn();
  if (bytes.empty()) {
    failure_ = damage_of(index_->name());
    return;
  }
  const uint64_t first = uint64_t{page} * kPageBytes;
  const uint64_t from = std::max(first, start_);
  const Bytes part = bytes.subspan(from - first, std::min(first + kPageBytes, end_) - from);
  if (pwrite(files_->writable.get(), part.data(), part.size(), static_cast<off_t>(from - start_)) !=
      std::ssize(part)) {
    fail("the kernel gives the node no memory for a copy");
  }
}

}  // namespace pagelend::pager
