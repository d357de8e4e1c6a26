#pragma once

#include "core/directory/shared_set.h"

namespace pagelend {

/// A file as a program's heap has it after a `read`: page i starts `shift` bytes into the file's
/// page i, and ends in the next.
class ShiftedContent final : public SharedContent {
 public:
  ShiftedContent(Memory& memory, std::unique_ptr<SharedContent> file, size_t shift)
      : memory_(memory), file_(std::move(file)), shift_(shift) {}

  bool vouched() const override { return file_->vouched(); }
  void read(std::vector<PageRead> pages, std::shared_ptr<const Precedence> precedence,
            ReadDone done) override;

 private:
  Memory& memory_;
  std::unique_ptr<SharedContent> file_;
  size_t shift_;
};

}  // namespace pagelend
