#include "files/reads/bell.h"

#include <linux/futex.h>
#include <sys/eventfd.h>
#include <sys/syscall.h>

#include <thread>

#include "os/shared_file.h"

namespace pagelend::reads {
namespace {

Fd new_page() {
  SharedFile file("pagelend-job", sizeof(JobPage));
  return std::move(static_cast<Fd&>(file));
}

}  // namespace

struct Bell::Shared {
  explicit Shared(int file) : mapping(file, sizeof(JobPage), PROT_READ | PROT_WRITE) {}

  Mapping mapping;
  JobPage& page = *mapping.at<JobPage>(0);
  Fd rung{must(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd")};
  std::atomic<bool> is_over = false;
};

Bell::Bell(EventLoop& loop, Fd page, std::function<void()> rung)
    : file_(page ? std::move(page) : new_page()),
      shared_(std::make_shared<Shared>(file_.get())),
      watch_(loop, shared_->rung.get(), EPOLLIN, [this, rung = std::move(rung)](uint32_t) {
        eventfd_t count = 0;
        eventfd_read(shared_->rung.get(), &count);
        rung();
      }) {
  ++shared_->page.daemons;
  shared_->page.listener = 0;
  std::thread(listen, shared_).detach();
}

Bell::~Bell() {
  shared_->is_over = true;
  shared_->page.listener = FUTEX_OWNER_DIED;
  shared_->page.bell = 1;
  syscall(SYS_futex, &shared_->page.bell, FUTEX_WAKE, INT32_MAX);
}

const JobPage& Bell::page() const { return shared_->page; }

// The thread takes no robust mutex, so it can do without libc's list of those.
void Bell::listen(const std::shared_ptr<Shared>& shared) {
  constexpr timespec kLongestWait{.tv_sec = 10};
  pthread_setname_np(pthread_self(), "pagelend-bell");
  JobPage& page = shared->page;
  robust_list entry{};
  robust_list_head list{.list = {&entry},
                        .futex_offset = reinterpret_cast<intptr_t>(&page.listener) -
                                        reinterpret_cast<intptr_t>(&entry)};
  entry.next = &list.list;
  syscall(SYS_set_robust_list, &list, sizeof list);
  page.listener = gettid();
  while (!shared->is_over) {
    syscall(SYS_futex, &page.bell, FUTEX_WAIT, 0, &kLongestWait);
    if (page.bell.exchange(0) != 0) eventfd_write(shared->rung.get(), 1);
  }
  syscall(SYS_set_robust_list, nullptr, sizeof list);
}

}  // namespace pagelend::reads
