#pragma once

#include <optional>

#include "agent/files/seal_check.h"
#include "agent/hooks/signals.h"
#include "files/reads/client.h"

namespace pagelend::agent {

/// One of the process's streams to the node's reads::Server, which this thread has while the object
/// lasts. Streams stay open, under high numbers, so that a read takes no number that another thread
/// may want. Block signals first.
class ReadLane {
 public:
  /// It prefers the stream whose last read has ended there.
  ReadLane(reads::Handle handle, uint64_t offset, reads::Client::Waiter& waiter);
  ReadLane(const ReadLane&) = delete;
  ReadLane& operator=(const ReadLane&) = delete;
  ~ReadLane();

  /// Null while the node is away.
  reads::Client* client();
  bool is_connected() const;
  /// False if the program has closed or replaced it, so that the last bytes may be anybody's.
  bool has_kept_its_socket();
  void disconnect();
  void ended_at(reads::Handle handle, uint64_t offset);
  SealCheck& seal_check();

  /// The node then closes the files that they have opened.
  static void disconnect_idle();
  /// For a forked child, before any of its threads has a lane.
  static void forget_parents();

  struct State;

 private:
  State& state_;
  reads::Client::Waiter& waiter_;
};

/// The program may close or replace these descriptors while the object lasts. A read that is using
/// one of them gives it up first, or else it would go on with whatever gets the number next.
class LanesAside {
 public:
  LanesAside(unsigned first, unsigned last);
  LanesAside(const LanesAside&) = delete;
  LanesAside& operator=(const LanesAside&) = delete;
  ~LanesAside();

  static bool is_needed_to_close(int fd);

 private:
  std::optional<SignalsBlocked> blocked_;
};

}  // namespace pagelend::agent
