#include "files/mount/open_file.h"

#include <algorithm>

#include "files/mount/errors.h"

namespace pagelend::mount {

using Status = NodeStreams::Status;

OpenFile::OpenFile(NodeStreams& node, Fd file, Rights opener, std::shared_ptr<Content> content,
                   std::shared_ptr<const Seal> seal)
    : node_(node),
      file_(std::move(file)),
      opener_(std::move(opener)),
      content_(std::move(content)),
      seal_(std::move(seal)) {}

OpenFile::~OpenFile() { close_at_node(present_.handle); }

void OpenFile::close_at_node(reads::Handle handle) {
  if (handle == 0) return;
  node_.use([handle](reads::Client& client) {
    client.close(handle);
    return Status::ok;
  });
}

bool OpenFile::has_version(const Version& version) {
  const Content::State now = content_->look(opener_, Content::Look::fresh);
  return now.doubt == Content::Doubt::none && !now.is_removed && Version::of(now.status) == version;
}

OpenFile::AtNode OpenFile::handle_after(reads::Handle forgotten, const Content::State& state) {
  const std::scoped_lock lock(opening_);
  if (state.doubt != Content::Doubt::none || state.is_removed) {
    if (present_.handle == forgotten) present_.handle = 0;
    return present_;
  }
  if (present_.era < state.era) close_at_node(std::exchange(present_, {state.era}).handle);
  if (present_.handle != forgotten || present_.is_refused) return present_;
  present_ = {present_.era};
  AtNode opened{.era = present_.era, .version = Version::of(state.status)};
  const auto open = [&](reads::Client& client) {
    struct stat seal{};
    const bool is_sealed =
        seal_ && seal_->version() == opened.version && fstat(seal_->fd(), &seal) == 0;
    const int shown = is_sealed ? seal_->fd() : -1;
    const reads::Request request{.verb = reads::Request::Verb::open_for, .bytes = seal.st_uid};
    if (!node_.show(client, request, file_.get(), shown)) return Status::lost;
    const Status status = client.opened(opened.handle, content_->version().file.size);
    opened.is_sealed = status == Status::ok && is_sealed && client.fingerprint() != Sha256{};
    return status;
  };
  const Status status = node_.use(open);
  opened.is_refused = status == Status::refused;
  // The node has found that version if the file still has it afterwards.
  if (status != Status::lost && has_version(opened.version)) return present_ = opened;
  close_at_node(opened.handle);
  return present_;
}

bool OpenFile::read_from_node(const PageRun& pages, const Content::State& state) {
  const bool is_shared = (state.is_settled || state.doubt != Content::Doubt::none) &&
                         state.status.st_size >= reads::kMinIndexBytes;
  reads::Handle forgotten = 0;
  for (int attempt = 0; is_shared && attempt < reads::kAttempts; ++attempt) {
    const AtNode at_node = handle_after(std::exchange(forgotten, 0), state);
    if (at_node.handle == 0) continue;
    const Status status = node_.use([&](reads::Client& client) {
      return client.read(at_node.handle, pages.offset(), pages.bytes());
    });
    if (status == Status::ok) {
      content_->admit_vouched(pages, at_node.is_sealed || (seal_ && check_seal(pages)));
      return true;
    }
    if (status == Status::refused) forgotten = at_node.handle;
    if (status != Status::damaged) continue;
    // The node may also doubt a file whose status has moved since it opened it.
    require(!has_version(at_node.version), EIO);
    break;
  }
  return false;
}

// Only a fresh look shows which version's bytes the source has given.
bool OpenFile::read_from_source(const PageRun& pages, const Content::State& state) {
  require(as_caller(opener_, [&] { return pages.read_from(file_.get()); }), EIO);
  if (seal_ && check_seal(pages)) {
    content_->admit_vouched(pages, true);
    return true;
  }
  content_->look(opener_, Content::Look::fresh);
  return content_->admit(pages, state.era);
}

bool OpenFile::check_seal(const PageRun& pages) const {
  std::vector<std::pair<uint64_t, Bytes>> numbered;
  numbered.reserve(pages.count());
  for (size_t number = 0; number < pages.count(); ++number)
    numbered.emplace_back(pages.first() + number, pages.page(number));
  const AsCaller as_opener(opener_);
  const std::vector<Seal::Verdict> verdicts = seal_->check_bytes(numbered);
  require(std::ranges::count(verdicts, Seal::Verdict::differs) == 0, EIO);
  return std::ranges::count(verdicts, Seal::Verdict::unknown) == 0;
}

// No read gives bytes that the file no longer has. So after a change, the source comes first.
void OpenFile::read(const PageRun& pages) {
  const Content::Reading reading(*content_);
  for (;;) {
    const Content::State state = content_->look(opener_, Content::Look::cached);
    require(state.doubt != Content::Doubt::resized, EIO);
    const bool is_doubted = state.doubt != Content::Doubt::none;
    if (pages.count() == 0) return;
    if ((!is_doubted || state.is_removed) && read_from_node(pages, state)) return;
    if (read_from_source(pages, state)) return;
    require(!state.is_removed, EIO);
    // Otherwise the era has ended during this read.
    if (!is_doubted) continue;
    const PageRun opened(pages.first(), pages.count(), content_->version().file.size);
    require(read_from_node(opened, state) && std::ranges::equal(opened.bytes(), pages.bytes()),
            EIO);
    return;
  }
}

}  // namespace pagelend::mount
