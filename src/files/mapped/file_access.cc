#include "files/mapped/file_access.h"

#include <fcntl.h>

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

void FileAccess::lease(const std::shared_ptr<OfferedFile>& file, Prepared done) {
  prepare(file, [&disk = disk_](OfferedFile& offered) { offered.secure(disk); }, std::move(done));
}

std::shared_ptr<OfferedFile> FileAccess::close_after_use(const std::shared_ptr<OfferedFile>& file,
                                                         std::function<void()> closed) {
  return {file.get(), lifetime_.guard([this, file, closed = std::move(closed)](OfferedFile* same) {
            blocking_.run([open = std::make_shared<OfferedFile>(std::move(*same))] { *open = {}; },
                          closed);
          })};
}

std::shared_ptr<OfferedFile> FileAccess::inherit(const kept::Found<kept::File>& earlier) {
  auto file = blocking_.keep(OfferedFile{});
  inherit_file(earlier, *file);
  return file;
}

std::shared_ptr<DiskFile> FileAccess::open_content(const std::shared_ptr<OfferedFile>& file) {
  return disk_.open_for_reading({file, &file->content}, file->status.st_dev);
}

}  // namespace pagelend::pager
