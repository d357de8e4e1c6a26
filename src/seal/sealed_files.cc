#include "seal/sealed_files.h"

#include <spdlog/spdlog.h>

#include "seal/shifted_content.h"
#include "seal/unsealed_cipher.h"
#include "wire/key_file.h"

namespace pagelend {
namespace {

/// A file may be this many times the node's memory. Its seal then takes under 1% of that memory.
constexpr uint64_t kMaxMemories = 256;

// Without digests, a page's first read is its seal.
std::unique_ptr<Backing> pages_of(Disk& disk, const SealOpener::File& file) {
  if (file.seal->has_digests()) return std::make_unique<FileBacking>(disk, file.content);
  return std::make_unique<UnsealedFile>(disk, file.content);
}

/// A file whose pages are checked against its seal as they are read.
class SealedContent final : public SharedContent {
 public:
  SealedContent(Disk& disk, const SealOpener::File& file, const std::shared_ptr<Checker>& checker)
      : file_(pages_of(disk, file)),
        device_(file.content->other_device),
        state_(std::make_shared<State>(
            State{file.seal, checker, {disk, file.content, file.is_unchanged}})) {}

  bool vouched() const override { return state_->vouched; }
  bool is_on_server() const override { return state_->seal->is_on_server(); }
  uint64_t device() const override { return device_; }

  void read(std::vector<PageRead> pages, std::shared_ptr<const Precedence> precedence,
            ReadDone done) override {
    file_->read(std::move(pages), precedence, [state = state_, precedence, done](auto read) {
      const std::shared_ptr<Checker> checker = state->checker.lock();
      if (!checker) return;
      checker->check(state->seal, std::move(read), [=](auto checked, const auto& verdicts) {
        state->judge(std::move(checked), verdicts, precedence, done);
      });
    });
  }

 private:
  /// A read may outlive the content.
  struct State {
    std::shared_ptr<const Seal> seal;
    std::weak_ptr<Checker> checker;
    UnsealedFile unsealed;
    bool vouched = true;
    /// Without digests: a bit for each page whose checksum is of the content that was opened.
    SparseArray<uint32_t> proven;

    // Such a page is intact only if it still has that checksum, whatever its file's times say.
    bool matches(PageIndex page, Seal::Verdict verdict) {
      if (seal->has_digests()) return verdict == Seal::Verdict::matches;
      const uint32_t bit = 1U << (page % 32);
      if (verdict == Seal::Verdict::matches) proven[page / 32] |= bit;
      return (proven[page / 32] & bit) != 0;
    }

    // A damaged seal says nothing against the file, which is then read as an unsealed one is, if
    // a file lease vouches for it.
    void judge(std::vector<PageRead> pages, std::span<const Seal::Verdict> verdicts,
               const std::shared_ptr<const Precedence>& precedence, const ReadDone& done) {
      std::vector<PageRead> unknown;
      for (size_t i = 0; i < pages.size(); ++i) {
        if (!pages[i].intact || matches(pages[i].index, verdicts[i])) continue;
        pages[i].intact = false;
        if (verdicts[i] == Seal::Verdict::unknown) unknown.push_back(pages[i]);
        if (!std::exchange(vouched, false)) continue;
        spdlog::warn("{:?} {}", seal->file_path().string(),
                     !seal->has_digests() ? "has changed while it was an index"
                     : unknown.empty()    ? "does not match its seal"
                                          : "has a damaged seal: seal it again");
      }
      if (unknown.empty()) return done(std::move(pages));
      auto merge = [pages = std::move(pages), done](std::vector<PageRead> read) mutable {
        for (const PageRead& page : std::exchange(read, {})) {
          std::ranges::find(pages, page.index, &PageRead::index)->intact = page.intact;
        }
        done(std::move(pages));
      };
      unsealed.read(std::move(unknown), precedence, std::move(merge));
    }
  };

  std::unique_ptr<Backing> file_;
  uint64_t device_;
  std::shared_ptr<State> state_;
};

/// The pages of a sealed file on a node that shares nothing.
class UnsharedPages final : public PageSet {
 public:
  UnsharedPages(SetOpener& sets, std::unique_ptr<Backing> content, PageIndex pages)
      : content_(std::move(content)), pages_(sets.open(*content_)) {
    pages_->on_disk(0, pages);
  }

  void fetch(PageIndex index, Urgency urgency, FetchDone done) override {
    pages_->fetch(index, urgency, std::move(done));
  }
  void hurry(PageIndex index) override { pages_->hurry(index); }
  bool wants_bytes(PageIndex /*index*/) override { return false; }
  void evicted(PageIndex /*index*/, Frame /*frame*/, Age /*age*/) override {}

 private:
  std::unique_ptr<Backing> content_;
  std::unique_ptr<PrivateSet> pages_;
};

Label label_of(const Seal& seal) {
  const std::string& path = seal.file_path().native();
  return {path.substr(path.size() - std::min(path.size(), Label::kMaxPathBytes)),
          seal.named_only_to().value_or(Label::kAllUsers)};
}

}  // namespace

SealedFiles::SealedFiles(EventLoop& loop, FileDisk& disk, Memory& memory, Directory& directory,
                         SetOpener& private_sets, const Settings& settings)
    : disk_(disk),
      memory_(memory),
      directory_(directory),
      private_sets_(private_sets),
      key_(load_indexes_key(settings.key_file)),
      lend_(settings.lend),
      sealer_(settings.sealer),
      folders_(settings.indexes),
      servers_(settings.file_servers),
      checker_(std::make_shared<Checker>(loop, memory.limit())) {}

Seal::Trust SealedFiles::trust_of(uid_t user) const {
  return {.user = user,
          .sealer = sealer_,
          .max_file_bytes = kMaxMemories * memory_.limit() * kPageBytes,
          .folders = folders_,
          .servers = servers_};
}

std::unique_ptr<SharedContent> SealedFiles::read(const File& file, size_t shift) {
  auto content = std::make_unique<SealedContent>(disk_, file, checker_);
  if (shift == 0) return content;
  return std::make_unique<ShiftedContent>(memory_, std::move(content), shift);
}

std::unique_ptr<PageSet> SealedFiles::open(const Seal& seal, size_t shift,
                                           std::unique_ptr<SharedContent> content) {
  const auto pages = static_cast<PageIndex>(SealLayout{seal.file_bytes() - shift}.pages());
  if (!lend_) return std::make_unique<UnsharedPages>(private_sets_, std::move(content), pages);

  std::vector<std::byte> subject;
  encode(seal.fingerprint(), subject);
  encode(seal.maker(), subject);
  encode(static_cast<uint32_t>(shift), subject);
  const Key key = derive_key(key_, seal.has_digests() ? "shared pages" : "unsealed pages", subject);
  const SetId name = std::bit_cast<std::array<SetId, 2>>(derive_key(key, "set id")).front();
  std::unique_ptr<PageCipher> cipher = std::make_unique<AesPageCipher>(key);
  if (!seal.has_digests()) cipher = std::make_unique<UnsealedCipher>(key);
  return directory_.open(Layout::id_of(name, pages), std::move(cipher), std::move(content),
                         label_of(seal));
}

}  // namespace pagelend
