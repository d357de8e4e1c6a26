#include "files/indexes/indexes.h"

#include <fcntl.h>

#include "os/inherit_descriptor.h"
#include "seal/file_system.h"

namespace pagelend::pager {
namespace {

/// Says why not, or nothing. It waits for the file's server.
std::string find(Indexes::Request request, const Seal::Trust& trust, const FileDisk& disk,
                 Index::Files& files) try {
  const int file = request.file.get();
  if ((fcntl(file, F_GETFL) & (O_ACCMODE | O_PATH)) != O_RDONLY)
    return "it is not open for reading alone";
  if (!S_ISREG(settled_status(file).st_mode)) return "it is not a regular file";
  files.seal.emplace(file, trust, std::move(request.seal));
  files.content = disk.reopen(file);
  return {};
} catch (const std::runtime_error& error) {
  return error.what();
}

timespec time_of(int64_t nanoseconds) {
  return {nanoseconds / std::nano::den, nanoseconds % std::nano::den};
}

}  // namespace

void Indexes::open(Request request, Opened done) {
  const uid_t user = request.user;
  Seal::Trust trust = seals_.trust_of(user);
  trust.is_named = request.is_named;
  const auto files = blocking_.keep(user, Index::Files{});
  const auto shown = std::make_shared<Request>(std::move(request));
  blocking_.fetch(
      user,
      [shown, trust, &disk = disk_, &found = *files] {
        return find(std::move(*shown), trust, disk, found);
      },
      lifetime_.guard([this, user, files, done = std::move(done)](const std::string& why_not) {
        if (!why_not.empty()) return done(nullptr, why_not);
        const auto index = share(user, files, false);
        done(index, index ? "" : "the user has too many files open on this node");
      }));
}

std::shared_ptr<Index> Indexes::inherit(const kept::Found<kept::File>& earlier, uid_t user) {
  const struct stat status{.st_dev = earlier->device,
                           .st_ino = earlier->inode,
                           .st_size = static_cast<off_t>(earlier->bytes),
                           .st_mtim = time_of(earlier->mtime_ns),
                           .st_ctim = time_of(earlier->ctime_ns)};
  const auto files = blocking_.keep(user, Index::Files{});
  files->content = inherit_descriptor(earlier, earlier->descriptors[0]);
  const int seal = earlier->descriptors[2];
  files->seal.emplace(seal < 0 ? Fd() : inherit_descriptor(earlier, seal), earlier.text(), status,
                      earlier->sealer, earlier->fingerprint);
  return share(user, files, true);
}

std::shared_ptr<Index> Indexes::share(uid_t user, std::shared_ptr<Index::Files> files,
                                      bool is_inherited) {
  std::erase_if(open_, [](const auto& entry) { return entry.second.expired(); });
  const Seal& seal = files->seal.value();
  auto& known = open_[{user, seal.device(), seal.file(), {seal.fingerprint(), seal.maker()}}];
  if (auto index = known.lock()) return index;
  const size_t count = Index::Files::descriptors();
  DescriptorBudget::Ticket ticket =
      is_inherited ? descriptors_.overdraw(user, count)
                   : descriptors_.take_for_file(user, count, seal.file_bytes());
  if (!ticket) return nullptr;
  auto index = std::make_shared<Index>(seals_, disk_, std::move(files), std::move(ticket));
  known = index;
  return index;
}

}  // namespace pagelend::pager
