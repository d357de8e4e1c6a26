#pragma once

#include <linux/limits.h>

#include "agent/attaching/link.h"
#include "agent/process.h"

namespace pagelend::agent {

/// Shows the node a file, and the seal beside it if there is one, and gives the node's answer. The
/// job opens both, since a file server may admit the user and refuse the daemon. If the kernel's
/// mapping stays, the node sets `unpaid_bytes` aside for it.
Link::Received offer(const Session& session, size_t unpaid_bytes, job::OfferedPart part, int fd);

/// The path by which its file can be opened anew.
std::array<char, 40> name_in_proc(int fd);

using SealPath = std::array<char, PATH_MAX + 32>;
/// Opens the seal beside the file, or gives a negative errno.
long open_seal(int fd, SealPath& room);
/// Whether the file is named as an index, or something lies where its seal would. Only the node can
/// tell if it is an index. This takes no descriptor.
bool is_named_or_sealed(const Session& session, int fd);
/// The same, with the path on the stack.
bool is_named_or_sealed(int fd);

/// `why` follows the file's path in the message.
[[noreturn]] void end_job_about(int fd, std::string_view why);

/// Closing any descriptor of such a file could end the program's record locks on it.
bool is_locked(int fd);
/// Call it before the program takes one.
void before_record_lock();

/// While it lasts, the program's first record lock waits.
class LocksKeptOut {
 public:
  LocksKeptOut();
  LocksKeptOut(const LocksKeptOut&) = delete;
  LocksKeptOut& operator=(const LocksKeptOut&) = delete;
  ~LocksKeptOut();

  /// Whether closing another descriptor of this file would end no lock.
  static bool may_close_twin_of(int fd);

 private:
  /// A child of vfork has locks of its own.
  bool counts_;
};

}  // namespace pagelend::agent
