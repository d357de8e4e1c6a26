#include "seal/sealed_files.h"

#include <fcntl.h>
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
  SealedContent(FileDisk& disk, Fd file, std::shared_ptr<const Seal> seal,
                const std::shared_ptr<Checker>& checker)
      : file_(disk, disk.open_for_reading(std::move(file))),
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

SealOpener::Opened SealedFiles::open(int file, uid_t user, size_t shift) try {
  if (!lend_) return {};
  const auto seal =
      std::make_shared<const Seal>(file, user, kMaxMemories * memory_.limit() * kPageBytes);
  if (shift >= seal->file_bytes()) return {};
  std::vector<std::byte> subject;
  encode(seal->fingerprint(), subject);
  encode(seal->maker(), subject);
  encode(static_cast<uint32_t>(shift), subject);
  const Key key = derive_key(cluster_key_(), "shared pages", subject);
  const SetId name = std::bit_cast<std::array<SetId, 2>>(derive_key(key, "set id")).front();
  const auto pages = static_cast<PageIndex>(SealLayout{seal->file_bytes() - shift}.pages());

  Fd own(must(fcntl(file, F_DUPFD_CLOEXEC, 0), "the node cannot open more files"));
  std::unique_ptr<SharedContent> content =
      std::make_unique<SealedContent>(disk_, std::move(own), seal, checker_);
  if (shift != 0) content = std::make_unique<ShiftedContent>(memory_, std::move(content), shift);
  return {.pages = directory_.open(Layout::id_of(name, pages), std::make_unique<AesPageCipher>(key),
                                   std::move(content), seal->file_path().filename())};
} catch (const std::runtime_error& error) {
  return {.why_not = error.what()};
}

}  // namespace pagelend
