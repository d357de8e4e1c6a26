#pragma once

#include <map>
#include <memory>

#include "os/fd.h"
#include "restart/kept/record.h"
#include "seal/version.h"

namespace pagelend::reads {

/// Tells a reader whose handle has gone, with its stream or its daemon, whether its local file has
/// been written since. Each file has an inotify watch that the kernel removes at the first write.
/// So no daemon has to hear of that, and none can die between hearing and recording it.
class WriteMarks {
 public:
  explicit WriteMarks(const kept::Estate* earlier);

  /// For a version that has just been settled. The mark stays while the result does, and then
  /// until the user has too many.
  std::shared_ptr<void> add(uid_t user, int file, const Version& version);
  /// The last two are as in Request::Verb::judge. False if that version has no mark.
  bool was_written(uid_t user, uint64_t name, int64_t ctime_ns) const;

 private:
  using Mark = kept::Record<kept::WriteMark>;
  /// By name and ctime.
  using Marks = std::map<std::pair<uint64_t, int64_t>, std::shared_ptr<Mark>>;

  void keep(Fd inotify);
  std::shared_ptr<Mark> insert(const kept::WriteMark& mark);
  void forget_oldest(Marks& marks);
  void release(int watch);

  /// It is made when it is first needed: a user gets 128, and a local cluster has more nodes.
  Fd inotify_;
  kept::Record<kept::WriteMarks> record_;
  std::map<uid_t, Marks> marks_;
  /// How many marks have each watch.
  std::map<int, size_t> uses_;
};

}  // namespace pagelend::reads
