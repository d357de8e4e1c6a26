#pragma once

#include <filesystem>
#include <optional>

#include "core/kept/estate.h"
#include "holder/mapped_memory.h"

namespace pagelend::holder {

/// What this daemon gets from the holder of the last one. That holder stays until this is
/// destroyed, and longer unless ours has taken office by then.
class Inheritance {
 public:
  /// Call it with the node's folders claimed. It waits for the holder, and logs what goes wrong.
  explicit Inheritance(const std::filesystem::path& run_dir);
  Inheritance(const Inheritance&) = delete;
  Inheritance& operator=(const Inheritance&) = delete;
  /// It can take long, but waits for no file server.
  ~Inheritance();

  /// It is null if no jobs are waiting, or none can be taken over.
  const kept::Estate* estate() const { return estate_ ? &*estate_ : nullptr; }

 private:
  void receive();

  Fd socket_;
  std::vector<Fd> descriptors_;
  std::optional<MappedMemory> records_;
  std::optional<MappedMemory> frames_;
  std::optional<kept::Estate> estate_;
};

}  // namespace pagelend::holder
