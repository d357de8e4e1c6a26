#include "files/mount/open_file.h"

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

OpenFile::~OpenFile() {
  close_at_node(present_.handle);
  close_at_node(sealed_.handle);
}

void OpenFile::close_at_node(reads::Handle handle) {
  if (handle == 0) return;
  node_.use([handle](reads::Client& client) {
    client.close(handle);
    return Status::ok;
  });
}

bool OpenFile::has_version(const Version& version) {
  const Content::State now = content_->look(opener_, Content::Look::fresh);
  return !now.is_removed && Version::of(now.status) == version;
}

OpenFile::AtNode OpenFile::handle_after(reads::Handle forgotten, const Content::State& state) {
  const std::scoped_lock lock(opening_);
  if (present_.era < state.era) {
    if (present_.is_sealed) std::swap(present_, sealed_);
    close_at_node(std::exchange(present_, {state.era}).handle);
  }
  if (state.is_removed) return sealed_.handle != 0 && !present_.is_sealed ? sealed_ : present_;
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

OpenFile::Origin OpenFile::fetch(const PageRun& pages, const Content::State& state) {
  const bool is_shared =
      pages.count() > 0 && state.is_settled && state.status.st_size >= reads::kMinIndexBytes;
  reads::Handle forgotten = 0;
  for (int attempt = 0; is_shared && attempt < reads::kAttempts; ++attempt) {
    const AtNode at_node = handle_after(std::exchange(forgotten, 0), state);
    if (at_node.handle == 0) continue;
    const Status status = node_.use([&](reads::Client& client) {
      return client.read(at_node.handle, pages.offset(), pages.bytes());
    });
    if (status == Status::ok) return at_node.is_sealed ? Origin::sealed_at_node : Origin::node;
    if (status == Status::refused) forgotten = at_node.handle;
    if (status != Status::damaged) continue;
    // The node may also doubt a file whose status has moved since it opened it.
    require(!has_version(at_node.version), EIO);
    break;
  }
  const AsCaller as_opener(opener_);
  require(pages.read_from(file_.get()), EIO);
  return Origin::source;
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

// What the node gives is a settled version's. Only a fresh look shows that of the source's bytes.
void OpenFile::read(const PageRun& pages) {
  const Content::Reading reading(*content_);
  for (bool is_admitted = false; !is_admitted;) {
    const Content::State state = content_->look(opener_, Content::Look::cached);
    require(state.doubt != Content::Doubt::resized, EIO);
    const Origin origin = fetch(pages, state);
    const bool are_sealed = origin == Origin::sealed_at_node || (seal_ && check_seal(pages));
    content_->look(opener_,
                   origin == Origin::source ? Content::Look::fresh : Content::Look::cached);
    is_admitted = content_->admit(opener_, file_.get(), pages, are_sealed, state.era);
  }
}

}  // namespace pagelend::mount
