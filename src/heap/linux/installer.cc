#include "heap/linux/installer.h"

#include <algorithm>

#include "heap/images/image_files.h"

namespace pagelend::pager {

using Filled = Userfault::Filled;
using Status = Userfault::Status;

/// A late call keeps it, so it owns all that the call uses.
struct Installer::Batch {
  static constexpr size_t kMost = 8;

  void carry_out(const BlockingUserfault& userfault);

  std::vector<Task> tasks;
  /// It has room for all from the start, so tasks' pages stay where they are.
  std::vector<std::byte> pages;
};

// Neighbours take one call. What that leaves out goes by itself, and so gets its own result.
void Installer::Batch::carry_out(const BlockingUserfault& userfault) {
  const auto is_plain = [](const Task& task) {
    return task.install.image == nullptr && task.install.range.bytes() == kPageBytes;
  };
  const auto are_apart = [&](const Task& one, const Task& next) {
    return !is_plain(one) || !is_plain(next) || one.install.writable != next.install.writable ||
           one.install.range.end != next.install.range.start;
  };
  const auto fill = [&](const Task& first, const Task& last) {
    const Install& install = first.install;
    if (install.image != nullptr) return userfault.map_image(install.range);
    return userfault.fill({install.range.start, last.install.range.end},
                          &first.page[install.offset], install.writable, false);
  };
  for (std::span rest = tasks; !rest.empty();) {
    const auto last = std::ranges::adjacent_find(rest, are_apart);
    const std::span run(rest.begin(), last == rest.end() ? last : last + 1);
    rest = rest.subspan(run.size());
    uint64_t all_halves = run.size() > 1 ? fill(run.front(), run.back()).halves : 0;
    constexpr uint64_t kBoth = 3;
    for (Task& task : run) {
      const uint64_t halves = std::exchange(all_halves, all_halves >> 2U) & kBoth;
      task.filled = halves == kBoth ? Filled{} : fill(task, task);
      task.filled.halves |= halves;
      task.filled.progress |= halves != 0;
    }
  }
}

void Installer::install(Client& client, const Install& install, Bytes page) {
  if (install.image != nullptr && !page.empty() && !install.image->write(install.image_page, page))
    return client.installed(install, {.status = Status::failed}, page);
  client_ = &client;
  if (!gathered_) {
    gathered_ = std::make_shared<Batch>();
    gathered_->pages.reserve(Batch::kMost * kPageBytes);
  }
  auto& [tasks, pages] = *gathered_;
  pages.insert(pages.end(), page.begin(), page.end());
  tasks.push_back({install, Bytes(pages).last(page.size())});
  install.waiters > 0 || tasks.size() == Batch::kMost ? finish() : finish_.soon();
}

void Installer::finish() {
  for (report(); gathered_; report()) hand_over(std::exchange(gathered_, {}));
}

void Installer::hand_over(const std::shared_ptr<Batch>& batch) {
  const auto attempt = userfault_.lock().attempt([batch, userfault = userfault_.blocking()] {
    batch->carry_out(userfault);
    return true;
  });
  for (const Task& task : batch->tasks) {
    const Filled filled =
        attempt.late ? Filled{.status = Status::late, .late = {batch, &task.filled}} : task.filled;
    if (task.install.waiters > 0 && filled.status == Status::done)
      userfault_.wake(task.install.range);
    reports_.push_back({batch, task, filled});
  }
}

void Installer::withdraw() {
  for (report(); gathered_; report()) {
    const std::shared_ptr<Batch> batch = std::exchange(gathered_, {});
    for (const Task& task : batch->tasks) reports_.push_back({batch, task, task.filled});
  }
}

void Installer::report() {
  while (!reports_.empty()) {
    const auto [batch, task, filled] = std::move(reports_.front());
    reports_.pop_front();
    client_->installed(task.install, filled, task.page);
  }
}

}  // namespace pagelend::pager
