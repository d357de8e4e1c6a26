#pragma once

#include "files/images/image_mapper.h"

namespace pagelend::pager {

/// The images that one process maps.
class ProcessImages {
 public:
  explicit ProcessImages(const ImageMapper::Parts& parts) : parts_(parts) {}

  /// Call it after the process's areas have changed.
  void follow_areas();

 private:
  void update_mappers();

  ImageMapper::Parts parts_;
  uint64_t followed_version_ = 0;
  std::map<const Image*, ImageMapper> mappers_;
};

}  // namespace pagelend::pager
