#pragma once

#include "volume/log_file.h"
#include "volume/segments.h"

namespace pagelend::volume {

/// Has the file system allot a volume's next segments, so that nobody else can take their space.
/// A log needs space before it can give any back.
class Reserve {
 public:
  Reserve(LogFile& file, Segments& segments, std::function<void()> progressed)
      : file_(file), segments_(segments), progressed_(std::move(progressed)) {}

  /// Brings the reserved slots to about this many. Unless it `may_grow`, it uses only segments that
  /// are free.
  void fill(size_t slots, bool may_grow);
  /// If nothing is reserved and the disk has no whole segment, asks it for what a TRIM needs.
  void make_do();
  bool is_filling() const { return awaited_ > 0; }
  /// The disk has had no room for more. It is not asked again before `try_again`.
  bool is_refused() const { return refused_ && !is_filling(); }
  void try_again() { refused_ = has_made_do_ = false; }

 private:
  void allot_one();
  void give_up(Segments::Segment segment);
  void count_off();

  LogFile& file_;
  Segments& segments_;
  std::function<void()> progressed_;
  size_t awaited_ = 0;
  /// They join the reserve together, so that they are written in the order of the file.
  std::vector<Segments::Segment> allotted_;
  bool refused_ = false;
  bool has_made_do_ = false;
};

}  // namespace pagelend::volume
