#include "files/mapped/kept_file.h"

#include "os/inherit_descriptor.h"

namespace pagelend::pager {
namespace {

constexpr int64_t kSecond = 1s / 1ns;

kept::Descriptors<3> descriptors_of(const OfferedFile& file) {
  return {file.content.get(), file.for_job.get(), -1};
}

// A file that has since been renamed has another ctime, and is still the same.
void inherit_status(const kept::Found<kept::File>& earlier, OfferedFile& file) {
  file.name = earlier.text();
  file.status.st_dev = earlier->device;
  file.status.st_ino = earlier->inode;
  file.status.st_size = static_cast<off_t>(earlier->bytes);
  file.status.st_ctim = {earlier->ctime_ns / kSecond, earlier->ctime_ns % kSecond};
  file.status.st_mtim = {earlier->mtime_ns / kSecond, earlier->mtime_ns % kSecond};
}

}  // namespace

kept::Record<kept::File> keep_file(kept::Id owner, const OfferedFile& file) {
  const FileIdentity identity = FileIdentity::of(file.status);
  return {owner,
          {.descriptors = descriptors_of(file),
           .is_leased = file.is_leased,
           .has_true_ctime = file.has_true_ctime,
           .device = file.status.st_dev,
           .inode = identity.inode,
           .bytes = identity.size,
           .ctime_ns = identity.ctime_ns,
           .mtime_ns = identity.mtime_ns},
          kept::tail_of(file.name)};
}

void inherit_file(const kept::Found<kept::File>& earlier, OfferedFile& file) try {
  inherit_status(earlier, file);
  file.is_leased = earlier->is_leased;
  file.has_true_ctime = earlier->has_true_ctime;
  file.for_job = inherit_descriptor(earlier, earlier->descriptors[1]);
  if (!file.is_leased) return;
  file.content = inherit_descriptor(earlier, earlier->descriptors[0]);
  must(fcntl(file.content.get(), F_SETOWN, getpid()), "the node cannot lease it");
} catch (const std::runtime_error& error) {
  throw std::runtime_error(
      fmt::format("{} could not be opened again: {}", file.name, error.what()));
}

}  // namespace pagelend::pager
