#pragma once

#include "files/images/forked_heap.h"
#include "files/images/image_catalog.h"
#include "files/images/image_mapper.h"
#include "files/images/image_plans.h"
#include "heap/options/process_options.h"

namespace pagelend::pager {

/// Decides where one process maps images. It starts with private pages, maps the image once it has
/// loaded many that another process loads too, and goes back where it writes to its heap.
class ProcessImages {
 public:
  ProcessImages(ImageCatalog& catalog, Slicer& slicer, AddressSpace& space, Loader& loader,
                uid_t user, JobStatus& status, Slots& slots, ForkedHeap& forked_heap,
                ProcessOptions& options);
  ProcessImages(const ProcessImages&) = delete;
  ProcessImages& operator=(const ProcessImages&) = delete;
  ~ProcessImages();

  using MayShare = std::function<bool(const Content&, const std::vector<KernelMapping>&)>;
  /// Null while the process has no agent. The others are called with its gate closed. `room` is
  /// as `room_for_mappings`.
  void use(Remapper* remapper, MayShare may_share = {}, CheckPages check = {},
           std::function<size_t()> room = {});
  /// Call it after the process's areas have changed.
  void follow_areas();

  /// Each includes the one before.
  enum class Kinds : uint8_t { forked_heap, heap, files_too };
  /// Makes private again what it shares in the range, and some more around it. It then calls
  /// `done`, if there is one.
  void unshare(Range range, std::function<void()> done, Kinds kinds = Kinds::heap);
  /// A thread waits for that, and the process has no agent.
  bool is_stuck() const { return remapper_ == nullptr && !to_unshare_.empty(); }

 private:
  class Reader final : public ImageCatalog::Reader {
   public:
    Reader(ProcessImages& process, Content content)
        : process_(process), content_(std::move(content)) {}
    Reader(const Reader&) = delete;
    Reader& operator=(const Reader&) = delete;
    ~Reader() override { process_.catalog_.remove(content_.name, *this); }

    bool is_reading() const override { return !content_.is_lost(); }
    void loaded_some();

   private:
    std::vector<Remapper::Replacement> plan(const std::shared_ptr<Image>& image,
                                            const std::vector<KernelMapping>& actual);
    void share(const std::shared_ptr<Image>& image) override;
    void cannot_share(std::string_view reason) override;

    ProcessImages& process_;
    Content content_;
    size_t samples_ = 0;
    size_t asks_at_ = 0;
    size_t refusals_ = 0;
    bool is_planned_ = false;
    /// It lasts as long as the last plan's replacements, during which threads go on loading.
    std::weak_ptr<void> placing_;
    /// A plan may outlast it.
    std::shared_ptr<Reader*> self_ = std::make_shared<Reader*>(this);
  };
  struct Unsharing {
    Range range;
    Kinds kinds;
    std::function<void()> done;
  };

  void loaded(PageRef page);
  void count_sample(const std::weak_ptr<const void>& source, const Content& content);
  std::vector<Area> areas_to_unshare(const Unsharing& wanted) const;
  void update_mappers();
  void start_unsharing();

  ImageCatalog& catalog_;
  Slicer& slicer_;
  AddressSpace& space_;
  Loader& loader_;
  uid_t user_;
  JobStatus& status_;
  Slots& slots_;
  ForkedHeap& forked_heap_;
  ProcessOptions& options_;
  Remapper* remapper_ = nullptr;
  MayShare may_share_;
  CheckPages check_;
  std::function<size_t()> room_;
  size_t loads_ = 0;
  /// How often it has had to unshare, which makes it slower to share again.
  size_t setbacks_ = 0;
  std::map<std::weak_ptr<const void>, Reader, std::owner_less<>> readers_;
  uint64_t followed_version_ = 0;
  std::map<const Image*, ImageMapper> mappers_;
  std::deque<Unsharing> to_unshare_;
};

}  // namespace pagelend::pager
