#include "seal/seal.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/sysmacros.h>
#include <sys/xattr.h>

#include "seal/file_system.h"
#include "seal/nfs4_list.h"
#include "seal/page_run.h"
#include "seal/same_file.h"

namespace pagelend {
namespace {

constexpr const char* kDamaged = "its seal is damaged";
constexpr const char* kTooBig = "it is too big for a node of this size to share";
constexpr const char* kNone = "it has no seal";

template <class T>
bool read_all(int file, uint64_t offset, std::span<T> out) {
  return read_at(file, offset, std::as_writable_bytes(out)) == out.size_bytes();
}

bool can_read_all(int file, uint64_t offset, std::span<Sha256> out) try {
  return read_all(file, offset, out);
} catch (const std::system_error&) {
  return false;
}

/// Empty if the file has become shorter. Throws std::system_error.
std::vector<Sha256> hash_pages(int file, uint64_t file_bytes, uint64_t group) {
  const PageRun run(group * SealLayout::kGroupPages, SealLayout::kGroupPages, file_bytes);
  std::vector<Sha256> digests;
  if (!run.read_from(file)) return digests;
  while (digests.size() < run.count()) digests.push_back(sha256(run.page(digests.size())));
  return digests;
}

bool reads_its_server(int file, const FileSystem& system) {
  return system.is_file_server() && (fcntl(file, F_GETFL) & O_DIRECT) != 0;
}

void require(bool condition, const char* otherwise) {
  if (!condition) throw std::runtime_error(otherwise);
}

// Anybody may have put anything under the seal's name, so it is examined before it is opened.
Fd open_beside(const std::filesystem::path& file, dev_t device, bool may_fail) {
  struct stat seal{};
  const Fd named = find_regular_file(seal_path(file), seal);
  if (!named || seal.st_dev != device) return {};
  const int opened = open(name_in_proc(named.get()).c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC);
  return Fd(may_fail ? opened : must(opened, "its seal cannot be read"));
}

// Root owns other files whose content a user may have chosen, and a mount can give one any name.
// Only Linux 5.8 and later show that.
bool is_named_as_seal_of(int seal, const std::filesystem::path& file, uid_t shown_by) {
  struct statx status{};
  return statx(seal, "", AT_EMPTY_PATH, 0, &status) == 0 &&
         (shown_by == 0 || (status.stx_attributes_mask & STATX_ATTR_MOUNT_ROOT) != 0) &&
         (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) == 0 &&
         std::filesystem::read_symlink(name_in_proc(seal)) == seal_path(file);
}

uid_t alone(const Seal::Trust& trust) {
  if (trust.user == 0) return Seal::kRootAlone;
  return trust.user == trust.sealer ? Seal::kSealerAlone : trust.user;
}

SealHeader header_without_seal(const struct stat& status, const Seal::Trust& trust) {
  const FileIdentity file = FileIdentity::of(status);
  require(file.size > 0, "it is empty");
  require(file.size <= std::min(trust.max_file_bytes, SealLayout::kMaxFileBytes), kTooBig);
  return {.file = file};
}

// A job may have a view of its own, in which every mount is nosuid.
bool has_true_owners(const std::filesystem::path& path, const struct stat& file) {
  struct stat found{};
  const Fd named = find_regular_file(path, found);
  return named && found.st_dev == file.st_dev && FileSystem(named.get()).has_true_owners();
}

// A group or an access list may have fewer rights than others. A container's path may lead
// elsewhere here.
bool anybody_may_read(std::filesystem::path path, const struct stat& file) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0 || status.st_dev != file.st_dev ||
      status.st_ino != file.st_ino) {
    return false;
  }
  for (mode_t needed = S_IRGRP | S_IROTH; (status.st_mode & needed) == needed;
       needed |= S_IXGRP | S_IXOTH) {
    if (getxattr(path.c_str(), "system.posix_acl_access", nullptr, 0) > 0) break;
    if (nfs4_list_shuts_anybody_out(path, S_ISDIR(status.st_mode))) break;
    if (!path.has_relative_path()) return true;
    path = path.parent_path();
    if (stat(path.c_str(), &status) != 0) break;
  }
  return false;
}

}  // namespace

Seal::Seal(int file, const Trust& trust, Fd shown)
    : file_path_(std::filesystem::read_symlink(name_in_proc(file))) {
  const struct stat status = fresh_status(file);
  const FileSystem system(file);
  device_ = status.st_dev;
  is_local_ = system.shows_every_writer();
  is_on_server_ = !is_local_;
  try {
    find(system, status, trust, std::move(shown));
    require(!trust.fingerprint || trust.fingerprint == header_.fingerprint, kNone);
    if (maker_ == trust.caller && maker_ != 0 && maker_ != trust.sealer) {
      own_name_ = digest_of_group(std::array{
          fingerprint(), fingerprint_of_identity(file, status, file_path_).value_or(random_key())});
      maker_ = kRootAlone;
    }
  } catch (const std::runtime_error&) {
    if (!trust.fingerprint && !trust.is_named && !lies_in(trust.folders, file_path_)) throw;
    trust.fingerprint ? take_fingerprint(status, trust) : take_word(file, system, status, trust);
  }
  if (!anybody_may_read(file_path_, status)) named_only_to_ = trust.user;
}

// Whatever has been found beside the file is used only as far as it has that fingerprint.
void Seal::take_fingerprint(const struct stat& status, const Trust& trust) {
  if (struct stat seal{}; fstat(seal_.get(), &seal) != 0 || !S_ISREG(seal.st_mode)) seal_ = {};
  header_ = header_without_seal(status, trust);
  header_.fingerprint = trust.fingerprint.value_or(Sha256{});
  groups_->digests.reset();
  own_name_ = random_key();
  is_outlived_ = true;
  maker_ = alone(trust);
}

void Seal::take_word(int file, const FileSystem& system, const struct stat& status,
                     const Trust& trust) {
  seal_ = {};
  header_ = header_without_seal(status, trust);
  require(!system.is_in_memory(),
          "it is on a file system in memory, where a change can go unnoticed");
  require(!system.is_overlay(), "it is on an overlay, where a change can go unnoticed");
  require(!system.is_unknown() || shows_own_ctime(status),
          "it has no seal, and nothing shows that its file system keeps a ctime");
  watch_ = std::make_unique<ChangeWatch>(file, version());
  is_young_ = system.is_file_server() && may_be_unfinished(version());
  const bool may_be_stale =
      is_young_ || (system.is_file_server() && !reads_its_server(file, system));
  const std::optional<Sha256> fingerprint =
      may_be_stale ? std::nullopt : fingerprint_of_identity(file, status, file_path_);
  is_shared_ = fingerprint.has_value();
  header_.fingerprint = fingerprint.value_or(random_key());
  maker_ = lies_in(trust.folders, file_path_) ? 0 : trust.user;
  // The fingerprint of a server's file has that server's name.
  if (!system.is_file_server() && !system.has_true_owners() && !has_true_owners(file_path_, status))
    maker_ = alone(trust);
}

void Seal::find(const FileSystem& system, const struct stat& status, const Trust& trust, Fd shown) {
  seal_ = open_beside(file_path_, status.st_dev, static_cast<bool>(shown));
  const bool is_shown = !seal_;
  if (is_shown) seal_ = std::move(shown);
  require(seal_ && (!is_shown || is_named_as_seal_of(seal_.get(), file_path_, trust.user)), kNone);
  const struct stat seal = fresh_status(seal_.get());
  require(S_ISREG(seal.st_mode) && seal.st_dev == status.st_dev, kNone);
  maker_ = seal.st_uid;
  const bool is_for_all = maker_ == 0 || maker_ == trust.sealer;
  require(is_for_all || maker_ == trust.user || maker_ == trust.caller,
          "it was sealed by another user, not by root or the node's sealer");
  require((seal.st_mode & (S_IWGRP | S_IWOTH)) == 0, "others can write its seal");

  // The daemon or the job may have a view of its own, in which every mount is nosuid.
  const bool is_sites =
      system.is_file_server() && (is_sites_server(status.st_dev, trust.servers) ||
                                  (!is_shown && lies_in(trust.folders, file_path_)));
  const bool has_true_owner =
      is_sites || system.has_true_owners() || FileSystem(seal_.get()).has_true_owners();
  if (is_for_all && !has_true_owner) maker_ = alone(trust);
  require(!system.is_in_memory(), "it is on a file system in memory, where no seal counts");
  require(!system.is_overlay(), "it is on an overlay, where no seal counts");
  require(!system.is_unknown() || shows_own_ctime(seal),
          "its seal does not show that its file system keeps a ctime, so seal it again");
  read_head(status, static_cast<uint64_t>(seal.st_size), trust.max_file_bytes);
}

Seal::Seal(Fd seal, std::filesystem::path file_path, const Version& version, bool is_local,
           uid_t maker, const Sha256& fingerprint, const Sha256& sealed)
    : file_path_(std::move(file_path)),
      seal_(std::move(seal)),
      maker_(maker),
      device_(version.device),
      is_on_server_(!is_local && major(device_) == 0),
      is_local_(is_local),
      named_only_to_(maker == kRootAlone ? 0 : maker),
      header_{.file = version.file, .fingerprint = sealed},
      own_name_(fingerprint),
      watch_(sealed != Sha256{} ? nullptr : std::make_unique<ChangeWatch>(version)) {}

void Seal::fall_back_on(int file) {
  content_ = file;
  if (watch_ && is_local_) watch_->follow(file);
}

void Seal::read_head(const struct stat& file, uint64_t seal_bytes, uint64_t max_file_bytes) {
  require(read_all(seal_.get(), 0, std::span(&header_, 1)) && header_.magic == SealHeader::kMagic,
          kDamaged);
  require(header_.version == SealHeader::kVersion && header_.page_bytes == kPageBytes,
          "it was sealed by another version of pagelend");
  require(header_.file == FileIdentity::of(file), "it has changed since it was sealed");
  require(file_bytes() <= max_file_bytes, kTooBig);
  const SealLayout layout{file_bytes()};
  require(file_bytes() > 0 && file_bytes() <= SealLayout::kMaxFileBytes &&
              layout.seal_bytes() == seal_bytes,
          kDamaged);
  require(!groups().empty(), kDamaged);
}

const std::vector<Sha256>& Seal::groups() const {
  const std::scoped_lock lock(groups_->reading);
  if (groups_->digests) return *groups_->digests;
  std::vector<Sha256> digests(SealLayout{file_bytes()}.groups());
  const auto is_sound = [&] {
    return fingerprint_of(file_bytes(), digests) == header_.fingerprint;
  };
  if (!can_read_all(seal_.get(), sizeof header_, digests) || !is_sound()) {
    for (uint64_t group = 0; content_ >= 0 && group < digests.size(); ++group)
      digests[group] = digest_of_group(hash_pages(content_, file_bytes(), group));
  }
  return groups_->digests.emplace(is_sound() ? std::move(digests) : std::vector<Sha256>{});
}

std::vector<Sha256> Seal::page_digests(uint64_t group) const try {
  const SealLayout layout{file_bytes()};
  if (!has_digests() || group >= layout.groups()) return {};
  std::vector<Sha256> digests(layout.pages_in(group));
  const uint64_t offset = layout.offset_of_page_digest(group * SealLayout::kGroupPages);
  if (groups().empty() || !read_all(seal_.get(), offset, std::span(digests))) return {};
  return digest_of_group(digests) == groups().at(group) ? digests : std::vector<Sha256>{};
} catch (const std::system_error&) {
  return {};
}

std::vector<Sha256> Seal::digests_from_content(uint64_t group) const try {
  if (content_ < 0 || groups().empty()) return {};
  const std::vector<Sha256> digests = hash_pages(content_, file_bytes(), group);
  return digest_of_group(digests) == groups().at(group) ? digests : std::vector<Sha256>{};
} catch (const std::system_error&) {
  return {};
}

std::vector<Sha256> Seal::digests_by_any_means(uint64_t group) const {
  if (!has_digests() || group >= SealLayout{file_bytes()}.groups()) return {};
  if (std::vector<Sha256> digests = page_digests(group); !digests.empty()) return digests;
  if (!groups_->has_warned.exchange(true))
    spdlog::warn("{:?} has a damaged seal: seal it again", file_path_.native());
  return digests_from_content(group);
}

std::vector<Seal::Verdict> Seal::check(std::span<const PageRead> pages) const {
  std::vector<std::pair<uint64_t, Bytes>> plain;
  for (const PageRead& page : pages) plain.emplace_back(page.index, page.frame.bytes());
  return check_bytes(plain);
}

std::vector<Seal::Verdict> Seal::check_bytes(
    std::span<const std::pair<uint64_t, Bytes>> pages) const {
  std::vector<Verdict> verdicts;
  if (watch_) {
    verdicts.assign(pages.size(),
                    watch_->is_unchanged(content_) ? Verdict::matches : Verdict::differs);
    return verdicts;
  }
  std::optional<uint64_t> group;
  std::vector<Sha256> digests;
  for (const auto& [index, bytes] : pages) {
    // What lies past the end was not read from the file.
    if (index >= SealLayout{file_bytes()}.pages()) {
      verdicts.push_back(Verdict::matches);
      continue;
    }
    if (group != index / SealLayout::kGroupPages) {
      group = index / SealLayout::kGroupPages;
      digests = digests_by_any_means(*group);
    }
    if (digests.empty()) {
      verdicts.push_back(Verdict::unknown);
    } else {
      const bool same = sha256(bytes) == digests[index % SealLayout::kGroupPages];
      verdicts.push_back(same ? Verdict::matches : Verdict::differs);
    }
  }
  return verdicts;
}

bool Seal::matches_content() const {
  for (uint64_t group = 0; group < SealLayout{file_bytes()}.groups(); ++group) {
    if (digests_from_content(group).empty()) return false;
  }
  return true;
}

bool Seal::is_whole() const {
  for (uint64_t group = 0; group < SealLayout{file_bytes()}.groups(); ++group) {
    if (page_digests(group).empty()) return false;
  }
  return true;
}

}  // namespace pagelend
