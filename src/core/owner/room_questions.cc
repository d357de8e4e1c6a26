#include "core/owner/room_questions.h"

namespace pagelend {
namespace {

constexpr uint8_t kMaxInRow = 3;

}  // namespace

bool RoomQuestions::ask(size_t pages, Age age) {
  if (open_) return true;
  const auto lender = asked_ < kMaxInRow ? placement_.draw_to_ask(age) : std::nullopt;
  if (!lender) return false;
  ++asked_;
  open_ = {pushes_.ask(pusher_, *lender, pages), *lender};
  return true;
}

bool RoomQuestions::answered(Ticket ticket, uint8_t pages) {
  if (!open_ || open_->first != ticket) return false;
  placement_.granted(open_->second, pages);
  open_.reset();
  pushes_.wake(pusher_);
  return true;
}

}  // namespace pagelend
