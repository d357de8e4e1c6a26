#pragma once

#include <map>

#include "core/memory/resident_set.h"
#include "files/images/image.h"
#include "heap/linux/blocking_pool.h"

namespace pagelend::pager {

/// Knows which of a node's processes load the same content, and makes an image once two do. One
/// alone keeps private pages, which cost less.
class ImageCatalog {
 public:
  /// Each has shown a descriptor of a file with this content, and keeps it leased or sealed.
  class Reader {
   public:
    virtual ~Reader() = default;
    virtual bool is_reading() const = 0;
    /// One of these is called from the loop, each time that the reader has asked.
    virtual void share(const std::shared_ptr<Image>& image) = 0;
    virtual void cannot_share(std::string_view reason) = 0;
  };

  ImageCatalog(EventLoop& loop, BlockingPool& blocking, DescriptorBudget& descriptors,
               Memory& memory, ResidentSet& resident);

  /// Adds the reader, unless it is known. If it is the second, the first is told too.
  void ask(const std::string& content, uint64_t bytes, uid_t user, Reader& reader);
  void remove(const std::string& content, Reader& reader);
  /// Takes over an earlier daemon's image, without its pages. Throws std::runtime_error.
  std::shared_ptr<Image> inherit(const kept::Found<kept::Image>& earlier);

 private:
  struct Entry {
    std::vector<Reader*> readers;
    std::weak_ptr<Image> image;
    bool is_being_made = false;
  };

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
  std::map<std::string, Entry> entries_;
  /// The pages that all images take while they are empty.
  size_t overhead_ = 0;
  Workers punchers_;
  Lifetime lifetime_;
};

}  // namespace pagelend::pager
