#include "volume/nbd/promises.h"

#include <spdlog/spdlog.h>

namespace pagelend::nbd {

void Promises::make(const std::string& name, volume::CommitId id, DiskDone done) {
  file_.put(name, Promise{id, is_broken(name)});
  file_.when_written(std::move(done));
}

void Promises::keep(const std::string& name, volume::CommitId saved) {
  const Promise last = of(name);
  if (last.id != volume::CommitId{} && last.id <= saved) file_.put(name, Promise{{}, last.broken});
}

void Promises::check(const std::string& name, volume::CommitId found, DiskDone done) {
  if (of(name).id <= found) return done({});
  spdlog::error("volume {} lost unsaved writes with the last daemon: its next FLUSH fails", name);
  file_.put(name, Promise{{}, true});
  file_.when_written(std::move(done));
}

void Promises::told(const std::string& name) {
  if (is_broken(name)) file_.put(name, Promise{of(name).id, false});
}

}  // namespace pagelend::nbd
