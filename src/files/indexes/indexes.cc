#include "files/indexes/indexes.h"

#include <fcntl.h>

#include "os/inherit_descriptor.h"
#include "seal/file_system.h"

namespace pagelend::pager {
namespace {

// A container may have any file at a path that has been named. Only its user may be able to follow
// a path on a server.
bool has_its_path_outside(int file, const struct stat& status, const Reader& reader) {
  if (!reader.runner) return true;
  const std::filesystem::path path = std::filesystem::read_symlink(name_in_proc(file));
  const Fd root(open(fmt::format("/proc/{}/root", *reader.runner).c_str(), O_PATH | O_CLOEXEC));
  const auto is_there = [&] {
    return std::ranges::any_of(std::array{root.get(), AT_FDCWD}, [&](int view) {
      struct stat found{};
      return find_regular_file(path, found, view) &&
             Version::of(found).is_of_same_file(Version::of(status));
    });
  };
  if (is_there()) return true;
  const AsUser as_user(reader.rights);
  return is_there();
}

/// Says why not, or nothing. It waits for the file's server.
std::string find(Indexes::Request request, Seal::Trust trust, const FileDisk& disk,
                 Index::Files& files) try {
  Fd& file = request.file;
  if ((fcntl(file.get(), F_GETFL) & (O_ACCMODE | O_PATH)) != O_RDONLY)
    return "it is not open for reading alone";
  const struct stat status = settled_status(file.get());
  if (!S_ISREG(status.st_mode)) return "it is not a regular file";
  const std::optional<Reader>& reader = request.reader;
  if (reader && (trust.is_named || !trust.folders.empty()) &&
      !has_its_path_outside(file.get(), status, *reader)) {
    trust.is_named = false;
    trust.folders = {};
  }
  Fd users(trust.fingerprint ? must(fcntl(file.get(), F_DUPFD_CLOEXEC, 0), "dup") : -1);
  const bool is_own = !reader || open_anew(file, reader->rights);
  bool is_direct = is_own && read_past_cache(file.get());
  Seal& seal = files.seal.emplace(file.get(), trust, std::move(request.seal));
  // Without a seal each page is read twice, and the kernel's cache must not answer the second.
  if (!seal.has_digests() && FileSystem(file.get()).is_unknown()) {
    is_direct = is_own && fcntl(file.get(), F_SETFL, O_DIRECT) == 0;
    if (!is_direct) return "it has no seal, and cannot be read past this machine's cache";
  }
  // On FUSE, a new opening reaches whichever file has the name now.
  if (seal.is_outlived() && FileSystem(file.get()).is_unknown()) {
    files.content = std::move(users);
  } else {
    files.content = is_direct ? std::move(file) : disk.reopen(file.get());
  }
  seal.fall_back_on(files.content.get());
  return {};
} catch (const std::runtime_error& error) {
  return error.what();
}

}  // namespace

// A server judges each read by the opener's rights, and root is nobody there.
bool open_anew(Fd& file, const Rights& rights) try {
  const auto replace = [&file] {
    Fd own(open(name_in_proc(file.get()).c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
    if (!own) return false;
    file = std::move(own);
    return true;
  };
  if (!FileSystem(file.get()).shows_every_writer()) {
    if (const AsUser as_user(rights); as_user && replace()) return true;
  }
  return replace();
} catch (const std::system_error&) {
  return false;
}

void Indexes::open(Request request, Opened done) {
  const uid_t user = request.user;
  const bool may_overdraw = request.may_overdraw;
  Seal::Trust trust = seals_.trust_of(user);
  trust.is_named = request.is_named;
  trust.fingerprint = request.fingerprint;
  if (user == 0) trust.caller = request.caller;
  const auto files = blocking_.keep(user, Index::Files{});
  const auto shown = std::make_shared<Request>(std::move(request));
  blocking_.fetch(
      user,
      [shown, trust, &disk = disk_, &found = *files] {
        return find(std::move(*shown), trust, disk, found);
      },
      lifetime_.guard([this, user, caller = trust.caller, files, may_overdraw,
                       done = std::move(done)](const std::string& why_not) {
        if (!why_not.empty()) return done(nullptr, why_not);
        const auto index = share(user, caller, files, may_overdraw);
        done(index, index ? "" : kNoRoom);
      }),
      BlockingPool::Place::of(shown->file));
}

std::shared_ptr<Index> Indexes::inherit(const kept::Found<kept::File>& earlier, uid_t user) {
  const Version version{earlier->device,
                        {earlier->bytes, earlier->inode, earlier->ctime_ns, earlier->mtime_ns}};
  const auto files = blocking_.keep(user, Index::Files{});
  files->content = inherit_descriptor(earlier, earlier->descriptors[0]);
  const int seal = earlier->descriptors[1];
  files->seal
      .emplace(seal < 0 ? Fd() : inherit_descriptor(earlier, seal), earlier.text(), version,
               earlier->has_true_ctime, earlier->sealer, earlier->fingerprint,
               earlier->sealed_fingerprint)
      .fall_back_on(files->content.get());
  return share(user, {}, files, true);
}

std::shared_ptr<Index> Indexes::share(uid_t user, std::optional<uid_t> caller,
                                      std::shared_ptr<Index::Files> files, bool may_overdraw) {
  // The earlier key may have leaked.
  if (std::exchange(key_number_, seals_.key_number()) != seals_.key_number()) open_.clear();
  std::erase_if(open_, [](const auto& entry) { return entry.second.expired(); });
  const Seal& seal = files->seal.value();
  auto& known = open_[{user, caller, seal.version(), {seal.fingerprint(), seal.maker()}}];
  if (auto index = known.lock()) return index;
  const size_t count = Index::Files::descriptors();
  DescriptorBudget::Ticket ticket =
      may_overdraw ? descriptors_.overdraw(user, count)
                   : descriptors_.take_for_file(user, count, seal.file_bytes());
  if (!ticket) return nullptr;
  auto index = std::make_shared<Index>(seals_, disk_, std::move(files), std::move(ticket));
  known = index;
  return index;
}

}  // namespace pagelend::pager
