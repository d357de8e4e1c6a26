#include "files/imports/import.h"

namespace pagelend::pager {
namespace {

constexpr Duration kTimeOpen = 500ms;

}  // namespace

/// A fault is better served by the job's own store, which no server can hold up.
class Import::Content final : public SharedContent {
 public:
  explicit Content(Import& import) : import_(import) {}

  bool vouched() const override { return import_.open_ && import_.open_->vouched(); }
  bool is_on_server() const override { return true; }
  uint64_t device() const override {
    const dev_t device = import_.file_.status.st_dev;
    return device == import_.access_.disk().device() ? 0 : device;
  }
  void read(std::vector<PageRead> pages, std::shared_ptr<const Precedence> precedence,
            ReadDone done) override {
    if (import_.open_ && !(precedence && precedence->urgent && pages.size() == 1))
      return import_.open_->read(std::move(pages), std::move(precedence), std::move(done));
    refused_.emplace_back(std::move(pages), std::move(done));
    refuse_.soon();
  }

 private:
  Import& import_;
  std::vector<std::pair<std::vector<PageRead>, ReadDone>> refused_;
  Timer refuse_{import_.timers_, [this] {
                  for (auto& [pages, done] : std::exchange(refused_, {})) done(std::move(pages));
                }};
};

Import::Import(Timers& timers, FileAccess& access, SealOpener& seals, const OfferedFile& file,
               bool is_named, size_t shift)
    : timers_(timers),
      access_(access),
      seals_(seals),
      file_{.name = file.name, .status = file.status},
      is_named_(is_named),
      shift_(shift) {}

bool Import::keep_open() {
  if (open_) close_.start_in(kTimeOpen);
  if (open_ || is_lost_ || std::exchange(is_opening_, true)) return open_ != nullptr;
  has_been_opened_ = true;
  access_.find_again(file_, lifetime_.guard([this](const std::shared_ptr<OfferedFile>& file) {
    if (!file->why_not.empty()) return opened(nullptr);
    access_.open_index(file, {.is_named = is_named_},
                       lifetime_.guard([this, file](const auto& index) {
                         if (!index) file_.why_unsealed = file->why_unsealed;
                         opened(index);
                       }));
  }));
  return false;
}

// At first only the index's name is needed.
void Import::opened(const std::shared_ptr<Index>& index) {
  is_opening_ = false;
  is_lost_ |= !index || (pages_ && index->content() != content_);
  if (is_lost_) return;
  if (pages_) {
    open_ = index->read(shift_);
    return close_.start_in(kTimeOpen);
  }
  content_ = index->content();
  may_change_unseen_ = !index->seal().has_digests();
  pages_ = seals_.open(index->seal(), shift_, std::make_unique<Content>(*this));
}

bool Import::close_for_good() {
  is_lost_ = true;
  return std::exchange(open_, nullptr) || has_been_opened_;
}

}  // namespace pagelend::pager
