#pragma once

#include "os/fd.h"

namespace pagelend {

/// A second socket at a node's port. The kernel puts datagrams of Envelope::Kind::fetch there, and
/// leaves all others in the first. It may err: it joins a sender's packets before it chooses.
/// Each arrival wakes one of the threads that wait in a read, which gives up after 50 ms.
class FetchSocket {
 public:
  /// Throws std::system_error.
  explicit FetchSocket(const Fd& first);

  int fd() const { return fd_.get(); }
  void set_dscp(int dscp) const;
  /// Without it, nothing more arrives here. False if the kernel has no memory for the filter.
  bool set_steering(bool steers);
  /// From now on, reads give an empty packet at once.
  void shut_down() const;

 private:
  Fd fd_;
};

}  // namespace pagelend
