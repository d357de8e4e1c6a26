#pragma once

#include <map>

#include "core/memory/resident_set.h"
#include "files/indexes/index.h"
#include "heap/images/image.h"
#include "heap/linux/blocking_pool.h"

namespace pagelend::pager {

/// A node's images, one for each content.
class ImageCatalog final : Memory::Guest {
 public:
  /// Without an image, `why_not` is a clause.
  using Opened = std::function<void(const std::shared_ptr<Image>&, std::string_view why_not)>;

  ImageCatalog(EventLoop& loop, BlockingPool& blocking, DescriptorBudget& descriptors,
               Memory& memory, ResidentSet& resident, bool has_shards);

  /// For a user who has opened the index. `done` may be called before this returns.
  void open(const Index& index, uid_t user, Opened done);
  /// Its pages outlast their readers while the node has memory to spare, as in a page cache.
  void keep_warm(const std::shared_ptr<Image>& image);
  /// Takes over an earlier daemon's image, without its pages. Throws std::runtime_error.
  std::shared_ptr<Image> inherit(const kept::Found<kept::Image>& earlier);

 private:
  struct Entry {
    /// While it is being made.
    std::vector<Opened> waiting;
    std::weak_ptr<Image> image;
  };

  void give_way() override;
  void make_image(const std::string& content, uint64_t bytes, uid_t user);
  /// Counts the overhead, and gives what releases it once it has been charged.
  std::function<void(void*)> count_overhead(size_t pages, DescriptorBudget::Ticket ticket);
  void charge_overhead(size_t pages, const std::function<void()>& charged);
  void make_files(const std::string& content, uint64_t bytes, uid_t user,
                  const std::shared_ptr<void>& charge);
  void made(const std::string& content, const std::shared_ptr<Image>& image,
            std::string_view why_not);

  EventLoop& loop_;
  BlockingPool& blocking_;
  DescriptorBudget& descriptors_;
  Memory& memory_;
  ResidentSet& resident_;
  bool has_shards_;
  std::map<std::string, Entry> entries_;
  /// What all images take beside their pages.
  size_t overhead_ = 0;
  Workers punchers_;
  /// The least recently opened comes first.
  std::vector<std::shared_ptr<Image>> warm_;
  Lifetime lifetime_;
};

}  // namespace pagelend::pager
