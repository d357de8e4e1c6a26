#include "pager/files/import_source.h"

#include "pager/files/import.h"

namespace pagelend::pager {

ImportSource::ImportSource(Import& import, const std::shared_ptr<OfferedFile>& file)
    : import_(import), file_(file), content_(import.access_.read_sealed(file, import.shift_)) {
  import_.sources_.push_back(this);
}

ImportSource::~ImportSource() { std::erase(import_.sources_, this); }

}  // namespace pagelend::pager
