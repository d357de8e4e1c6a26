#pragma once

namespace pagelend::agent {

/// A socket to which the node never writes, and which closes when the node dies or drops the
/// process.
///
/// During a batch the agent's thread may wait in the kernel for the node to read an event or serve
/// a fault, or for a lock whose holder does. It cannot then see its link close, and only SIGKILL
/// ends that wait. So for that time the kernel is asked to send SIGKILL when the socket closes.
class Lifeline {
 public:
  explicit Lifeline(int socket);

  /// False if it has closed already.
  bool arm() const;
  void disarm() const;

 private:
  int socket_;
  long thread_;
};

}  // namespace pagelend::agent
