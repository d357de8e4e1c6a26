#pragma once

#include "seal/version.h"

namespace pagelend {

/// Tells whether a file that has no seal still has the content that it had. On a local file system
/// it hears of every writer, and so tells a new name or mode from a write, as the ctime does not.
/// It keeps no writer waiting. Any thread may use it.
class ChangeWatch {
 public:
  enum class Verdict : uint8_t {
    /// All that has been read so far is that content.
    unchanged,
    /// It has another version, perhaps with the same content.
    unknown,
    written,
  };

  /// Settles the version, and throws as that does.
  ChangeWatch(int file, const Version& version, std::chrono::nanoseconds seen_for = {});
  /// For a version that an earlier daemon has settled.
  explicit ChangeWatch(const Version& version) : version_(version) {}
  ChangeWatch(const ChangeWatch&) = delete;
  ChangeWatch& operator=(const ChangeWatch&) = delete;
  ~ChangeWatch();

  /// It asks the file's server.
  Verdict judge(int file);
  bool is_unchanged(int file) { return judge(file) == Verdict::unchanged; }
  /// For a local file, which stays open: a thread judges it after each event. An opener that has
  /// written nothing can be told from a writer only until the ctime moves.
  void follow(int file);

 private:
  class Events;

  /// For a local file, under the lock of Events.
  Verdict look(int file);
  /// If so, no earlier opener has written to it.
  bool has_same_ctime(int file);

  Version version_;
  int followed_ = -1;
  /// Negative unless the kernel tells of the file's writers.
  int watch_ = -1;
  bool was_written_ = false;
  /// Since the file was last seen to have that version.
  bool may_have_had_writer_ = false;
  /// The kernel has ended the watch.
  bool is_deaf_ = false;
};

}  // namespace pagelend
