#pragma once

#include <filesystem>
#include <optional>

#include "core/kept/estate.h"
#include "restart/mapped_memory.h"

namespace pagelend::holder {

/// What this daemon gets from the holder of the last one. That holder stays until this is
/// destroyed, and longer unless ours has taken office by then.
class Inheritance {
 public:
  /// Call it with the node's folders claimed. It waits for the holder, and logs what goes wrong.
  /// Throws std::domain_error if the jobs are of another release, and leaves them to their holder.
  explicit Inheritance(const std::filesystem::path& run_dir);
  Inheritance(const Inheritance&) = delete;
  Inheritance& operator=(const Inheritance&) = delete;
  /// It can take long, but waits for no file server.
  ~Inheritance();

  /// It is null if no jobs are waiting, or none can be taken over.
  const kept::Estate* estate() const { return estate_ ? &*estate_ : nullptr; }
  /// Closes the descriptors of a job that has made its own copies, so that the next finds room.
  void let_go_of(kept::Id job);

 private:
  void receive();

  Fd socket_;
  /// By this process's numbers.
  std::map<int, Fd> descriptors_;
  /// The earlier daemon's numbers of those that only one job names.
  std::map<kept::Id, std::vector<int>> of_job_;
  bool closing_hangs_ = false;
  std::optional<MappedMemory> records_;
  std::optional<MappedMemory> frames_;
  std::optional<kept::Estate> estate_;
};

}  // namespace pagelend::holder
