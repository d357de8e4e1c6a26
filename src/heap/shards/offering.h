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
  /// Whether the offers keep the files of an image that the process no longer maps.
  bool keeps_unused_image();

 private:
  bool offer(PageRef page);
  std::optional<uint8_t> source_of(PageRef page);

  AddressSpace& space_;
  job::Stripes stripes_;
  Offers& offers_;
  std::optional<uint8_t> heap_;
  /// The sources that have images, by those.
  std::map<const ImagePages*, uint8_t> images_;
  /// Of the areas, when all of those images were last seen in them.
  uint64_t version_of_images_ = 0;
  /// Keys. Their entries are final only at the end of the turn, and until then the next daemon
  /// would settle their evictions again.
  std::vector<uint64_t> left_;
  Timer offer_left_;
};

}  // namespace pagelend::pager
