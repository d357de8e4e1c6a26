#pragma once

#include "heap/paging/address_space.h"
#include "heap/shards/offers.h"

namespace pagelend::pager {

/// Keeps a process's offers in step with its tables. A page is offered when it has left, and any
/// other when the loop meets a miss in its chunk. So nothing ever walks all pages, and a missing
/// offer costs only time. AddressSpace takes offers back.
class Offering {
 public:
  Offering(Timers& timers, AddressSpace& space, job::Stripes stripes, Offers& offers);
  Offering(const Offering&) = delete;
  Offering& operator=(const Offering&) = delete;
  ~Offering();

  /// For an absent page that has no offer. False if it can have none.
  bool offer_chunk_of(PageRef page);
  /// Whether the offers have no room for another file, or keep an image that is no longer mapped.
  bool has_stale_sources();

 private:
  bool offer(PageRef page);
  std::optional<uint8_t> source_of(PageRef page);

  AddressSpace& space_;
  job::Stripes stripes_;
  Offers& offers_;
  std::optional<uint8_t> heap_;
  /// Those of its sources.
  std::set<const ImagePages*> images_;
  bool has_too_many_sources_ = false;
  /// Of the areas, when all of those images were last seen in them.
  uint64_t version_of_images_ = 0;
  /// Keys. Their entries are final only at the end of the turn, and until then the next daemon
  /// would settle their evictions again.
  std::vector<uint64_t> left_;
  Timer offer_left_;
};

}  // namespace pagelend::pager
