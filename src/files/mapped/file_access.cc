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
  prepare(blocking_.keep(
              OfferedFile{.shown = std::move(offer.file), .shown_seal = std::move(offer.seal)}),
          &OfferedFile::examine, std::move(done));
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

void FileAccess::open_index(const std::shared_ptr<OfferedFile>& file, Indexes::Request request,
                            std::function<void(std::shared_ptr<Index>)> done) {
  request.file = Fd(fcntl(file->shown.get(), F_DUPFD_CLOEXEC, 0));
  request.seal = std::move(file->shown_seal);
  request.user = user();
  indexes_.open(std::move(request),
                [file, done = std::move(done)](const std::shared_ptr<Index>& index,
                                               const std::string& why_not) {
                  file->why_unsealed = index ? "it has just changed" : why_not;
                  done(index && index->bytes() == file->bytes() ? index : nullptr);
                });
}

std::shared_ptr<OfferedFile> FileAccess::close_after_use(const std::shared_ptr<OfferedFile>& file,
                                                         std::function<void()> closed) {
  return {file.get(), lifetime_.guard([this, file, closed = std::move(closed)](OfferedFile* same) {
            blocking_.run([open = std::make_shared<OfferedFile>(std::move(*same))] { *open = {}; },
                          closed);
          })};
}

}  // namespace pagelend::pager
