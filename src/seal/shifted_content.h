#pragma once

#include "core/directory/shared_set.h"

namespace pagelend {

/// A file as a program's heap has it after a `read`: page i starts `shift` bytes into the file's
/// page i, and ends in the next. Each stretch of pages thus takes one more frame, which nobody has
/// charged. While those are short, a read goes in parts or waits for an earlier one.
class ShiftedContent final : public SharedContent {
 public:
  ShiftedContent(Memory& memory, std::unique_ptr<SharedContent> file, size_t shift)
      : memory_(memory), file_(std::move(file)), shift_(shift) {}
  ~ShiftedContent() override { queue_->content = nullptr; }

  bool vouched() const override { return file_->vouched(); }
  uint64_t device() const override { return file_->device(); }
  void read(std::vector<PageRead> pages, std::shared_ptr<const Precedence> precedence,
            ReadDone done) override;

 private:
  struct Read {
    std::vector<PageRead> pages;
    std::shared_ptr<const Precedence> precedence;
    ReadDone done;
    std::vector<PageRead> finished;
  };

  /// Outlives the content, until its reads have ended.
  struct Queue {
    ShiftedContent* content;
    size_t reading = 0;
    std::vector<Read> waiting;
  };

  static void resume(Queue& queue);
  void go_on(Read read);
  bool has_spare_frame() const;

  Memory& memory_;
  std::unique_ptr<SharedContent> file_;
  size_t shift_;
  std::shared_ptr<Queue> queue_ = std::make_shared<Queue>(Queue{this});
};

}  // namespace pagelend
