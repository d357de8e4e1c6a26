#include "files/indexes/index.h"

namespace pagelend::pager {

Index::Index(SealOpener& seals, FileDisk& disk, std::shared_ptr<Files> files,
             DescriptorBudget::Ticket ticket)
    : seals_(seals), disk_(disk), files_(std::move(files)), ticket_(std::move(ticket)) {}

PageSet& Index::pages() {
  if (!pages_) pages_ = seals_.open(seal(), 0, read());
  return *pages_;
}

std::unique_ptr<SharedContent> Index::read(size_t shift) const {
  return seals_.read(
      {.seal = keep_seal(),
       .content = disk_.open_for_reading({files_, &files_->content}, seal().device()),
       .is_unchanged = [] { return false; }},
      shift);
}

kept::Record<kept::File> Index::keep(kept::Id owner) const {
  const FileIdentity& file = seal().file();
  return {owner,
          {.descriptors = {files_->content.get(), seal().fd()},
           .has_true_ctime = seal().is_local(),
           .sealer = seal().maker(),
           .device = seal().device(),
           .inode = file.inode,
           .bytes = file.size,
           .ctime_ns = file.ctime_ns,
           .mtime_ns = file.mtime_ns,
           .fingerprint = seal().fingerprint(),
           .sealed_fingerprint = seal().sealed_fingerprint()},
          kept::tail_of(seal().file_path().native())};
}

}  // namespace pagelend::pager
