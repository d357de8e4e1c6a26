#pragma once

#include <string>

#include "volume/log_file.h"
#include "volume/page_map.h"
#include "volume/segments.h"

namespace pagelend::volume {

/// What a volume's file was found to hold.
struct Contents {
  std::shared_ptr<DiskFile> file;
  Root root;
  PageMap map;
  Segments segments;
  /// Why it must not be written, or empty.
  std::string read_only;
  /// Those that differ from the one that counts. Nothing else is written until they are mended.
  std::vector<Slot> stale_roots;
  /// Whether the root is sure to survive a power loss.
  bool synced = false;
  /// What that sync covered may be lost, and a second one would not say so.
  bool sync_failed = false;

  void note_failed_sync(std::error_code error);
};

/// Writes an empty volume into an empty file, and syncs it. Calls `done` once, later.
void create_contents(Memory& memory, Disk& disk, const std::shared_ptr<DiskFile>& file,
                     const Root& root, DiskDone done);

/// Writes over the stale roots in turn. After a failed write one is still stale, and after a failed
/// sync the contents is read-only. `file` and `contents` last until `done` is called, or end
/// together.
void mend_root(Memory& memory, LogFile& file, Contents& contents, DiskDone done);

/// Null, with the reason, if the volume cannot be used at all.
using ContentsLoaded = std::function<void(std::unique_ptr<Contents>, const std::string& error)>;

/// Is asked for the memory of each node that the map will keep, and calls its argument with it.
using ChargeNode = std::function<void(std::function<void()>)>;

/// Reads a volume's root and map, in whatever state a crash left the file, and tries to make its
/// roots equal again. Data pages are not read. Calls `done` once, later.
void load_contents(
    Memory& memory, Disk& disk, const std::shared_ptr<DiskFile>& file, uint64_t file_bytes,
    ContentsLoaded done, ChargeNode charge = [](const auto& charged) { charged(); });

}  // namespace pagelend::volume
