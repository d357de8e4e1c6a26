#pragma once

// What a job and its node say to each other on the job socket. A running job keeps its agent when
// the daemon is upgraded, so a new kProtocolVersion needs a new kept::kFormat too.

#include <sys/socket.h>

#include <array>
#include <compare>
#include <cstddef>
#include <cstdint>
#include <cstring>

namespace pagelend::job {

inline constexpr const char* kSocketName = "jobs.sock";
/// Holds the job's token, in hexadecimal, in the environment of each of its processes.
inline constexpr const char* kTokenVariable = "PAGELEND_JOB";
inline constexpr uint32_t kProtocolVersion = 8;
/// A daemon that dies leaves a request unanswered, which is then made again for the next one.
inline constexpr int kMaxAttempts = 16;
inline constexpr size_t kMaxTextBytes = 32768;
/// The exit status of a job that pagelend could not start, or had to end.
inline constexpr int kFailureStatus = 125;

/// The `number` of a refusal that says nothing about the job, since the node has not looked at it.
inline constexpr uint64_t kNodeIsFull = 1;

/// The `number` of the `want_device` with which a program starts.
inline constexpr uint64_t kNewProgram = 1;

/// The `number` of the answer to `want_device` if the job has no room for more programs that are
/// too small to be attached.
inline constexpr uint64_t kAttachAtOnce = 2;

/// The `number` of that answer if the job must be ended for kMemoryKill.
inline constexpr uint64_t kHasMemoryKill = 3;
inline constexpr const char* kMemoryKill =
    "the kernel has killed a process in its cgroup for lack of memory";

/// Added to the `number` of an offer if the user has named the file as an index.
inline constexpr uint64_t kNamedIndex = 1;

/// The text of an offer.
struct OfferedPart {
  uint64_t offset = 0;
  uint64_t bytes = 0;
  /// The process cannot have this mapping paged.
  uint64_t needs_copy = 0;
  /// Of the seal under which the process has opened the file, or zeros.
  std::array<std::byte, 32> fingerprint{};
};

/// What becomes of an offered file.
enum class Mapping : uint8_t {
  own_pages,
  kernels,  ///< It is no index. Call::Kind::leave_file follows.
  image,
  copy,  ///< A checked copy of the part comes with the answer. Call::Kind::leave_file follows.
  /// It is no index, and no memory is set aside for it.
  unpaid,
};

/// The names of the memfds with checked copies of an index, by whether they reach its end.
inline constexpr const char* kCopyToEndName = "pagelend-copy";
inline constexpr const char* kPartialCopyName = "pagelend-part";

/// Whoever knows it belongs to the job.
struct Token {
  uint64_t high = 0;
  uint64_t low = 0;
  auto operator<=>(const Token&) const = default;
};

enum class Kind : uint32_t {
  // Between `pagelend run`, or its keeper, and the node. The job ends with the connection.
  /// `number` is the job's cap in bytes, or 0. The text is for JobFacts, and after a zero byte has
  /// the job's OptionRules. Answered by `accepted`, with the token.
  start,
  /// Keep this userfaultfd open, under `process`, until the job's processes are dead. `number` is
  /// one more than its lane's.
  hold,
  let_go,  ///< That process is gone.
  finish,  ///< The command has exited, leaving others if `number` is 1. Answered by `report`.
  report,  ///< The text is JSON.

  // From an agent, each with the job's token.
  /// Answered by `accepted`, with /dev/userfaultfd if there is one, and with `process` 1 if the
  /// user has named indexes for the job. A task of Slurm's gives the id
  /// of its Slurm job as text, and is refused if it has the token from another's environment.
  want_device,
  join,        ///< A new program: its userfaultfd, and its doorbell in `number`.
  join_raw,    ///< The same, for a program that makes memory system calls of its own.
  claim,       ///< A forked child, by the `process` that its doorbell showed.
  offer_seal,  ///< The seal of the file that follows on this connection. It has no answer.
  /// A descriptor for the process's next Call::Kind::map_file, of `number` bytes, plus kNamedIndex.
  /// The text is an OfferedPart, and the answer's `number` is a Mapping.
  offer_file,
  /// Answered with the part of the offered file's image that has byte `number`: its descriptor, the
  /// offset there in `process`, and in `number` how much follows.
  want_image,
  note,  ///< The text goes into the job's report.

  // On the connection of `join` or `claim`, which the agent's thread keeps.
  userfaultfd,  ///< The first answer to `claim`.
  control,      ///< The memory that holds the Control block, and the number of the process.
  evict,        ///< Carry out `number` orders, from order `process` on. Answered by `done`.
  give_back,    ///< Map this file where the first `number` orders say. Answered by `done`.
  done,
  read_events,   ///< The agent has ended a turn that the node has waited for.
  unsupervised,  ///< `pagelend run` has exited, so the agent itself must say why it kills.

  accepted,
  refused,  ///< The text says why. To `pagelend run` it means that the job has been ended.

  /// From an agent's thread, whose id is `process`: a new userfaultfd for the page at `number`.
  /// Answered by `accepted`, with the socket in which the job's userfaultfds are parked.
  fork_latch,
  /// From an agent, with the token: the job must be ended, and the text says why.
  end_job,
  /// Follows `control`, with the socket of the agent's Lifeline.
  lifeline,
  // To an agent's thread, about lines. Each is answered by `lines_mapped`.
  map_seats,
  map_window,
  map_stub,      ///< Fresh memory for code, at `number`.
  set_patch,     ///< The window's patch of this `number`.
  unmap_window,  ///< It takes the patches out first.
  /// `number` is where lines::Layout starts, or 0 for a refusal. Stubs call the code at `process`.
  lines_mapped,
  /// From a daemon that has taken the job over, and may have missed any message. The keeper says
  /// `finish` again if it has. An agent gives up its lines, and answers with the same `number`.
  resume,
  /// Never sent: it stands for a wait in which nothing came.
  idle,

  // Between `pagelend run` and its keeper, which also passes on `refused` and `report`, and ends
  // with
  // `done`, whose `number` is 1 if it stays.
  exited,  ///< `number` is the command's status, as from waitpid.

  /// From an agent, or from root without a job. Answered by two `accepted`, with a reads::JobPage
  /// and
  /// with reads::Lanes.
  want_reads,
  /// To the keeper, which passes it on: a sentence for the job's standard error.
  warning,

  preload,  ///< From `pagelend preload`, without a token: see PreloadStep.

  // To an agent's thread, about the scout of this `number`. They have no answer here.
  start_runner,  ///< With the socket of ahead::RunnerHello.
  end_runner,

  // From a reader, each with a descriptor. `process` is its Lanes::id, and `number` a
  // reads::Showing.
  show_seal,  ///< It has no answer.
  show_file,  ///< Answered by `accepted`, and then in the lane.

  /// From an agent: a process of the job can read files where no hook sees it. Answered by
  /// `accepted`. The `report` then has kUnseenReadsKey.
  unseen_reads,

  /// To an agent's thread, with /dev/userfaultfd if there is one: make `number` lanes. Answered by
  /// a
  /// `lane` for each, whose anchor is the page at `process`, or by one without a descriptor.
  want_lanes,
  /// Also follows `control` for each lane that a forked child has, with its `number`.
  lane,
};

inline constexpr const char* kUnseenReadsKey = "has_unseen_reads";

/// One datagram starts with this. Text may follow it, and one descriptor may come with it.
struct Message {
  Kind kind = Kind::refused;
  uint32_t version = kProtocolVersion;
  Token token;
  uint64_t process = 0;
  uint64_t number = 0;
};

/// The arguments of one sendmsg or recvmsg.
class Datagram {
 public:
  Datagram(auto& message, char* text, size_t text_bytes) {
    parts_[0] = {&message, sizeof message};
    parts_[1] = {text, text_bytes};
    header_.msg_iov = parts_;
    header_.msg_iovlen = 2;
  }
  Datagram(const Datagram&) = delete;
  Datagram& operator=(const Datagram&) = delete;

  /// `fd` is negative for none.
  msghdr* to_send(int fd) {
    if (fd < 0) return &header_;
    cmsghdr* rights = CMSG_FIRSTHDR(to_receive());
    rights->cmsg_len = CMSG_LEN(sizeof fd);
    rights->cmsg_level = SOL_SOCKET;
    rights->cmsg_type = SCM_RIGHTS;
    std::memcpy(CMSG_DATA(rights), &fd, sizeof fd);
    return &header_;
  }

  /// Has room for exactly one descriptor, or for none, so the kernel drops any others.
  msghdr* to_receive(bool takes_fd = true) {
    header_.msg_control = rights_;
    header_.msg_controllen = takes_fd ? CMSG_LEN(sizeof(int)) : 0;
    return &header_;
  }

  /// After a successful recvmsg. Negative for none.
  int received_fd() const {
    int fd = -1;
    const cmsghdr* rights = CMSG_FIRSTHDR(&header_);
    if (rights != nullptr && rights->cmsg_type == SCM_RIGHTS &&
        rights->cmsg_len == CMSG_LEN(sizeof fd)) {
      std::memcpy(&fd, CMSG_DATA(rights), sizeof fd);
    }
    return fd;
  }

 private:
  iovec parts_[2] = {};
  alignas(cmsghdr) char rights_[CMSG_SPACE(sizeof(int))] = {};
  msghdr header_{};
};

}  // namespace pagelend::job
