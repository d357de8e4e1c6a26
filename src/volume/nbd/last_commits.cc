#include "volume/nbd/last_commits.h"

namespace pagelend::nbd {
namespace {

constexpr size_t kMaxDeletions = 1024;
/// In place of a file's id, which is odd.
constexpr uint64_t kNoFile = 2;

}  // namespace

using volume::Standing;

LastCommits::LastCommits(Timers& timers, FileDisk& disk, std::filesystem::path path)
    : file_(timers, disk, std::move(path), RecordFile::Saving::at_once) {
  for (const std::string& name : file_.keys()) {
    if (commit_of(name).deleted()) deleted_.push_back(name);
  }
}

// A root learns that its file was confirmed, or its past verified, only with its next commit.
volume::WitnessClient::Clues LastCommits::clues(const std::string& name, const volume::Root& root,
                                                uint64_t file_id) const {
  const Note note = of(name);
  const bool is_known = root.file_id != 0 || note.file_id != 0;
  volume::WitnessClient::Clues clues{
      .past = root.past,
      .is_copy = is_known && file_id != root.file_id && file_id != note.file_id,
      .noted = note.id,
      .was_away = note.file_id == kNoFile};
  if (note.verified && note.id == root.id) clues.past.unverified = false;
  return clues;
}

// Notes began with the release that first named the file in its root.
bool LastCommits::may_have_moved(const std::string& name, const volume::Root& root) const {
  const Note note = of(name);
  return root.file_id != 0 && (note.id.generation != root.id.generation || note.file_id == kNoFile);
}

void LastCommits::note_absences(const std::function<bool(const std::string&)>& is_there) {
  for (const std::string& name : file_.keys()) {
    const Note last = of(name);
    if (!last.id.deleted() && !is_there(name))
      file_.put(name, Note{last.id, kNoFile, last.verified});
  }
}

void LastCommits::note(const std::string& name, volume::CommitId id, uint64_t file_id,
                       Standing standing) {
  const Note last = of(name);
  // Until witnesses vouch for a file that was away, they may yet tell of its move.
  const bool is_doubted =
      standing == Standing::outdated || (last.file_id == kNoFile && standing != Standing::current);
  file_.put(name, Note{id, is_doubted ? last.file_id : file_id, standing == Standing::current});
  if (id.deleted() && !last.id.deleted()) deleted_.push_back(name);
  if (deleted_.size() <= kMaxDeletions) return;
  if (commit_of(deleted_.front()).deleted()) file_.erase(deleted_.front());
  deleted_.pop_front();
}

}  // namespace pagelend::nbd
