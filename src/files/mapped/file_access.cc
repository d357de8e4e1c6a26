#include "files/mapped/file_access.h"

#include "seal/file_system.h"

namespace pagelend::pager {

void FileAccess::prepare(Offer offer, std::function<void(OfferedFile&)> steps, Prepared done) {
  const auto file = blocking_.keep(
      OfferedFile{.shown = std::move(offer.file), .shown_seal = std::move(offer.seal)});
  const auto work = [&offered = *file, steps = std::move(steps)] {
    try {
      offered.examine();
      steps(offered);
    } catch (const std::runtime_error& error) {
      offered.why_not = error.what();
    }
    // The program's descriptor has its locks, which must go as soon as the program closes it.
    if (!offered.why_not.empty()) offered.shown = {};
  };
  blocking_.run(work, [file, done = std::move(done)] { done(file); });
}

void FileAccess::examine(Offer& offer, Prepared done) {
  prepare(
      std::move(offer), [](OfferedFile& /*offered*/) {}, std::move(done));
}

// A node that shares nothing needs a seal only in place of a lease.
void FileAccess::prepare_for_mapping(Offer& offer, Prepared done) {
  const auto steps = [&disk = disk_, trust = seals_.trust_of(blocking_.user()),
                      shares = seals_.shares()](OfferedFile& offered) {
    if (shares || !FileSystem(offered.shown.get()).shows_every_writer()) offered.find_seal(trust);
    offered.secure(disk);
  };
  prepare(std::move(offer), steps, std::move(done));
}

std::shared_ptr<OfferedFile> FileAccess::close_after_use(const std::shared_ptr<OfferedFile>& file,
                                                         std::function<void()> closed) {
  return {file.get(), lifetime_.guard([this, file, closed = std::move(closed)](OfferedFile* same) {
            blocking_.run([open = std::make_shared<OfferedFile>(std::move(*same))] { *open = {}; },
                          closed);
          })};
}

void FileAccess::look_for_change(const std::shared_ptr<OfferedFile>& file,
                                 std::function<void(bool)> done) {
  blocking_.fetch([&offered = *file] { return offered.has_changed(); },
                  [file, done = std::move(done)](bool has_changed) { done(has_changed); });
}

std::shared_ptr<OfferedFile> FileAccess::inherit(const kept::Found<kept::File>& earlier) {
  auto file = blocking_.keep(OfferedFile{});
  inherit_file(earlier, *file);
  return file;
}

std::unique_ptr<PageSet> FileAccess::open_shared(const std::shared_ptr<OfferedFile>& file,
                                                 size_t shift) {
  return share(*file, shift, read_sealed(file, shift));
}

std::unique_ptr<SharedContent> FileAccess::read_sealed(const std::shared_ptr<OfferedFile>& file,
                                                       size_t shift) {
  return seals_.read({.seal = {file, &file->seal.value()},
                      .content = open_content(file),
                      .is_unchanged =
                          [file] {
                            file->has_damaged_seal = true;
                            return file->is_unchanged();
                          }},
                     shift);
}

std::shared_ptr<DiskFile> FileAccess::open_content(const std::shared_ptr<OfferedFile>& file) {
  return disk_.open_for_reading({file, &file->content}, file->status.st_dev);
}

}  // namespace pagelend::pager
