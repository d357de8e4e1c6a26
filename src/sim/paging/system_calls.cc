// The linker sends these calls here. Those on real descriptors go on to the C library.

#include <sys/eventfd.h>
#include <sys/uio.h>

#include <unordered_map>

#include "sim/paging/fake_process.h"
#include "sim/world/dice.h"

namespace pagelend::sim {
namespace {

/// Above any real limit on descriptors that a test sets.
thread_local int last_number = 1 << 30;
thread_local std::unordered_map<int, FakeFile*> files;

template <class File>
File* fake(int number) {
  return dynamic_cast<File*>(FakeFile::find(number));
}

int result_of(int error) {
  errno = error;
  return error == 0 ? 0 : -1;
}

}  // namespace

thread_local FakePoll* FakePoll::next = nullptr;

FakeFile::FakeFile() : number_(++last_number) { files[number_] = this; }

FakeFile::~FakeFile() { files.erase(number_); }

FakeFile* FakeFile::find(int number) {
  const auto found = files.find(number);
  return found != files.end() ? found->second : nullptr;
}

// NOLINTBEGIN(readability-identifier-naming, bugprone-reserved-identifier, cert-dcl*): the linker
// prescribes these names.
extern "C" {

int __real_ioctl(int fd, unsigned long command, ...);
decltype(preadv2) __real_preadv2;
decltype(eventfd) __real_eventfd;
decltype(eventfd_read) __real_eventfd_read;
decltype(eventfd_write) __real_eventfd_write;
decltype(epoll_create1) __real_epoll_create1;
decltype(epoll_ctl) __real_epoll_ctl;
decltype(epoll_wait) __real_epoll_wait;

int __wrap_ioctl(int fd, unsigned long command, void* request) {
  auto* file = fake<FakeUserfault>(fd);
  return file != nullptr ? result_of(file->control(command, request))
                         : __real_ioctl(fd, command, request);
}

ssize_t __wrap_preadv2(int fd, const iovec* pieces, int count, off_t offset, int flags) {
  auto* file = fake<FakeUserfault>(fd);
  if (file == nullptr) return __real_preadv2(fd, pieces, count, offset, flags);
  const size_t messages =
      file->read({static_cast<uffd_msg*>(pieces->iov_base), pieces->iov_len / sizeof(uffd_msg)});
  return messages > 0 ? static_cast<ssize_t>(messages * sizeof(uffd_msg)) : result_of(EAGAIN);
}

int __wrap_eventfd(unsigned count, int flags) {
  return FakePoll::next != nullptr ? FakePoll::next->number() : __real_eventfd(count, flags);
}

int __wrap_eventfd_read(int fd, eventfd_t* count) {
  auto* poll = fake<FakePoll>(fd);
  if (poll == nullptr) return __real_eventfd_read(fd, count);
  poll->process.interleave();
  *count = std::exchange(poll->rings, 0);
  poll->process.interleave();
  return 0;
}

int __wrap_eventfd_write(int fd, eventfd_t count) {
  auto* poll = fake<FakePoll>(fd);
  if (poll == nullptr) return __real_eventfd_write(fd, count);
  poll->process.interleave();
  poll->rings += count;
  poll->process.readable();
  return 0;
}

int __wrap_epoll_create1(int flags) {
  return FakePoll::next != nullptr ? FakePoll::next->number() : __real_epoll_create1(flags);
}

int __wrap_epoll_ctl(int fd, int change, int member, epoll_event* event) {
  auto* poll = fake<FakePoll>(fd);
  if (poll == nullptr) return __real_epoll_ctl(fd, change, member, event);
  PL_CHECK(change == EPOLL_CTL_ADD ? poll->members.emplace(member, *event).second
                                   : poll->members.erase(member) == 1);
  poll->process.readable();
  return 0;
}

int __wrap_epoll_wait(int fd, epoll_event* room, int most, int timeout) {
  auto* poll = fake<FakePoll>(fd);
  if (poll == nullptr) return __real_epoll_wait(fd, room, most, timeout);
  int count = 0;
  for (const auto& [member, event] : poll->members) {
    if (poll->is_ready(member) && count < most) room[count++] = event;
  }
  if (count > 1) std::rotate(room, room + below(poll->process.random(), count), room + count);
  poll->process.interleave();
  return count;
}
}
// NOLINTEND(readability-identifier-naming, bugprone-reserved-identifier, cert-dcl*)

}  // namespace pagelend::sim
