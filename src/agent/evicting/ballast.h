#pragma once

#include <cstddef>

namespace pagelend::agent {

/// The kernel takes a page with 1,024 references for pinned, and refuses to move it. This adds so
/// many that a move is refused if anything else has even one.
class Ballast {
 public:
  Ballast();
  Ballast(const Ballast&) = delete;
  Ballast& operator=(const Ballast&) = delete;
  ~Ballast();

  /// False if it could not add them all.
  bool load(std::byte* half) const;
  bool add_one() const { return repeat(3, 1); }
  void unload() const;

 private:
  bool repeat(size_t pipe, long times) const;

  int pipes_[4][2];
};

}  // namespace pagelend::agent
