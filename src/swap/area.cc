#include "swap/area.h"

namespace pagelend::swap {
namespace {

/// A busy journal may take this long.
constexpr Duration kPatience = 1s;

}  // namespace

class Area::Chain : public DiskFile {
 public:
  explicit Chain(Area& area) : area_(area) {}

  void start(const Transfer& transfer, DiskDone done) override {
    area_.start(transfer, std::move(done));
  }

 private:
  Area& area_;
};

Area::Area(EventLoop& loop, const std::filesystem::path& folder, const DiskModel& model,
           Source source, std::function<void()> starved)
    : FileDisk(loop, folder, model),
      loop_(loop),
      source_(std::move(source)),
      device_(open_for_reading(source_.device, source_.number)),
      starve_(loop.timers(), [this, starved = std::move(starved)] {
        starved_ = true;
        starved();
      }) {
  add(source_.reserve(spare_bytes()));
}

std::shared_ptr<DiskFile> Area::create_temporary() { return std::make_shared<Chain>(*this); }

void Area::start(const Transfer& transfer, DiskDone done) {
  const bool writes = transfer.kind == Transfer::Kind::write;
  if (!writes && transfer.kind != Transfer::Kind::read) return done({});
  const uint64_t end = transfer.offset + transfer.bytes();
  if (writes && end + spare_bytes() > bytes_) grow();
  if (end <= bytes_) return start_on_device(transfer, std::move(done));
  if (!writes) return done(std::make_error_code(std::errc::invalid_seek));
  if (waiting_.empty()) starve_.start_in(kPatience);
  waiting_.emplace_back(&transfer, std::move(done));
}

void Area::start_on_device(const Transfer& transfer, DiskDone done) {
  struct Split {
    std::vector<Transfer> parts;
    size_t awaited = 0;
    std::error_code error;
    DiskDone done;
  };
  const auto split = std::make_shared<Split>(Split{.done = std::move(done)});
  uint64_t at = transfer.offset;
  uint64_t extent_end = at;
  for (Transfer::Piece piece : transfer.pieces) {
    while (piece.bytes > 0) {
      if (at == extent_end) {
        const auto& [first, extent] = *std::prev(extents_.upper_bound(at));
        split->parts.push_back({transfer.kind, extent.offset + (at - first)});
        extent_end = first + extent.bytes;
      }
      const size_t bytes = std::min(piece.bytes, extent_end - at);
      split->parts.back().pieces.push_back({piece.data, bytes});
      piece = {piece.data != nullptr ? piece.data + bytes : nullptr, piece.bytes - bytes};
      at += bytes;
    }
  }
  split->awaited = split->parts.size();
  for (const Transfer& part : split->parts) {
    device_->start(part, [split](std::error_code error) {
      if (error) split->error = error;
      if (--split->awaited == 0) std::exchange(split->done, nullptr)(split->error);
    });
  }
}

void Area::add(const Reservation& reservation) {
  for (const Extent& extent : reservation) {
    extents_[bytes_] = extent;
    bytes_ += extent.bytes;
  }
}

void Area::grow() {
  if (std::exchange(growing_, true)) return;
  const auto done = lifetime_.guard(
      [this](const Reservation& space, std::error_code error) { grown(space, error); });
  grower_.run([this, done, bytes = spare_bytes()] {
    Reservation space;
    std::error_code error;
    try {
      space = source_.reserve(bytes);
    } catch (const std::system_error& failure) {
      error = failure.code();
    }
    loop_.post([done = done, space, error]() mutable { done(space, error); });
  });
}

void Area::grown(const Reservation& reservation, std::error_code error) {
  growing_ = starved_ = false;
  starve_.cancel();
  if (!error) add(reservation);
  for (auto& [transfer, done] : std::exchange(waiting_, {})) {
    error ? done(error) : start(*transfer, std::move(done));
  }
}

}  // namespace pagelend::swap
