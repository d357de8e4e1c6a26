#include "files/mount/content.h"

#include <fcntl.h>

#include <algorithm>
#include <thread>

#include "abi/read_protocol.h"
#include "files/mount/errors.h"
#include "seal/same_file.h"
#include "store/checksum.h"

namespace pagelend::mount {
namespace {

/// Zero stands for a page that has not been given.
uint64_t sum_of(Bytes page) { return checksum(page) | 1U; }

std::vector<uint64_t> sums_of(const PageRun& pages) {
  std::vector<uint64_t> sums(pages.count());
  for (size_t number = 0; number < sums.size(); ++number) sums[number] = sum_of(pages.page(number));
  return sums;
}

FileSystem file_system_of(int file, const Rights& caller) {
  const AsCaller acting(caller);
  return FileSystem(file);
}

}  // namespace

// An index waits until it can be shared. A small file is read meanwhile, with nothing cached.
Content::Content(const FuseConnection& kernel, Checksums& checksums, NodeId node, int file,
                 const Rights& caller, const Legacy& legacy)
    : kernel_(kernel),
      node_(node),
      file_(must(fcntl(file, F_DUPFD_CLOEXEC, 0), "dup")),
      system_(file_system_of(file, caller)),
      given_(checksums.begin()) {
  const auto acting = as(caller);
  state_.status = settled_status(file);
  version_ = latest_ = Version::of(state_.status);
  since_ = Time::clock::now();
  std::this_thread::sleep_until(settles_at());
  try_to_settle();
  if (!settled_name_ || settled_name_ != legacy.version) return;
  given_ = legacy.given;
  checked_by_ = legacy.seal;
  cached_era_ = state_.era;
}

// A local file gets a file lease, which takes root. To a server, root may be nobody.
std::optional<AsCaller> Content::as(const Rights& caller) const {
  if (system_.shows_every_writer()) return std::nullopt;
  return std::optional<AsCaller>(std::in_place, caller);
}

Content::Legacy Content::legacy() const {
  const std::scoped_lock lock(mutex_);
  return {cached_era_ >= named_era_ ? settled_name_ : std::nullopt, checked_by_, given_};
}

Version Content::latest_version() const {
  const std::scoped_lock lock(mutex_);
  return latest_;
}

void Content::inherit(const Version& earlier, std::shared_ptr<Given> given) {
  given_ = std::move(given);
  if (earlier == version_) return;
  state_.doubt = earlier.file.size == version_.file.size ? Doubt::changed : Doubt::resized;
  version_ = latest_ = earlier;
  settled_name_.reset();
}

// A cache that is kept has this version, and so its size.
void Content::tell_size() const {
  if (cached_era_ == 0) kernel_.extend(node_, version_.file.size);
}

Time Content::settles_at() const {
  return since_ + time_to_settle(system_, Version::of(state_.status));
}

void Content::try_to_settle() try {
  const Version seen = Version::of(state_.status);
  const bool is_young = system_.is_file_server() && may_be_unfinished(seen);
  if (state_.is_settled ? is_young || !is_young_ : Time::clock::now() < settles_at()) return;
  if (!watch_) watch_ = std::make_unique<ChangeWatch>(file(), seen, Time::clock::now() - since_);
  state_.is_settled = true;
  is_young_ = is_young;
  ++state_.era;
  if (is_young || state_.doubt != Doubt::none || system_.is_in_memory() || system_.is_overlay())
    return;
  const auto name = fingerprint_of_identity(file(), state_.status, {});
  const std::scoped_lock lock(mutex_);
  settled_name_ = name;
  named_era_ = state_.era;
} catch (const std::runtime_error&) {
  return;  // It has a writer, or has changed again. The next look tries again.
}

// In memory, a store through a mapping may move no time.
void Content::judge(const struct stat& status) {
  const FileIdentity then = FileIdentity::of(std::exchange(state_.status, status));
  const FileIdentity now = FileIdentity::of(status);
  const bool is_watched = watch_ && system_.shows_every_writer();
  if (now == then && !(is_watched && (is_within_tick_ || system_.is_in_memory()))) return;
  is_within_tick_ = now.rest_of_tick() >= 0s;
  {
    const std::scoped_lock lock(mutex_);
    settled_name_.reset();
  }
  if (is_watched && watch_->is_unchanged(file())) return;
  state_.doubt = std::max(state_.doubt, now.size == then.size ? Doubt::changed : Doubt::resized);
  // FUSE keeps its cached pages while the mtime stays.
  if (system_.is_unknown()) posix_fadvise(file(), 0, 0, POSIX_FADV_DONTNEED);
  watch_.reset();
  since_ = Time::clock::now();
  state_.is_settled = false;
  ++state_.era;
}

// An NFSv3 server knows of no open file, and nor does a FUSE server that works by name.
Content::State Content::look(const Rights& caller, Look how) {
  const auto acting = as(caller);
  const std::scoped_lock lock(looking_);
  struct stat status{};
  try {
    if (how == Look::cached) must(fstat(file(), &status), "fstat");
    if (how == Look::fresh)
      status = system_.is_unknown() ? settled_status(file()) : fresh_status(file());
  } catch (const std::system_error& error) {
    if (!is_lost_name(error)) throw;
    state_.is_removed = true;
    return state_;
  }
  state_.is_removed = false;
  judge(status);
  try_to_settle();
  if (const std::scoped_lock guard(mutex_); state_.doubt == Doubt::none)
    latest_ = Version::of(status);
  return state_;
}

Content::Reading::Reading(Content& content) : content_(content), number_(content.reads_begun_++) {
  const std::scoped_lock lock(content_.mutex_);
  content_.reads_in_hand_.insert(number_);
}

Content::Reading::~Reading() {
  const std::scoped_lock lock(content_.mutex_);
  content_.reads_in_hand_.erase(number_);
  content_.read_ended_.notify_all();
}

// The kernel waits for the reads that are under way, and then drops their pages too. No signal ends
// that wait, which would keep a killed server's connection open. So those in hand are awaited here.
void Content::drop_cache(uint64_t era) {
  const WaitForOthers waiting(EIO);
  std::unique_lock lock(mutex_);
  read_ended_.wait(lock, [this, begun = reads_begun_.load()] {
    return reads_in_hand_.empty() || *reads_in_hand_.begin() >= begun;
  });
  lock.unlock();
  kernel_.drop_cache(node_);
  cached_era_ = era;
}

Content::State Content::refresh(const Rights& caller, bool before_read) {
  const State state = look(caller, Look::cached);
  if (cached_era_ < state.era || (before_read && !state.is_settled)) drop_cache(state.era);
  return state;
}

std::shared_ptr<const Seal> Content::join(const Rights& caller, std::shared_ptr<const Seal> seal,
                                          bool counts_for_all) {
  const uint64_t era = refresh(caller, true).era;
  bool is_unchecked = false;
  {
    const std::scoped_lock lock(looking_, mutex_);
    if (!seal) seal = common_seal_;
    if (counts_for_all) common_seal_ = seal;
    is_unchecked =
        seal ? std::exchange(checked_by_, seal->fingerprint()) != seal->fingerprint() : is_young_;
  }
  if (is_unchecked) drop_cache(era);
  return seal;
}

void Content::note_as_given(uint64_t first, std::span<const uint64_t> sums, bool are_sealed) {
  const std::scoped_lock lock(mutex_);
  if (!are_sealed) checked_by_.reset();
  given_->add(first, sums);
}

bool Content::admit(const PageRun& pages, uint64_t era) {
  const std::vector<uint64_t> sums = sums_of(pages);
  const std::scoped_lock lock(looking_);
  const bool is_steady = state_.doubt == Doubt::none && !state_.is_removed && state_.era == era;
  if (!is_steady && !given_->has(pages.first(), sums)) return false;
  note_as_given(pages.first(), sums, false);
  return true;
}

void Content::admit_vouched(const PageRun& pages, bool are_sealed) {
  note_as_given(pages.first(), sums_of(pages), are_sealed);
}

}  // namespace pagelend::mount
