#pragma once

#include "files/images/image_mapper.h"

namespace pagelend::pager {

/// The images that one process maps.
class ProcessImages {
 public:
  ProcessImages(Slicer& slicer, AddressSpace& space, Loader& loader, JobStatus& status)
      : slicer_(slicer), space_(space), loader_(loader), status_(status) {}

  /// Call it after the process's areas have changed.
  void follow_areas();

 private:
  void update_mappers();

  Slicer& slicer_;
  AddressSpace& space_;
  Loader& loader_;
  JobStatus& status_;
  uint64_t followed_version_ = 0;
  std::map<const Image*, ImageMapper> mappers_;
};

}  // namespace pagelend::pager
