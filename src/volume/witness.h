#pragma once

#include <list>
#include <map>
#include <optional>

#include "core/base/router.h"
#include "volume/commit_id.h"

namespace pagelend::volume {

/// An owner says what it has saved of a volume, or asks what was said before, or both.
struct VolumeNews {
  static constexpr uint8_t kType = 88;
  static constexpr bool kIsReply = false;

  std::string name;
  /// The owner draws this number each time that it finds the volume on its disk.
  uint64_t run = 0;
  /// What it found there.
  CommitId found;
  /// If `tells`, the witness should remember `saved`.
  bool tells = false;
  CommitId saved;
  bool wants_answer = false;
  /// If there is one, the volume has gone on here after it.
  Move move;
  /// A commit of an outdated file, which a newer one may lack though it has counted further.
  CommitId stray;

  /// A testimony has fields after these, so none may be added here.
  static auto echoed_fields(auto& self) {
    return std::tie(self.name, self.run, self.found, self.tells, self.saved, self.wants_answer);
  }
  static auto fields(auto& self) {
    return std::tuple_cat(echoed_fields(self), std::tie(self.move, self.stray));
  }
};

struct VolumeTestimony {
  static constexpr uint8_t kType = 89;
  static constexpr bool kIsReply = true;

  /// The message that this one answers.
  VolumeNews news;
  /// If `knows`, another run has saved `known`.
  bool knows = false;
  CommitId known;
  /// The latest commit from which the volume has gone on on another node, or the zero id.
  CommitId moved;
  CommitId stray;

  static auto fields(auto& self) {
    return std::tuple_cat(VolumeNews::echoed_fields(self.news),
                          std::tie(self.knows, self.known, self.moved, self.stray));
  }
};

/// Remembers the latest commits of other nodes' volumes, so that a node that returns on an old copy
/// of its disk can find that out. It does no I/O.
class Witness {
 public:
  static constexpr size_t kMaxNameBytes = 64;
  /// A record takes up to 300 bytes. A witness serves about eight nodes.
  static constexpr size_t kMaxRecords = 8192;

  using Key = std::pair<Address, std::string>;
  struct Word {
    uint64_t run = 0;
    CommitId id;

    static auto fields(auto& self) { return std::tie(self.run, self.id); }
  };
  /// Is told of each record that changes or is forgotten, for the node's next daemon.
  using Keep = std::function<void(const Key&, std::optional<Word>)>;

  explicit Witness(Router& router, Keep keep = [](const Key&, std::optional<Word>) {});

  void remember(Key key, Word word);
  size_t records() const { return records_.size(); }

 private:
  using Queue = std::list<const Key*>;
  struct Record {
    uint64_t run = 0;
    CommitId id;
    Queue::iterator place;
  };

  void hear(const Peer& from, const VolumeNews& news);
  void hear_of_move(const Peer& from, const Move& move);
  CommitId id_of(const Key& key) const;
  void raise(const Key& key, CommitId id) { remember(key, {.id = std::max(id_of(key), id)}); }
  Queue& queue_of(CommitId id) { return id.deleted() ? deleted_ : live_; }

  Router& router_;
  Keep keep_;
  std::map<Key, Record> records_;
  /// Both queues begin with the record that was told longest ago. Deletions are forgotten first, so
  /// a user who creates and deletes volumes without end displaces nobody's live volume.
  Queue live_;
  Queue deleted_;
};

}  // namespace pagelend::volume
