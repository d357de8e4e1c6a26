#pragma once

#include "heap/images/image.h"
#include "heap/paging/loader.h"

namespace pagelend::pager {

/// Keeps one process's page table in step with one image that it maps.
class ImageMapper final : Image::Mapper {
 public:
  /// Those of the process and its job.
  struct Parts {
    Slicer& slicer;
    Quota& quota;
    JobStatus& status;
    AddressSpace& space;
    ProcessMemory& memory;
    Loader& loader;
  };

  ImageMapper(std::shared_ptr<Image> image, const Parts& parts);
  ImageMapper(const ImageMapper&) = delete;
  ImageMapper& operator=(const ImageMapper&) = delete;
  ~ImageMapper() override;

  /// The areas that map the image. While they are out of date, a page only costs a fault more.
  void set_areas(std::span<const Area> areas);
  /// Goes on mapping what the image had before, unless the loader is paused.
  void go_on();

 private:
  struct Span {
    Range range;
    uint64_t offset;
    /// The furthest that this or any earlier span reaches in the image.
    uint64_t reach;
  };

  void catch_up();
  /// Gives where the run of pages ends that it has mapped at the start of `range`.
  uintptr_t map_run(Range range);
  void fill();
  bool maps(PageIndex index) const override;
  void grew() override;
  void gone(PageIndex index) override;
  bool hold(PageIndex index) override;
  bool take_over(PageIndex index, bool is_demanded, Charge& charge) override;
  const void* client() const override { return loader_.as_client(); }
  /// Visits the addresses at which the page is mapped, until a visit gives true.
  template <class Visit>
  bool any_address(PageIndex index, Visit visit) const;
  /// The same for its resident entries.
  template <class Visit>
  bool any_entry(PageIndex index, Visit visit) const;

  std::shared_ptr<Image> image_;
  Quota& quota_;
  ProcessMemory& memory_;
  AddressSpace& space_;
  Loader& loader_;
  JobStatus& status_;
  /// By offset.
  std::vector<Span> spans_;
  /// Where the image may have pages that the process has not been given yet.
  std::vector<Area> behind_;
  SlicedTask catch_up_;
  bool has_begun_filling_ = false;
  PageIndex filled_ = 0;
  Timer fill_;
};

}  // namespace pagelend::pager
