#include "volume/nbd/volume_folder.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "store/checksum.h"

namespace pagelend::nbd {
namespace {

namespace fs = std::filesystem;

constexpr const char* kExtension = ".volume";
/// Until its roots are synced, a new volume has this extension.
constexpr const char* kUnfinished = ".new-volume";

Fd must_open(const fs::path& path, int flags) {
  return Fd(must(open(path.c_str(), flags | O_CLOEXEC, 0600), "cannot open {}", path.string()));
}

// A copy may get the same inode number, but not the same birth time. The device's number is left
// out, since it can change with each boot.
uint64_t id_of(const Fd& file) {
  struct statx status = {};
  must(statx(file.get(), "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &status), "statx");
  if ((status.stx_mask & STATX_BTIME) == 0) status.stx_btime = {};
  const std::array<uint64_t, 3> facts{
      status.stx_ino, static_cast<uint64_t>(status.stx_btime.tv_sec), status.stx_btime.tv_nsec};
  return checksum(std::as_bytes(std::span(facts))) | 1U;
}

// A store may be mounted after the node has started, and have somebody else's volume of that name.
void refuse_other_file(int folder, const fs::path& path, uint64_t file_id) {
  const Fd file(openat(folder, path.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
  if (file_id == 0 || (!file && errno == ENOENT)) return;
  must(file.get(), "cannot open {}", path.string());
  if (id_of(file) != file_id) throw std::system_error(make_error_code(std::errc::file_exists));
}

VolumeFolder::Found inspect_file(const fs::path& path) {
  VolumeFolder::Found found{.name = path.stem()};
  try {
    const Fd file = must_open(path, O_RDONLY | O_NOFOLLOW);
    struct stat status = {};
    must(fstat(file.get(), &status), "cannot examine {}", path.string());
    found.stored_bytes = static_cast<uint64_t>(status.st_blocks) * S_BLKSIZE;
    found.file_id = id_of(file);
    const auto read = [&](volume::Slot slot) {
      std::vector<std::byte> page(kPageBytes);
      const auto offset = static_cast<off_t>(slot * kPageBytes);
      return pread(file.get(), page.data(), kPageBytes, offset) > 0 ? page
                                                                    : decltype(page)(kPageBytes);
    };
    const std::vector<std::byte> main = read(volume::kMainRootSlot);
    const std::vector<std::byte> spare = read(volume::kSpareRootSlot);
    const std::vector<std::byte> draft = read(volume::kDraftRootSlot);
    const auto [root, is_doubted] = volume::choose_root(main, spare, draft);
    found.predates_drafts = volume::predates_drafts(root, draft);
    found.root = root;
    found.roots_differ = main != spare || is_doubted;
    found.promise_slot = read(volume::kPromiseSlot);
    if (fdatasync(file.get()) != 0) found.sync_error = {errno, std::generic_category()};
  } catch (const std::runtime_error& error) {
    found.error = error.what();
  }
  return found;
}

}  // namespace

fs::path VolumeFolder::path_of(const std::string& name) const {
  return disk_.folder() / (name + kExtension);
}

std::vector<VolumeFolder::Found> VolumeFolder::survey() const {
  std::vector<Found> found;
  for (const fs::path& path : fs::directory_iterator(disk_.folder())) {
    if (path.extension() == kUnfinished) fs::remove(path);
    if (path.extension() == kExtension) found.push_back(inspect_file(path));
  }
  return found;
}

// NOLINTBEGIN(*NewDeleteLeaks): the analyzer loses track of each std::function.

void VolumeFolder::inspect(std::vector<std::string> names,
                           std::function<void(const Found&)> found) {
  const auto files = std::make_shared<std::vector<Found>>();
  const auto look = [files, names = std::move(names), folder = disk_.folder()] {
    for (const std::string& name : names)
      files->push_back(inspect_file(folder / (name + kExtension)));
  };
  disk_.offload(look, lifetime_.guard([files, found = std::move(found)](std::error_code) {
    for (const Found& file : *files) found(file);
  }));
}

void VolumeFolder::create(const std::string& name, const volume::Root& empty, const Created& done) {
  const auto root = std::make_shared<volume::Root>(empty);
  const fs::path path = path_of(name);
  const fs::path unfinished = fs::path(path).replace_extension(kUnfinished);
  // A file may have come into the store since the survey. It is neither replaced nor removed.
  const auto named = std::make_shared<bool>();
  const auto give_name = [=] {
    must(renameat2(AT_FDCWD, unfinished.c_str(), AT_FDCWD, path.c_str(), RENAME_NOREPLACE),
         "cannot name {}", path.string());
    *named = true;
  };
  const DiskDone give_up = [=, this](std::error_code error) {
    const auto remove_both = [=] {
      unlink(unfinished.c_str());
      if (*named) unlink(path.c_str());
    };
    disk_.offload(remove_both, lifetime_.guard([=](std::error_code) { done(error, 0); }));
  };
  // The steps are listed last first. Each begins when the one before it has succeeded.
  const auto step = [&](std::function<void()> action) -> DiskDone {
    return lifetime_.guard([give_up, action = std::move(action)](std::error_code error) {
      error ? give_up(error) : action();
    });
  };
  const DiskDone finish = step([=] { done({}, root->file_id); });
  const DiskDone save_name = step([=, this] { sync(finish); });
  const DiskDone rename = step([=, this] { disk_.offload(give_name, save_name); });
  const auto write = lifetime_.guard(
      [=, this](std::error_code error, const std::shared_ptr<DiskFile>& file, uint64_t /*bytes*/) {
        error ? give_up(error) : volume::create_contents(memory_, disk_, file, *root, rename);
      });
  disk_.offload([=] { root->file_id = id_of(must_open(unfinished, O_CREAT | O_TRUNC | O_WRONLY)); },
                step([=, this] { disk_.open_durable(unfinished, write); }));
}

void VolumeFolder::load(const std::string& name, uint64_t file_id,
                        const volume::ContentsLoaded& done, const volume::ChargeNode& charge) {
  const auto opened = [this, done, charge](std::error_code error,
                                           const std::shared_ptr<DiskFile>& file, uint64_t bytes) {
    error ? done(nullptr, error.message())
          : volume::load_contents(memory_, disk_, file, bytes, lifetime_.guard(done),
                                  lifetime_.guard(charge));
  };
  const fs::path path = path_of(name);
  disk_.offload([=] { refuse_other_file(AT_FDCWD, path, file_id); },
                lifetime_.guard([=, this](std::error_code error) {
                  if (error) return done(nullptr, explain(error));
                  disk_.open_durable(path, lifetime_.guard(opened));
                }));
}

void VolumeFolder::remove(const std::string& name, uint64_t file_id, const Removed& done) {
  const auto unlink_file = [path = path_of(name), file_id] {
    const Fd folder = must_open(path.parent_path(), O_PATH | O_DIRECTORY);
    refuse_other_file(folder.get(), path.filename(), file_id);
    if (unlinkat(folder.get(), path.filename().c_str(), 0) != 0 && errno != ENOENT)
      throw std::system_error(errno, std::generic_category());
  };
  disk_.offload(unlink_file, lifetime_.guard([this, done](std::error_code error) {
    if (error) return done(error, false);
    sync([done](std::error_code unsynced) { done(unsynced, true); });
  }));
}

std::string VolumeFolder::explain(std::error_code error) {
  if (error != std::errc::file_exists) return error.message();
  return "a volume of that name has come into the store since the node started: restart the node";
}

// The folder may be another than when the node started.
void VolumeFolder::sync(const DiskDone& done) {
  const auto folder = std::make_shared<Fd>();
  disk_.offload([folder, path = disk_.folder()] { *folder = must_open(path, O_DIRECTORY); },
                lifetime_.guard([=, this](std::error_code error) {
                  if (error) return done(error);
                  disk_.submit(disk_.open_for_reading(folder), {Transfer::Kind::sync}, nullptr,
                               lifetime_.guard(done));
                }));
}

// NOLINTEND(*NewDeleteLeaks)

}  // namespace pagelend::nbd
