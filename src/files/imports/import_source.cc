#include "files/imports/import_source.h"

#include "files/imports/import.h"

namespace pagelend::pager {

ImportSource::ImportSource(Import& import, const std::shared_ptr<OfferedFile>& file)
    : import_(import), file_(file), content_(import.access_.read_sealed(file, import.shift_)) {
  import_.sources_.push_back(this);
}

ImportSource::~ImportSource() {
  std::erase(import_.sources_, this);
  for (const auto& read : reads_) {
    const auto precedence = std::const_pointer_cast<Precedence>(read.lock());
    if (precedence && !std::exchange(precedence->urgent, true))
      precedence->promoted = import_.timers_.now();
  }
}

void ImportSource::read(std::vector<PageRead> pages,
                        const std::shared_ptr<const Precedence>& precedence,
                        Backing::ReadDone done) {
  std::erase_if(reads_, [](const auto& read) { return read.expired(); });
  reads_.push_back(precedence);
  content_->read(std::move(pages), precedence, std::move(done));
}

}  // namespace pagelend::pager
