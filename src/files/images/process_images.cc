#include "files/images/process_images.h"

namespace pagelend::pager {

void ProcessImages::follow_areas() {
  const uint64_t version = parts_.space.areas().version_of_images();
  if (std::exchange(followed_version_, version) != version) update_mappers();
  for (auto& [image, mapper] : mappers_) mapper.go_on();
}

void ProcessImages::update_mappers() {
  std::map<const Image*, std::vector<Area>> by_image;
  for (Area& area : parts_.space.areas().within(job::kEverywhere)) {
    if (area.image) by_image[area.image.get()].push_back(std::move(area));
  }
  std::erase_if(mappers_, [&](const auto& entry) { return !by_image.contains(entry.first); });
  for (const auto& [image, areas] : by_image) {
    mappers_.try_emplace(image, areas.front().image, parts_).first->second.set_areas(areas);
  }
}

}  // namespace pagelend::pager
