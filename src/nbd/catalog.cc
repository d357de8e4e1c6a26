#include "nbd/catalog.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <fstream>

#include "admin/server.h"
#include "config/units.h"

namespace pagelend::nbd {
namespace {

namespace fs = std::filesystem;

constexpr const char* kExtension = ".volume";
/// Until its roots are synced, a new volume has this extension.
constexpr const char* kUnfinished = ".new-volume";

bool is_valid_name(std::string_view name) {
  const auto is_plain = [](char c) {
    return (c >= '0' && c <= '9') || (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z');
  };
  return !name.empty() && name.size() <= Catalog::kMaxNameBytes && is_plain(name.front()) &&
         std::ranges::all_of(
             name, [&](char c) { return is_plain(c) || c == '.' || c == '_' || c == '-'; });
}

bool may_use(const Catalog::Entry& entry, uid_t user) {
  return !entry.creating && (entry.owner == user || Caller{.uid = user}.is_admin());
}

Catalog::Entry inspect(const fs::path& path) {
  const auto read = [&](volume::Slot slot) {
    std::vector<std::byte> page(kPageBytes);
    std::ifstream(path, std::ios::binary)
        .seekg(static_cast<std::streamoff>(slot * kPageBytes))
        .read(reinterpret_cast<char*>(page.data()), kPageBytes);
    return page;
  };
  try {
    const volume::Root root =
        volume::choose_root(read(volume::kMainRootSlot), read(volume::kSpareRootSlot));
    return {.owner = root.owner_uid, .size_bytes = root.size_bytes};
  } catch (const std::runtime_error& error) {
    spdlog::error("{} cannot be used: {}", path.string(), error.what());
    return {.error = error.what()};
  }
}

}  // namespace

Catalog::Catalog(Timers& timers, Memory& memory, ResidentSet& resident, SetOpener& opener,
                 FileDisk& disk)
    : resident_(resident),
      disk_(disk),
      resources_{timers, memory, disk, opener, [this] { return free_disk_bytes(); }},
      dismantle_(timers, [this] { dismantle(); }) {
  for (const fs::path& path : fs::directory_iterator(disk.folder())) {
    if (path.extension() == kUnfinished) fs::remove(path);
    if (path.extension() == kExtension && is_valid_name(path.stem().string())) {
      entries_[path.stem()] = inspect(path);
    }
  }
}

fs::path Catalog::path_of(const std::string& name) const {
  return disk_.folder() / (name + kExtension);
}

std::vector<std::string> Catalog::names(uid_t user) const {
  std::vector<std::string> names;
  for (const auto& [name, entry] : entries_) {
    if (may_use(entry, user)) names.push_back(name);
  }
  return names;
}

const Catalog::Entry& Catalog::at(const std::string& name, uid_t user) const {
  const auto found = entries_.find(name);
  if (found != entries_.end() && may_use(found->second, user)) return found->second;
  throw std::runtime_error(is_valid_name(name)
                               ? fmt::format("you have no volume named {} on this node", name)
                               : "that is not the name of a volume");
}

uint64_t Catalog::stored_bytes(const std::string& name) const {
  struct stat status{};
  if (stat(path_of(name).c_str(), &status) != 0) return 0;
  return static_cast<uint64_t>(status.st_blocks) * S_BLKSIZE;
}

uint64_t Catalog::free_disk_bytes() {
  if (resources_.timers.now() >= free_disk_known_until_ ||
      free_disk_bytes_ < volume::Resources::kReserveBytes) {
    free_disk_known_until_ = resources_.timers.now() + 1ms;
    std::error_code unknown;  // Then it is the largest number.
    free_disk_bytes_ = fs::space(disk_.folder(), unknown).available;
  }
  return free_disk_bytes_;
}

void Catalog::open(const std::string& name, uid_t user, Opened done) {
  try {
    at(name, user);
  } catch (const std::runtime_error& error) {
    done(nullptr, error.what());
    return;
  }
  Entry& entry = entries_.at(name);
  // What made it read-only as it was loaded may have passed.
  if (entry.volume.use_count() == 1 && entry.volume->log().loaded_read_only()) entry.volume.reset();
  if (entry.volume) {
    done(entry.volume, "");
    return;
  }
  entry.opening.push_back(std::move(done));
  if (entry.opening.size() == 1) load(name);
}

void Catalog::load(const std::string& name) {
  auto loaded =
      lifetime_.guard([this, name](std::unique_ptr<volume::Image> image, const std::string& error) {
        Entry& entry = entries_.at(name);
        entry.error = error;
        if (image) {
          if (!image->read_only.empty())
            spdlog::error("volume {} is read-only: {}", name, image->read_only);
          entry.volume =
              std::make_shared<volume::Volume>(resources_, resident_, name, std::move(image));
        }
        for (const Opened& done : std::exchange(entry.opening, {})) {
          done(entry.volume, fmt::format("volume {} cannot be opened: {}", name, error));
        }
      });
  try {
    volume::load_image(resources_.memory, disk_, disk_.open_durable(path_of(name)),
                       fs::file_size(path_of(name)), loaded);
  } catch (const std::system_error& error) {
    loaded(nullptr, error.code().message());
  }
}

void Catalog::create(const std::string& name, uint64_t size_bytes, uid_t owner, DiskDone done) {
  if (!is_valid_name(name)) {
    throw std::invalid_argument(
        fmt::format("a volume's name is 1 to {} letters, digits, '.', '_' and '-', and starts with "
                    "a letter or digit",
                    kMaxNameBytes));
  }
  if (size_bytes == 0 || size_bytes > volume::kMaxBytes) {
    throw std::invalid_argument(
        fmt::format("a volume's size is from 1 byte to {}", format_size(volume::kMaxBytes)));
  }
  if (entries_.contains(name)) {
    throw std::invalid_argument(fmt::format("this node already has a volume named {}", name));
  }
  if (std::ranges::count_if(entries_, [owner](const auto& each) {
        return each.second.owner == owner;
      }) >= static_cast<ptrdiff_t>(kMaxVolumesOfUser)) {
    throw std::invalid_argument(
        fmt::format("a user may have {} volumes on a node: delete one first", kMaxVolumesOfUser));
  }
  const fs::path unfinished = path_of(name).replace_extension(kUnfinished);
  const Fd created(must(::open(unfinished.c_str(), O_CREAT | O_TRUNC | O_WRONLY | O_CLOEXEC, 0600),
                        "cannot create {}", unfinished.string()));
  const auto file = disk_.open_durable(unfinished);
  entries_[name] = {.owner = owner, .size_bytes = size_bytes, .creating = true};
  const auto finish = [this, name, unfinished, done = std::move(done)](std::error_code error) {
    entries_.at(name).creating = false;
    if (error) {
      unlink(unfinished.c_str());
      unlink(path_of(name).c_str());
      entries_.erase(name);
    }
    done(error);
  };
  volume::create_image(resources_.memory, disk_, file, {owner, size_bytes},
                       lifetime_.guard([this, name, unfinished, finish](std::error_code error) {
                         if (!error) fs::rename(unfinished, path_of(name), error);
                         error ? finish(error) : sync_folder(finish);
                         // NOLINTNEXTLINE(*NewDeleteLeaks): the analyzer loses track of it.
                       }));
}

void Catalog::remove(const std::string& name, uid_t user, DiskDone done) {
  if (!at(name, user).opening.empty()) {
    throw std::runtime_error(fmt::format("a client is opening volume {}", name));
  }
  // With the file still open, its space is freed by a worker's close and not by the unlink.
  const auto file = disk_.open_durable(path_of(name));
  fs::remove(path_of(name));
  if (auto volume = std::move(entries_.extract(name).mapped().volume)) {
    deleted_.push_back(std::move(volume));
    dismantle_.soon();
  }
  sync_folder(std::move(done));
}

void Catalog::dismantle() {
  if (!deleted_.front()->dismantle_some()) deleted_.pop_front();
  if (!deleted_.empty()) dismantle_.start_in(50us);
}

void Catalog::flush_all(std::function<void()> done) {
  const auto left = std::make_shared<size_t>(entries_.size() + 1);
  const auto finish = [left, done = std::move(done)] {
    if (--*left == 0) done();
  };
  for (const auto& [name, entry] : entries_) {
    if (!entry.volume) {
      finish();
      continue;
    }
    entry.volume->flush([finish, volume = name](std::error_code error) {
      if (error) spdlog::error("volume {} has unsaved writes: {}", volume, error.message());
      finish();
    });
  }
  finish();
}

void Catalog::sync_folder(DiskDone done) {
  Fd folder(::open(disk_.folder().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!folder) {
    done({errno, std::generic_category()});
    return;
  }
  disk_.submit(disk_.open_for_reading(std::make_shared<Fd>(std::move(folder))),
               {Transfer::Kind::sync}, nullptr, lifetime_.guard(std::move(done)));
}

}  // namespace pagelend::nbd
