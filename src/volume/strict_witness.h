#pragma once

#include <map>
#include <optional>
#include <system_error>

#include "core/base/context.h"

namespace pagelend::volume {

/// A time in which one copy of a strict volume may make notes. A later term ends the earlier ones.
struct Term {
  uint64_t number = 0;
  /// Mostly random, so that no two copies have one term. The rest tells their nodes apart.
  uint64_t claimant = 0;

  auto operator<=>(const Term&) const = default;
  static auto fields(auto& self) { return std::tie(self.number, self.claimant); }
};

/// Says which commit of a strict volume is the newest.
struct Note {
  /// The mark of a volume that has been deleted. Those of commits are odd.
  static constexpr uint64_t kDeleted = 2;

  Term term;
  uint64_t serial = 0;
  uint64_t mark = 0;

  bool follows(const Note& other) const {
    return std::tie(term, serial) > std::tie(other.term, other.serial);
  }
  bool operator==(const Note&) const = default;
  static auto fields(auto& self) { return std::tie(self.term, self.serial, self.mark); }
};

/// What a witness keeps of a strict volume.
struct Pledge {
  /// It takes no note of an earlier term.
  Term term;
  Note note;

  static auto fields(auto& self) { return std::tie(self.term, self.note); }
};

struct StrictRequest {
  static constexpr uint8_t kType = 86;
  static constexpr bool kIsReply = false;
  enum class Kind : uint8_t {
    ask,    ///< Pledge the note's term, unless that is zero, and nothing more.
    tell,   ///< Take the note too, if the volume is known.
    enrol,  ///< Take it even if it is not.
  };

  uint64_t volume = 0;
  uint64_t round = 0;
  Kind kind = Kind::ask;
  Note note;

  static auto fields(auto& self) { return std::tie(self.volume, self.round, self.kind, self.note); }
};

struct StrictAnswer {
  static constexpr uint8_t kType = 87;
  static constexpr bool kIsReply = true;

  StrictRequest request;
  /// If `knows`, the witness has `pledge` on its disk.
  bool knows = false;
  Pledge pledge;

  static auto fields(auto& self) { return std::tie(self.request, self.knows, self.pledge); }
};

/// The witness of other nodes' strict volumes. It says nothing that is not on its disk. To forget a
/// volume wholly is safe, since it then no longer counts. It does no I/O itself.
class StrictWitness {
 public:
  static constexpr size_t kMaxVolumes = 8192;

  struct Store {
    /// Changes or forgets a volume's pledge.
    std::function<void(uint64_t volume, std::optional<Pledge>)> keep;
    /// Calls its argument once all changes so far are synced, or have failed.
    std::function<void(std::function<void(std::error_code)>)> sync;
    /// Makes the next sync write where a new volume's pledge would go.
    std::function<void()> try_room = [] {};
  };

  StrictWitness(Context& context, Store store);

  /// For what the store had when the node started.
  void remember(uint64_t volume, const Pledge& pledge) { records_[volume].pledge = pledge; }

 private:
  struct Record {
    Pledge pledge;
    Time heard{};
  };

  void hear(const Peer& from, const StrictRequest& request);
  void make_room();
  void answer();

  Context& context_;
  Store store_;
  std::map<uint64_t, Record> records_;
  /// Only the last of each kind, so they stay few while the disk hangs.
  std::map<std::tuple<Peer, uint64_t, StrictRequest::Kind>, StrictAnswer> unsent_;
  bool syncing_ = false;
};

}  // namespace pagelend::volume
