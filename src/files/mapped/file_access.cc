#include "files/mapped/file_access.h"

#include <fcntl.h>

#include "os/inherit_descriptor.h"
#include "seal/file_system.h"

namespace pagelend::pager {

void FileAccess::prepare(const std::shared_ptr<OfferedFile>& file,
                         std::function<void(OfferedFile&)> step, Prepared done) {
  const auto work = [&offered = *file, step = std::move(step)] {
    try {
      step(offered);
    } catch (const std::runtime_error& error) {
      offered.why_not = error.what();
    }
    // The program's descriptor has its locks, which must go as soon as the program closes it.
    if (!offered.why_not.empty()) offered.shown = {};
  };
  blocking_.run(
      work, [file, done = std::move(done)] { done(file); }, BlockingPool::Place::of(file->any()));
}

void FileAccess::examine(Offer offer, Prepared done) {
  const auto step = [may_be_index = offer.seal || offer.is_named](OfferedFile& offered) {
    offered.examine();
    offered.is_on_server = may_be_index && !FileSystem(offered.shown.get()).shows_every_writer();
  };
  prepare(blocking_.keep(
              OfferedFile{.shown = std::move(offer.file), .shown_seal = std::move(offer.seal)}),
          step, std::move(done));
}

// The name is the user's to choose, so nothing is opened before it is known to be that file.
void FileAccess::find_again(const OfferedFile& closed, Prepared done) {
  const auto step = [name = closed.name, id = closed.id()](OfferedFile& offered) {
    const Fd place(must(open(name.c_str(), O_PATH | O_CLOEXEC), "open"));
    offered.status = fresh_status(place.get());
    if (offered.id() != id) throw std::runtime_error("it has been replaced");
    offered.shown = Fd(must(open(fmt::format("/proc/self/fd/{}", place.get()).c_str(),
                                 O_RDONLY | O_CLOEXEC | O_NONBLOCK),
                            "open"));
  };
  prepare(blocking_.keep(OfferedFile{}), step, std::move(done));
}

void FileAccess::open_index(const std::shared_ptr<OfferedFile>& file, bool is_named,
                            std::function<void(std::shared_ptr<Index>)> done,
                            const std::optional<Reader>& reader) {
  auto opened = [blocking = blocking_, file, reader, done = std::move(done)](
                    const std::shared_ptr<Index>& index, const std::string& why_not) mutable {
    file->why_unsealed = index ? "it has just changed" : why_not;
    if (!index || index->bytes() != file->bytes()) return done(nullptr);
    file->for_job = std::move(file->shown);
    if (!reader) return done(index);
    blocking.run([&shown = file->for_job, rights = reader->rights] { open_anew(shown, rights); },
                 [file, index, done] { done(index); }, BlockingPool::Place::of(file->for_job));
  };
  indexes_.open({.file = Fd(fcntl(file->shown.get(), F_DUPFD_CLOEXEC, 0)),
                 .seal = std::move(file->shown_seal),
                 .user = user(),
                 .is_named = is_named,
                 .reader = reader},
                std::move(opened));
}

std::shared_ptr<OfferedFile> FileAccess::close_after_use(const std::shared_ptr<OfferedFile>& file,
                                                         std::function<void()> closed) {
  return {file.get(), lifetime_.guard([this, file, closed = std::move(closed)](OfferedFile* same) {
            blocking_.run([open = std::make_shared<OfferedFile>(std::move(*same))] { *open = {}; },
                          closed);
          })};
}

// A file that has since been renamed has another ctime, and is still the same.
std::shared_ptr<OfferedFile> FileAccess::inherit(const kept::Found<kept::File>& earlier) {
  constexpr int64_t kSecond = 1s / 1ns;
  auto file = blocking_.keep(OfferedFile{.name = std::string(earlier.text())});
  file->status.st_dev = earlier->device;
  file->status.st_ino = earlier->inode;
  file->status.st_size = static_cast<off_t>(earlier->bytes);
  file->status.st_ctim = {earlier->ctime_ns / kSecond, earlier->ctime_ns % kSecond};
  file->status.st_mtim = {earlier->mtime_ns / kSecond, earlier->mtime_ns % kSecond};
  file->for_job = inherit_descriptor(earlier, earlier->descriptors[1]);
  return file;
}

}  // namespace pagelend::pager
