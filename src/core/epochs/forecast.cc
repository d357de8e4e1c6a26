#include "core/epochs/forecast.h"

#include <cmath>

namespace pagelend {
namespace {

/// After each epoch, this much of the memory that own demand has left is still expected back.
constexpr double kLingering = 0.25;
/// When own demand halves, a job has ended. For this long the next is expected, of any size.
constexpr int kEpochsVacated = 3;

/// Growth by this much is looked at without waiting for the epoch's end, and a node that grows with
/// less room than this is taken to be evicting.
size_t notable(const Memory& memory) { return std::min<size_t>(memory.limit() / 32, 2048); }

}  // namespace

Forecast::Forecast(Timers& timers, Duration epoch, Memory& memory,
                   std::function<void(bool rose)> grew)
    : Watcher(memory),
      timers_(timers),
      epoch_(epoch),
      memory_(memory),
      grew_(std::move(grew)),
      lingering_since_(timers.now()),
      marked_(timers.now()) {}

void Forecast::review() {
  const double epochs =
      1.0 * (timers_.now() - std::exchange(lingering_since_, timers_.now())) / epoch_;
  const auto own = static_cast<double>(memory_.own());
  foreseen_ = own + std::max(0.0, foreseen_ - own) * std::pow(kLingering, epochs);
  if (timers_.now() - marked_ >= epoch_ / 8) foreseen_ = std::max(foreseen_, extrapolate());
}

size_t Forecast::more() const {
  const bool vacated = timers_.now() < vacated_until_;
  const size_t foreseen = vacated ? memory_.limit() : static_cast<size_t>(foreseen_);
  return std::max(foreseen - std::min(foreseen, memory_.own()), promised());
}

size_t Forecast::imminent() const { return timers_.now() < growing_until_ ? more() : promised(); }

size_t Forecast::promised() const {
  return timers_.now() < promised_until_ ? promised_ - std::min(promised_, memory_.own()) : 0;
}

void Forecast::promise(size_t pages, Duration within) {
  if (timers_.now() >= promised_until_) promised_ = 0;
  promised_ = std::max(promised_, memory_.own() + std::min(pages, memory_.limit()));
  promised_until_ = std::max(promised_until_, timers_.now() + within);
  grew_(true);
}

void Forecast::gave_up(size_t pages) {
  own_at_mark_ -= std::min(pages, own_at_mark_);
  foreseen_ = std::max(0.0, foreseen_ - static_cast<double>(pages));
}

void Forecast::demand_grew() {
  const size_t own = memory_.own();
  if (own + std::max(own, notable(memory_)) < own_at_mark_) {
    own_at_mark_ = own;
    marked_ = growing_until_ = timers_.now();
    vacated_until_ = timers_.now() + kEpochsVacated * epoch_;
    grew_(true);
  }
  if (own <= std::exchange(own_last_seen_, own)) return;
  const bool evicts = memory_.room() < notable(memory_);
  if (!evicts && own <= own_at_mark_ + notable(memory_)) return grew_(false);
  const double coming = evicts ? static_cast<double>(memory_.limit()) : extrapolate();
  const bool rose = coming > foreseen_ || growing_until_ <= timers_.now();
  if (coming >= foreseen_) lingering_since_ = timers_.now();
  foreseen_ = std::max(foreseen_, coming);
  // Between its batches, a node that evicts may have room for a long while.
  growing_until_ = std::max(growing_until_, timers_.now() + (evicts ? 2 * epoch_ : epoch_ / 16));
  grew_(rose);
}

double Forecast::extrapolate() {
  const Duration passed = timers_.now() - std::exchange(marked_, timers_.now());
  const auto own = static_cast<double>(memory_.own());
  const double growth = own - static_cast<double>(std::exchange(own_at_mark_, memory_.own()));
  const double coming = std::max(growth, 0.0) * epoch_ / std::max(passed, 1ns);
  return std::min(own + coming, static_cast<double>(memory_.limit()));
}

}  // namespace pagelend
