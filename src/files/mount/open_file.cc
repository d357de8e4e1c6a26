#include "files/mount/open_file.h"

#include "files/reads/change.h"
#include "seal/file_system.h"
#include "seal/format.h"

namespace pagelend::mount {

using Status = NodeStreams::Status;

OpenFile::OpenFile(NodeStreams& node, Fd file, Fd seal, const struct stat& status)
    : node_(node),
      file_(std::move(file)),
      seal_(std::move(seal)),
      status_(status),
      is_refused_(status.st_size < reads::kMinIndexBytes) {}

OpenFile::~OpenFile() {
  if (handle_ == 0) return;
  node_.use([this](reads::Client& client) {
    client.close(handle_);
    return Status::ok;
  });
}

// A writer can put the mtime back, so a new ctime needs a reason.
void OpenFile::require_same_content(const struct stat& now) const {
  const auto reasons = [](const struct stat& file) {
    return std::tie(file.st_nlink, file.st_mode, file.st_uid, file.st_gid);
  };
  const reads::Change most =
      reasons(now) == reasons(status_) ? reads::Change::none : reads::Change::status;
  if (reads::change_between(status_, now) > most)
    throw std::system_error(EIO, std::generic_category());
}

void OpenFile::require_unchanged() const {
  struct stat now{};
  fstat(file_.get(), &now);
  require_same_content(now);
}

reads::Handle OpenFile::handle_after(reads::Handle forgotten) {
  const std::scoped_lock lock(opening_);
  if (handle_ != forgotten) return handle_;
  handle_ = 0;
  // The node has found the same file if that is still unchanged afterwards.
  const auto open = [this](reads::Client& client) {
    reads::Handle handle = 0;
    client.show(file_.get(), seal_.get(), true);
    const Status status = client.opened(handle, static_cast<uint64_t>(status_.st_size));
    if (status != Status::ok) return status;
    if (reads::change_between(status_, fresh_status(file_.get())) != reads::Change::none) {
      client.close(handle);
      return Status::refused;
    }
    handle_ = handle;
    return status;
  };
  is_refused_ = is_refused_ || node_.use(open) == Status::refused;
  return handle_;
}

bool OpenFile::read_from_node(uint64_t offset, MutableBytes buffer) {
  reads::Handle forgotten = 0;
  for (int attempt = 0; attempt < reads::kAttempts; ++attempt) {
    const reads::Handle handle = handle_after(forgotten);
    forgotten = 0;
    if (handle == 0) continue;
    const Status status =
        node_.use([&](reads::Client& client) { return client.read(handle, offset, buffer); });
    if (status == Status::ok) return true;
    if (status == Status::refused) forgotten = handle;
    if (status != Status::damaged) continue;
    // Only there does the node take a new ctime for a write.
    if (!seal_ && !FileSystem(file_.get()).shows_every_writer() &&
        reads::change_between(status_, fresh_status(file_.get())) == reads::Change::status) {
      break;
    }
    throw std::system_error(EIO, std::generic_category());
  }
  return false;
}

Bytes OpenFile::read(uint64_t offset, MutableBytes buffer) {
  const auto size = static_cast<uint64_t>(status_.st_size);
  buffer = buffer.first(std::min(buffer.size(), size - std::min(offset, size)));
  if (buffer.empty() || read_from_node(offset, buffer)) {
    require_unchanged();
    return buffer;
  }
  if (read_at(file_.get(), offset, buffer) != buffer.size())
    throw std::system_error(EIO, std::generic_category());
  require_same_content(fresh_status(file_.get()));
  return buffer;
}

}  // namespace pagelend::mount
