#include "seal/sealed_files.h"

#include <spdlog/spdlog.h>

#include "seal/shifted_content.h"
#include "store/file_backing.h"

namespace pagelend {
namespace {

/// A file may be this many times the node's memory. Its seal then takes under 1% of that memory.
constexpr uint64_t kMaxMemories = 256;

/// A file whose pages are checked against its seal as they are read.
class SealedContent final : public SharedContent {
 public:
  SealedContent(Disk& disk, std::shared_ptr<DiskFile> file, std::shared_ptr<const Seal> seal,
                const std::shared_ptr<Checker>& checker)
      : file_(disk, std::move(file)),
        state_(std::make_shared<State>(State{std::move(seal), checker})) {}

  bool vouched() const override { return state_->vouched; }

  void read(std::vector<PageRead> pages, std::shared_ptr<const Precedence> precedence,
            ReadDone done) override {
    file_.read(std::move(pages), std::move(precedence), [state = state_, done](auto read) {
      const std::shared_ptr<Checker> checker = state->checker.lock();
      if (!checker) return;
      checker->check(state->seal, std::move(read), [state, done](auto checked, auto verdicts) {
        for (size_t i = 0; i < checked.size(); ++i) state->judge(checked[i], verdicts[i]);
        done(std::move(checked));
      });
    });
  }

 private:
  /// A read may outlive the content.
  struct State {
    std::shared_ptr<const Seal> seal;
    std::weak_ptr<Checker> checker;
    bool vouched = true;

    // A damaged seal says nothing against the file, which is then read as an unsealed one is.
    void judge(PageRead& page, Seal::Verdict verdict) {
      if (!page.intact || verdict == Seal::Verdict::matches) return;
      page.intact = verdict == Seal::Verdict::unknown;
      if (!std::exchange(vouched, false)) return;
      spdlog::warn("{:?} {}", seal->file_path().string(),
                   page.intact ? "has a damaged seal: seal it again" : "does not match its seal");
    }
  };

  FileBacking file_;
  std::shared_ptr<State> state_;
};

}  // namespace

SealedFiles::SealedFiles(EventLoop& loop, FileDisk& disk, Memory& memory, Directory& directory,
                         std::function<Key()> cluster_key, bool lend)
    : disk_(disk),
      memory_(memory),
      directory_(directory),
      cluster_key_(std::move(cluster_key)),
      lend_(lend),
      checker_(std::make_shared<Checker>(loop)) {}

uint64_t SealedFiles::max_file_bytes() const {
  return lend_ ? kMaxMemories * memory_.limit() * kPageBytes : 0;
}

std::unique_ptr<PageSet> SealedFiles::open(std::shared_ptr<const Seal> seal,
                                           std::shared_ptr<DiskFile> file, size_t shift) {
  std::vector<std::byte> subject;
  encode(seal->fingerprint(), subject);
  encode(seal->maker(), subject);
  encode(static_cast<uint32_t>(shift), subject);
  const Key key = derive_key(cluster_key_(), "shared pages", subject);
  const SetId name = std::bit_cast<std::array<SetId, 2>>(derive_key(key, "set id")).front();
  const auto pages = static_cast<PageIndex>(SealLayout{seal->file_bytes() - shift}.pages());

  std::unique_ptr<SharedContent> content =
      std::make_unique<SealedContent>(disk_, std::move(file), seal, checker_);
  if (shift != 0) content = std::make_unique<ShiftedContent>(memory_, std::move(content), shift);
  return directory_.open(Layout::id_of(name, pages), std::make_unique<AesPageCipher>(key),
                         std::move(content), seal->file_path().filename());
}

}  // namespace pagelend
