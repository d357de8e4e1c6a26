#pragma once

#include <sys/un.h>

#include <string_view>

#include "abi/control.h"
#include "abi/protocol.h"
#include "abi/say.h"

namespace pagelend::agent {

/// What ties a process to its job. It is read from the environment once, and inherited by fork.
struct Membership {
  /// False if the environment names no job.
  bool read(char** environment);
  bool has_job() const { return token != job::Token{}; }

  job::Token token;
  /// Whole entries of the environment, as "NAME=value".
  char run_dir_entry[96];
  char token_entry[48];
  /// Of the job's standard error. It is empty if that is not known.
  FileIdentity errors;
  job::Variables variables;
  /// See job::kAttachAtOnce.
  bool attaches_at_once;
  /// The user has named indexes for the job, and not only the site.
  bool has_own_indexes;
};
extern constinit Membership membership;  // NOLINT(*-dynamic-static-initializers)

/// The node's job socket, by its path outside any container.
sockaddr_un node_address();
/// Whether the process's root has a way to that socket.
bool can_reach_node();

/// Whether this entry for job::kTokenVariable, which may be null, has a value.
bool names_job(const char* entry);
/// Whether the node is there and knows the job. If not, the environment has outlived its job, as
/// one that sbatch has saved does, and it is changed so that it names none. Only the node's
/// log says so, since nothing tells what descriptor 2 is.
/// `device` is set to /dev/userfaultfd, for the caller to close, or to a negative number.
bool confirm_job(char** environment, int& device);
/// Ends the job if the kernel may have done that for lack of memory, so that a shell does not go on
/// with half of a pipeline's result. `confirm_job` does the same for a new program.
void after_child_is_killed();
/// Makes that change, so that the programs which this one starts do nothing about the job either.
void leave_job(char** environment);

/// A blocking connection to the node's job socket. Any thread may use one, the agent's included.
class Link {
 public:
  /// In place of a descriptor for which the process's limit has left no room.
  static constexpr int kDroppedFd = -2;

  struct Received {
    job::Message message;
    /// The receiver closes it. Negative for none.
    int fd = -1;
    char text[200] = {};
    /// The connection has broken. A new one waits for the next daemon, if one may come.
    bool is_lost = false;
  };

  Link();
  Link(const Link&) = delete;
  Link& operator=(const Link&) = delete;
  ~Link();

  /// Adds the job's token. A failure shows in `receive`.
  void send(job::Message message, int fd = -1, std::string_view text = {}) const;
  /// From now on `receive` gives Kind::idle if nothing has come for this long.
  void limit_waits(long seconds) const;
  /// A broken connection reads as a refusal. Without `takes_fd`, the kernel drops any descriptor.
  Received receive(bool takes_fd = true) const;
  /// Whether the node has closed it, or died. It never waits.
  bool is_broken() const;

 private:
  long socket_;
};

/// Has `ask` make a request on a new link and give the answer, again if that is lost.
template <class Ask>
Link::Received ask_node(Ask ask) {
  for (int attempt = 1;; ++attempt) {
    const Link::Received answer = ask(Link());
    if (!answer.is_lost || attempt == job::kMaxAttempts) return answer;
  }
}

/// Has the node end the whole job. `reason` is a clause about the job.
[[noreturn]] void end_job(std::string_view reason);
/// For the agent's thread, once the node has gone or has ended the job. A process that died by
/// itself would pass for a finished stage, so it waits for whoever ends all of the job.
[[noreturn]] void await_end_of_job();
/// The same for a process that is about to end, and must not do so alone: the next stage would take
/// that for the end of its input. `errors` is its standard error.
void end_job_of_unpageable(const char* reason, int errors = 2);
/// Says it only if the descriptor is the job's standard error.
bool say_to_job(std::initializer_list<const char*> parts, int fd = 2);
/// Puts a line into the job's report.
void note(std::string_view text);
/// The same for `subject` and then `text`, which the job's standard error shows too.
void warn(const char* subject, std::string_view text, const char* more = "");
/// Call it before the process, or a program that it starts, can read a file where no hook sees it.
/// `pagelend run` then checks the job's named indexes itself.
void tell_of_unseen_reads();
inline constexpr const char* kUnpagedStart = " runs outside the node's memory limit: ";
/// Warns that the program is not paged, since it will have no hooks.
void warn_unpaged(const char* path, const char* reason);

}  // namespace pagelend::agent
