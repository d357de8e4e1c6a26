#pragma once

#include <string>

#include "store/disk.h"
#include "store/volume/page_map.h"
#include "store/volume/segments.h"

namespace pagelend::volume {

/// What a volume's file was found to hold.
struct Image {
  std::shared_ptr<DiskFile> file;
  Root root;
  PageMap map;
  Segments segments;
  /// Why it must not be written, or empty.
  std::string read_only;
};

/// Writes an empty volume into an empty file, and syncs it. Calls `done` once, later.
void create_image(Memory& memory, Disk& disk, const std::shared_ptr<DiskFile>& file,
                  const Root& root, DiskDone done);

/// Null, with the reason, if the volume cannot be used at all.
using ImageLoaded = std::function<void(std::unique_ptr<Image>, const std::string& error)>;

/// Reads a volume's root and map, in whatever state a crash left the file, and makes its two roots
/// equal again. Data pages are not read. Calls `done` once, later.
void load_image(Memory& memory, Disk& disk, const std::shared_ptr<DiskFile>& file,
                uint64_t file_bytes, ImageLoaded done);

}  // namespace pagelend::volume
