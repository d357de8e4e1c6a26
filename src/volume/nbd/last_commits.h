#pragma once

#include <deque>

#include "volume/nbd/record_file.h"
#include "volume/witness_client.h"

namespace pagelend::nbd {

/// What the node last knew of each of its volumes. It is kept outside the store, so that an old
/// copy of the store does not bring its own. It may lag, but is never ahead of the newest file.
class LastCommits {
 public:
  LastCommits(Timers& timers, FileDisk& disk, std::filesystem::path path);

  /// For a root that was found in the file with this id.
  volume::WitnessClient::Clues clues(const std::string& name, const volume::Root& root,
                                     uint64_t file_id) const;
  /// Nothing shows that the file has stayed under this name, though its release would have noted
  /// it.
  bool may_have_moved(const std::string& name, const volume::Root& root) const;
  volume::CommitId commit_of(const std::string& name) const { return of(name).id; }
  void note(const std::string& name, volume::CommitId id, uint64_t file_id,
            volume::Standing standing);
  /// Notes for each volume that `is_there` denies that its file was away.
  void note_absences(const std::function<bool(const std::string&)>& is_there);
  void when_written(DiskDone done) { file_.when_written(std::move(done)); }

 private:
  struct Note {
    volume::CommitId id;
    uint64_t file_id = 0;
    bool verified = false;

    static auto fields(auto& self) { return std::tie(self.id, self.file_id, self.verified); }
  };

  Note of(const std::string& name) const { return file_.get<Note>(name).value_or(Note{}); }

  RecordFile file_;
  /// The names that were noted as deleted, the earliest first.
  std::deque<std::string> deleted_;
};

}  // namespace pagelend::nbd
