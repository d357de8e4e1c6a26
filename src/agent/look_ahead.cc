#include "agent/look_ahead.h"

#include <sys/uio.h>

#include <utility>

#include "agent/line_reader.h"
#include "agent/process.h"
#include "agent/unmapping.h"

namespace pagelend::agent {
namespace {

using lines::Interpreter;
using lines::Seat;

/// A run ends after this many slices without a find. A slice takes about 3 µs.
constexpr unsigned kMaxBarrenSlices = 8;
/// Guesses are handed over in batches, so that those for one lender can share a message.
constexpr unsigned kSlicesOfBatch = 12;
/// A find saves a round trip, and is worth this many slices. More would pay only on idle cores.
constexpr unsigned kWorthOfFind = 16;
/// At this debt a load gets a run only once in `kTrialPeriod` waits.
constexpr unsigned kMaxDebt = 192;
constexpr unsigned kTrialPeriod = 32;

class Run final : public Interpreter::Thread {
 public:
  explicit Run(Seat& seat)
      : seat_(seat),
        last_line_(seat.address >> lines::kLineBits),
        first_guess_(seat.guess_count),
        next_guess_(first_guess_) {
    // An unmapping that begins after this waits for the run.
    ++line_reader.lookers();
    const uint64_t ended = Unmapping::ended;
    const uint64_t begun = unmappings_ = Unmapping::begun;
    knows_readable_ = window_.readable.unmappings == begun + 1;
    std::atomic<uint64_t>& told = line_reader.seats().unmappings;
    if (begun == ended && told != begun + 1) told = begun + 1;
  }
  Run(const Run&) = delete;
  Run& operator=(const Run&) = delete;
  ~Run() {
    --line_reader.lookers();
    hand_over();
  }

  uint32_t finds() const { return next_guess_ - first_guess_; }
  unsigned slices() const { return slices_; }

  bool lacked_code = false;

 private:
  bool may_read(uint64_t page) override {
    if (window_.map.is_absent(page)) return false;
    return knows_readable_ && window_.readable.contains(page) && Unmapping::begun == unmappings_ &&
           !line_reader.unreadable.overlaps(pages_at(page, 1)) &&
           !line_reader.guarded.overlaps(pages_at(page, 1));
  }

  bool copy(uint64_t address, Interpreter::Use use, Interpreter::Block& block) override {
    const Range range{round_down(address, block.size()),
                      round_down(address, block.size()) + block.size()};
    if (!window_.map.is_absent(address)) return copy_through_kernel(range, block);
    if (use == Interpreter::Use::load_line && peek_at_line(block.data(), range)) return true;
    if (use != Interpreter::Use::store) guess(address, use == Interpreter::Use::load);
    return false;
  }

  bool copy_through_kernel(Range range, Interpreter::Block& block) const {
    const iovec to{block.data(), block.size()};
    const iovec from{reinterpret_cast<void*>(range.start), block.size()};
    return !failed(sys(SYS_process_vm_readv, seat_.thread, &to, 1, &from, 1, 0));
  }

  void guess(uint64_t address, bool needs_page) {
    const uint64_t line = address >> lines::kLineBits;
    if (std::exchange(last_line_, line) == line || finds() == Seat::kGuesses) return;
    seat_.guesses[next_guess_++ % Seat::kGuesses] = {.line = line, .needs_page = needs_page};
    barren_slices_ = 0;
  }

  bool goes_on() override {
    if (++slices_ % kSlicesOfBatch == 0) hand_over();
    return seat_.wait != Seat::Wait::over && ++barren_slices_ < kMaxBarrenSlices &&
           finds() < Seat::kGuesses;
  }

  void lacks_code(uint64_t address) override {
    lacked_code = true;
    line_reader.seats().wanted_code = address;
  }

  void hand_over() {
    if (seat_.guess_count.load(std::memory_order_relaxed) == next_guess_) return;
    seat_.guess_count = next_guess_;
    lines::Seats& seats = line_reader.seats();
    seats.guessed.set(&seat_ - seats.seats.data());
  }

  const lines::Window& window_ = line_reader.window();
  Seat& seat_;
  uint64_t unmappings_ = 0;
  bool knows_readable_ = false;
  uint64_t last_line_;
  uint32_t first_guess_;
  uint32_t next_guess_;
  unsigned slices_ = 0;
  unsigned barren_slices_ = 0;
};

}  // namespace

Unmapping::Unmapping() {
  constexpr timespec kPause{.tv_nsec = 20'000};
  ++begun;
  while (line_reader.base != 0 && line_reader.lookers() != 0) sys(SYS_nanosleep, &kPause, nullptr);
}

void look_ahead(Workplace& workplace, Seat& seat, const lines::Registers& registers) {
  uint8_t& debt = workplace.debts[registers.rip * 0x9e3779b97f4a7c15ULL >> 58U];
  if (debt >= kMaxDebt && debt < kMaxDebt + kTrialPeriod) {
    ++debt;
    return;
  }
  // A child that shares this memory may be killed alone, and its run would never end.
  if (sys(SYS_getpid) != process->pid) return;
  Run run(seat);
  workplace.interpreter.run(line_reader.window().program, registers, seat.owner, run);
  if (run.lacked_code && line_reader.window().program.has_room != 0) return;
  const unsigned owed = std::min<unsigned>(debt, kMaxDebt) + run.slices() + 1;
  debt = std::min(owed - std::min(owed, kWorthOfFind * run.finds()), kMaxDebt);
}

}  // namespace pagelend::agent
