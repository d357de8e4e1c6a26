#include "seal/sealed_files.h"

#include <spdlog/spdlog.h>

#include "seal/shifted_content.h"
#include "store/unsealed_file.h"

namespace pagelend {
namespace {

/// A file may be this many times the node's memory. Its seal then takes under 1% of that memory.
constexpr uint64_t kMaxMemories = 256;

/// A file whose pages are checked against its seal as they are read.
class SealedContent final : public SharedContent {
 public:
  SealedContent(Disk& disk, const std::shared_ptr<DiskFile>& file, std::shared_ptr<const Seal> seal,
                const std::shared_ptr<Checker>& checker)
      : file_(disk, file),
        state_(std::make_shared<State>(State{std::move(seal), checker, {disk, file}})) {}

  bool vouched() const override { return state_->vouched; }

  void read(std::vector<PageRead> pages, std::shared_ptr<const Precedence> precedence,
            ReadDone done) override {
    file_.read(std::move(pages), precedence, [state = state_, precedence, done](auto read) {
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

    // A damaged seal says nothing against the file, which is then read as an unsealed one is.
    void judge(std::vector<PageRead> pages, std::span<const Seal::Verdict> verdicts,
               const std::shared_ptr<const Precedence>& precedence, const ReadDone& done) {
      std::vector<PageRead> unknown;
      for (size_t i = 0; i < pages.size(); ++i) {
        if (!pages[i].intact || verdicts[i] == Seal::Verdict::matches) continue;
        pages[i].intact = false;
        if (verdicts[i] == Seal::Verdict::unknown) unknown.push_back(pages[i]);
        if (!std::exchange(vouched, false)) continue;
        spdlog::warn(
            "{:?} {}", seal->file_path().string(),
            unknown.empty() ? "does not match its seal" : "has a damaged seal: seal it again");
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
      checker_(std::make_shared<Checker>(loop, memory.limit())) {}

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
      std::make_unique<SealedContent>(disk_, file, seal, checker_);
  if (shift != 0) content = std::make_unique<ShiftedContent>(memory_, std::move(content), shift);
  return directory_.open(Layout::id_of(name, pages), std::make_unique<AesPageCipher>(key),
                         std::move(content), seal->file_path().filename());
}

}  // namespace pagelend
