#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>
#include <string>

namespace pagelend {

/// What keeps a job from being quicker. journal/decisions/what-binds-a-job.md has the trials.
enum class Bound : uint8_t {
  nothing,
  waits,  ///< Its threads wait for one page after another, and nothing is saturated.
  link,
  disk_writes,
  idle_memory,
  borrow,      ///< Its own `--borrow`, or its Slurm job's.
  max_borrow,  ///< The site's cap.
  index,       ///< A large file that was not named as an index.
};

// NOLINTNEXTLINE(*-identifier-length,*-avoid-c-arrays,*-use-ranges)
NLOHMANN_JSON_SERIALIZE_ENUM(Bound, {{Bound::nothing, "nothing"},
                                     {Bound::waits, "waits"},
                                     {Bound::link, "link"},
                                     {Bound::disk_writes, "disk_writes"},
                                     {Bound::idle_memory, "idle_memory"},
                                     {Bound::borrow, "borrow"},
                                     {Bound::max_borrow, "max_borrow"},
                                     {Bound::index, "index"}})

/// Nothing binds a job that loses a smaller part of its time.
inline constexpr double kNotableLoss = 0.25;

/// What was seen of a job and its node for a while.
struct Symptoms {
  /// Parts of that time: the job has lost it, or has computed, the node's disk was writing, and its
  /// link was full.
  double lost = 0;
  double computing = 0;
  double writing = 0;
  double link = 0;
  /// How many threads waited on average, and how many of them for a slow disk's reads.
  double waiting = 0;
  double waiting_for_disk = 0;
  /// Pages that it has had written, against all that it has moved either way.
  double written = 0;
  /// Why it cannot borrow more: `idle_memory`, `borrow` or `max_borrow`, if anything.
  Bound shortage = Bound::nothing;
  /// It has mapped a file that does not fit and is no index. The kernel's reads of that are unseen.
  bool wants_index = false;
};

Bound what_binds(const Symptoms& job);

/// What would help a job that uses this many bytes, and has some of them on its node. It is one or
/// two sentences, without the last full stop. Something binds it.
std::string remedy_for(Bound bound, uint64_t used, uint64_t resident);

}  // namespace pagelend
