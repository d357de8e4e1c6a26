#include "node/drain.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "os/fd.h"
#include "os/text_file.h"

namespace pagelend {

Drain::Drain(Timers& timers, Epochs& epochs, const Config& config)
    : epochs_(epochs),
      file_((config.state_dir.empty() ? config.store_dir : config.state_dir) / "drained"),
      lasts_(access(file_.c_str(), F_OK) == 0),
      writer_(timers, 1) {
  if (lasts_) set(true);
}

void Drain::obey(const DrainOrder& order) {
  if (order.number != orders_ + 1) return;
  set(order.on);
  if (order.on) save(true);
}

void Drain::set(bool on) {
  ++orders_;
  epochs_.drain(on);
  spdlog::info(on ? "draining" : "lending again");
  if (!on && (saving_ > 0 || lasts_)) save(false);
}

// The file is empty, so a full disk has room for it.
void Drain::save(bool lasts) {
  ++saving_;
  writer_.run([this, lasts] {
    try {
      mkdir(file_.parent_path().c_str(), 0700);
      if (lasts) {
        replace_text_file(file_, "", 0600, true);
      } else {
        std::filesystem::remove(file_);
      }
      lasts_ = lasts;
    } catch (const std::system_error& error) {
      spdlog::error("the next daemon will not know of this order: {}", error.what());
    }
    --saving_;
  });
}

}  // namespace pagelend
