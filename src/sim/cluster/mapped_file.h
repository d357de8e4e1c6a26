#pragma once

#include "sim/cluster/region.h"
#include "store/file_backing.h"

namespace pagelend::sim {

/// A read-only file on the node's disk. Files with the same id have the same content.
class MappedFile final : public Region {
 public:
  enum class Start : uint8_t {
    /// First uses are read from disk.
    cold,
    /// First uses cost nothing, so that only what is read again counts.
    free,
  };
  using Open = std::function<std::unique_ptr<PageSet>(Backing&)>;

  MappedFile(Node& node, uint32_t id, PageIndex pages, Start start, const Open& open);

  /// Opens the file as a private set.
  MappedFile(Node& node, uint32_t id, PageIndex pages, Start start, SetOpener& opener);

 private:
  PageSet& set() override { return *set_; }
  void create(PageIndex index, Page& page) override;

  uint32_t id_;
  FileBacking backing_;
  std::unique_ptr<PageSet> set_;
};

}  // namespace pagelend::sim
