#include "heap/linux/userfault.h"

#include <sys/stat.h>

#include <algorithm>

namespace pagelend::pager {
namespace {

using Status = Userfault::Status;

/// Whoever has asked does so again within this time after the stall, or no longer wants to know.
constexpr Duration kLifeOfAnswers = 5 * kLongestRetryDelay;
constexpr size_t kMostAnswers = 4096;

uint32_t inode_of(int fd) {
  struct stat status{};
  fstat(fd, &status);
  return static_cast<uint32_t>(status.st_ino);
}

}  // namespace

Userfault::Shared::Shared(Fd fd, Duration patience)
    : blocking(std::move(fd)),
      lock(patience, inode_of(blocking.fd()), [userfault = blocking] { userfault.wake_all(); }) {}

// The last close takes the lock too.
Userfault::Shared::~Shared() {
  if (blocking.fd() < 0) return;
  MappingLock().attempt([last = std::pair(std::move(blocking), std::move(lock))] { return true; });
}

// A process may keep its lock so busy that every call is late. It must get on all the same.
template <class Call>
std::optional<Status> Userfault::ask(Question question, Range range, Call call) {
  if (lock().is_stalled()) return std::nullopt;
  auto& answers = shared_->answers;
  if (answers.size() > kMostAnswers ||
      (!answers.empty() && Time::clock::now() > shared_->newest->given + kLifeOfAnswers)) {
    answers.clear();
  }
  const std::tuple key{question, range.start, range.end};
  const auto known = answers.find(key);
  const auto answer = known != answers.end() ? known->second : nullptr;
  if (question == Question::watch) answers.clear();
  if (answer && answer->status != Status::busy && (question == Question::watch || !has_event()))
    return answer->status;
  const Attempt<Answer> attempt = lock().attempt([userfault = blocking(), range, call] {
    return Answer{std::invoke(call, userfault, range), Time::clock::now()};
  });
  if (attempt.late) answers[key] = shared_->newest = attempt.late;
  return attempt.now ? std::optional(attempt.now->status) : std::nullopt;
}

template <class Call>
Userfault::Filled Userfault::change(Call call) {
  const Attempt<Filled> attempt = lock().attempt(std::bind_front(std::move(call), blocking()));
  return attempt.now.value_or(
      Filled{.status = attempt.late ? Status::late : Status::busy, .late = attempt.late});
}

void Userfault::add_lanes(const std::vector<Userfault>& lanes) {
  std::vector<BlockingUserfault> all;
  std::ranges::transform(lanes, std::back_inserter(all), &Userfault::blocking);
  blocking().add_lanes(std::move(all));
}

std::span<uffd_msg> Userfault::read(std::span<uffd_msg> room) {
  if (lock().is_stalled()) return {};
  const std::span<uffd_msg> messages = blocking().read(room);
  if (std::ranges::any_of(messages, is_event)) forget_answers();
  return messages;
}

std::optional<bool> Userfault::watch(Range range, uint64_t more_modes) {
  const auto status =
      ask(Question::watch, range, [more_modes](const BlockingUserfault& userfault, Range all) {
        return userfault.watch(all, more_modes) ? Status::done : Status::failed;
      });
  return status ? std::optional(status == Status::done) : std::nullopt;
}

bool Userfault::unwatch(Range range) {
  shared_->answers.clear();
  const auto call = [range](const BlockingUserfault& userfault) {
    userfault.unwatch(range);
    return Filled{};
  };
  return change(call).status != Status::busy;
}

Userfault::Filled Userfault::fill(Range range, const std::byte* bytes, bool writable, bool wakes) {
  return change([=, kept = std::vector(bytes, bytes + range.bytes())](const auto& userfault) {
    return userfault.fill(range, kept.data(), writable, wakes);
  });
}

Userfault::Filled Userfault::map_image(Range range) {
  return change([range](const auto& userfault) { return userfault.map_image(range); });
}

Userfault::Filled Userfault::fill_with_zeros(Range range) {
  return change([range](const auto& userfault) { return userfault.fill_with_zeros(range); });
}

Status Userfault::make_writable(Range range) {
  return change([range](const auto& userfault) { return Filled{userfault.make_writable(range)}; })
      .status;
}

std::vector<Fd> Userfault::refuse_faults() {
  return blocking().refuse_faults([this](const std::function<void()>& refuse) {
    lock().attempt([refuse] {
      refuse();
      return true;
    });
  });
}

bool Userfault::is_dead() const {
  return lock().attempt(std::bind_front(&BlockingUserfault::is_dead, blocking())).now == true;
}

std::optional<bool> Userfault::watches(Range range) {
  const auto status = ask(Question::watches, range, &BlockingUserfault::status_of_all);
  return status ? std::optional(status != Status::unmapped) : std::nullopt;
}

Status Userfault::status_at(Range range) {
  return ask(Question::status_at, range, &BlockingUserfault::status_at).value_or(Status::busy);
}

std::optional<bool> Userfault::watches_as_one(Range range) {
  const Status status =
      ask(Question::watches_as_one, range, &BlockingUserfault::status_of_anonymous)
          .value_or(Status::busy);
  return status != Status::busy ? std::optional(status != Status::unmapped) : std::nullopt;
}

}  // namespace pagelend::pager
