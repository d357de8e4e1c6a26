#include "agent/attaching/link.h"
#include "agent/files/named_indexes.h"

#include <poll.h>
#include <unistd.h>

#include <charconv>
#include <ranges>

#include "abi/names.h"
#include "abi/slurm_command.h"
#include "agent/attaching/environment.h"
#include "agent/attaching/passage.h"
#include "agent/base/apart.h"
#include "agent/hooks/grant.h"
#include "agent/process.h"

namespace pagelend::agent {
namespace {

template <size_t kBytes>
bool copy_entry(char (&to)[kBytes], const char* entry) {
  if (entry == nullptr || std::strlen(entry) >= kBytes) return false;
  std::memcpy(to, entry, std::strlen(entry) + 1);
  return true;
}

// The path is empty without a passage.
sockaddr_un address_in_passage() {
  sockaddr_un address{.sun_family = AF_UNIX};
  if (const int fd = passage_to_node(); fd >= 0) {
    std::to_chars(stpcpy(address.sun_path, "/proc/thread-self/fd/"), std::end(address.sun_path),
                  fd);
  }
  return address;
}

bool connect_to(long socket, const sockaddr_un& address) {
  long result = -EINTR;
  while (*address.sun_path != '\0' && result == -EINTR) {
    result = sys(SYS_connect, socket, &address, sizeof address);
  }
  return result == 0;
}

uint64_t hexadecimal(const char* digits) {
  uint64_t value = 0;
  std::from_chars(digits, digits + 16, value, 16);
  return value;
}

job::Variables short_entries_of(char** environment) {
  constexpr size_t kMaxBytes = 32;
  job::Variables text{};
  for (char* end = text.data(); *environment != nullptr; ++environment) {
    const std::string_view entry = *environment;
    if (entry.starts_with("PAGELEND_") && entry.size() < kMaxBytes &&
        end + kMaxBytes < &text.back())
      end = std::ranges::copy(entry, end).out + 1;
  }
  return text;
}

// Empty unless Slurm has started this very process.
std::string_view slurm_job_of_task(char** environment) {
  constexpr size_t kMaxBytes = 20;
  const std::string_view task = value_of(find_entry(environment, "SLURM_TASK_PID"));
  long process = 0;
  std::from_chars(task.begin(), task.end(), process);
  if (process != sys(SYS_getpid)) return {};
  const char* told = find_entry(environment, slurm::kJobVariable);
  const char* job = value_of(told != nullptr ? told : find_entry(environment, "SLURM_JOB_ID"));
  return {job, strnlen(job, kMaxBytes)};
}

constinit std::atomic<bool> awaits_end_of_job = false;

// A node without room for the connection has not heard whose it is. Its refusal comes after the
// news that the request was left unread. The process has no further use for its own descriptors.
void ask_to_end_job(std::string_view reason) {
  constexpr timespec kPause{.tv_nsec = 50'000'000};
  const long spare = sys(SYS_socket, AF_UNIX, SOCK_SEQPACKET, 0);
  sys(SYS_close, spare == -EMFILE ? STDIN_FILENO : spare);
  const auto ask = [reason](const Link& link) {
    link.send({.kind = job::Kind::end_job}, -1, reason);
    const Link::Received answer = link.receive();
    return answer.is_lost ? link.receive() : answer;
  };
  Link::Received answer = ask_node(ask);
  for (; answer.message.number == job::kNodeIsFull; answer = ask_node(ask))
    sys(SYS_nanosleep, &kPause, nullptr);
  if (answer.is_lost && has_passage() && !can_reach_node()) {
    char text[400] = {};
    std::ranges::copy(reason | std::views::take(sizeof text - 1), text);
    say_to_job({"the job must end: ", text});
    end_job_by_doorbell();
  }
  // The others are stopped before any is killed, and must not see this one go first.
  constexpr timespec kUntilKilled{.tv_sec = 5};
  const bool is_attached = process != nullptr && process->control != nullptr;
  if (!answer.is_lost || is_attached) sys(SYS_nanosleep, &kUntilKilled, nullptr);
  if (awaits_end_of_job) await_end_of_job();
}

}  // namespace

constinit Membership membership{};

sockaddr_un node_address() {
  sockaddr_un address{.sun_family = AF_UNIX};
  stpcpy(stpcpy(stpcpy(address.sun_path, value_of(membership.run_dir_entry)), "/"),
         job::kSocketName);
  return address;
}

bool can_reach_node() {
  return sys(SYS_access, address_in_passage().sun_path, F_OK) == 0 ||
         sys(SYS_access, node_address().sun_path, F_OK) == 0;
}

bool names_job(const char* entry) { return *value_of(entry) != '\0'; }

// The entry stays in its place, since some runtimes find the kernel's vector by counting entries.
void leave_job(char** environment) {
  membership.token = {};
  *const_cast<char*>(value_of(find_entry(environment, job::kTokenVariable))) = '\0';
}

bool confirm_job(char** environment, int& device) {
  const Link::Received received = ask_node([environment](const Link& link) {
    link.send({.kind = job::Kind::want_device, .number = job::kNewProgram}, -1,
              slurm_job_of_task(environment));
    return link.receive();
  });
  const job::Message& answer = received.message;
  if (answer.number == job::kHasMemoryKill) end_job(job::kMemoryKill);
  device = received.fd;
  membership.attaches_at_once = answer.number == job::kAttachAtOnce;
  // A full node has not looked at the job.
  membership.has_own_indexes =
      answer.process != 0 || (answer.number == job::kNodeIsFull && *named_indexes() != '\0');
  if (answer.kind == job::Kind::accepted || answer.number == job::kNodeIsFull) return true;
  leave_job(environment);
  return false;
}

void after_child_is_killed() {
  if (!membership.has_job() || !may_open_files()) return;
  try_apart([] {
    const Link::Received answer = ask_node([](const Link& link) {
      link.send({.kind = job::Kind::want_device});
      return link.receive(false);
    });
    if (answer.message.number == job::kHasMemoryKill) end_job(job::kMemoryKill);
  });
}

bool Membership::read(char** environment) {
  if (!names_job(find_entry(environment, job::kTokenVariable))) return false;
  if (!copy_entry(run_dir_entry, find_entry(environment, kRunDirVariable)) ||
      !copy_entry(token_entry, find_entry(environment, job::kTokenVariable))) {
    return false;
  }
  const std::string_view given = value_of(find_entry(environment, kErrorsVariable));
  if (given.size() < errors.size()) std::ranges::copy(given, errors.data());
  variables = short_entries_of(environment);
  token = {hexadecimal(value_of(token_entry)), hexadecimal(value_of(token_entry) + 16)};
  return true;
}

Link::Link() : socket_(sys(SYS_socket, AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0)) {
  if (!connect_to(socket_, address_in_passage())) connect_to(socket_, node_address());
}

Link::~Link() { sys(SYS_close, socket_); }

void Link::send(job::Message message, int fd, std::string_view text) const {
  message.token = membership.token;
  job::Datagram datagram(message, const_cast<char*>(text.data()), text.size());
  long sent = 0;
  do {
    sent = sys(SYS_sendmsg, socket_, datagram.to_send(fd), MSG_NOSIGNAL);
  } while (sent == -EINTR);
  if (failed(sent)) sys(SYS_shutdown, socket_, SHUT_RDWR);
}

void Link::limit_waits(long seconds) const {
  const timeval limit{.tv_sec = seconds};
  sys(SYS_setsockopt, socket_, SOL_SOCKET, SO_RCVTIMEO, &limit, sizeof limit);
}

Link::Received Link::receive(bool takes_fd) const {
  Received received;
  job::Datagram datagram(received.message, received.text, sizeof received.text - 1);
  long bytes = 0;
  msghdr* header = nullptr;
  do {
    header = datagram.to_receive(takes_fd);
    bytes = sys(SYS_recvmsg, socket_, header, MSG_CMSG_CLOEXEC);
  } while (bytes == -EINTR);
  if (bytes == -EAGAIN) return {.message = {.kind = job::Kind::idle}};
  if (bytes < static_cast<long>(sizeof received.message)) {
    return {.text = "the node's daemon cannot be reached", .is_lost = true};
  }
  received.fd = datagram.received_fd();
  if (received.fd < 0 && (header->msg_flags & MSG_CTRUNC) != 0) received.fd = kDroppedFd;
  return received;
}

bool Link::is_broken() const {
  pollfd hung_up{.fd = static_cast<int>(socket_), .events = POLLRDHUP};
  return sys(SYS_poll, &hung_up, 1, 0) > 0;
}

bool say_to_job(std::initializer_list<const char*> parts, int fd) {
  const bool is_jobs = membership.errors[0] != '\0' && identity_of(fd) == membership.errors;
  if (is_jobs) say(parts, fd);
  return is_jobs;
}

void warn(const char* subject, std::string_view text, const char* more) {
  // The node keeps 400 bytes of a note.
  char line[400] = {};
  char* end = line;
  const auto add = [&](std::string_view part) {
    const size_t room = std::end(line) - 1 - kUnsaidEnd.size() - end;
    end = std::ranges::copy(part | std::views::take(room), end).out;
  };
  add({subject, strnlen(subject, 200)});
  add(text);
  add(more);
  if (!say_to_job({line})) std::ranges::copy(kUnsaidEnd, end);
  note(line);
}

void tell_of_unseen_reads() {
  static constinit std::atomic<bool> has_told = false;
  if (has_told || *named_indexes() == '\0') return;
  try_apart([] {
    const Link::Received answer = ask_node([](const Link& link) {
      link.send({.kind = job::Kind::unseen_reads});
      return link.receive();
    });
    // Any other refusal says that the job is over.
    has_told = !answer.is_lost && answer.message.number != job::kNodeIsFull;
  });
  if (!has_told && membership.has_own_indexes)
    end_job("a process may read its indexes unchecked, and could not tell the node");
}

void warn_unpaged(const char* path, const char* reason) {
  tell_of_unseen_reads();
  warn(path, kUnpagedStart, reason);
}

// The userfaultfd stays open, so no thread sees zeros in place of a page.
void await_end_of_job() {
  awaits_end_of_job = true;
  for (;;) sys(SYS_pause);
}

void end_job(std::string_view reason) {
  ask_to_end_job(reason);
  kill_self();
}

void end_job_of_unpageable(const char* reason, int errors) {
  char text[300] = "a process cannot be paged: ";
  const size_t start = std::strlen(text);
  std::memcpy(text + start, reason, strnlen(reason, sizeof text - start - 1));
  say_to_job({"this process cannot be paged: ", reason}, errors);
  ask_to_end_job(text);
}

void note(std::string_view text) {
  try_apart([text] {
    const Link link;
    link.send({.kind = job::Kind::note}, -1, text);
    link.receive();
  });
}

}  // namespace pagelend::agent
