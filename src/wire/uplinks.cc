#include "wire/uplinks.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <atomic>

#include "os/fd.h"

namespace pagelend {
namespace {

constexpr size_t kQueueBytes = 4 << 20;

}  // namespace

Uplinks::Uplinks(const std::filesystem::path& file, Racks racks, size_t count, double gbps)
    : racks_(std::move(racks)), gbps_(gbps) {
  const size_t bytes = 2 * count * sizeof(Time);
  const Fd fd(must(open(file.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600), "cannot open {}",
                   file.native()));
  must(ftruncate(fd.get(), static_cast<off_t>(bytes)), "cannot write {}", file.native());
  void* start = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, fd.get(), 0);
  must(start == MAP_FAILED ? -1 : 0, "cannot map {}", file.native());
  busy_until_ = {static_cast<Time*>(start), 2 * count};
}

Uplinks::~Uplinks() { munmap(busy_until_.data(), busy_until_.size_bytes()); }

std::optional<Time> Uplinks::cross(const Address& from, const Address& to, size_t bytes, Time now) {
  const Racks::Rack up = racks_.of(from);
  const Racks::Rack down = racks_.of(to);
  if (up == down || std::max(up, down) >= busy_until_.size() / 2) return Time();
  const auto time_for = [this](size_t size) {
    return Duration(static_cast<int64_t>(static_cast<double>(size) * 8 / gbps_));
  };
  Time through = now;
  for (const size_t link : {2 * up, 2 * down + 1}) {
    const std::atomic_ref busy_until(busy_until_[link]);
    Time before = busy_until;
    const auto after = [&] { return std::max(before + time_for(bytes), now); };
    if (before > now + time_for(kQueueBytes)) return std::nullopt;
    while (!busy_until.compare_exchange_weak(before, after())) continue;
    through = std::max(through, after());
  }
  return through;
}

}  // namespace pagelend
