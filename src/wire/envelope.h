#pragma once

#include <optional>
#include <unordered_map>

#include "core/base/brief_lock.h"
#include "core/base/router.h"
#include "wire/counters.h"
#include "wire/key_file.h"
#include "wire/replay_window.h"

namespace pagelend {

/// The first byte of every datagram. Nodes of different versions ignore each other.
inline constexpr uint8_t kProtocolVersion = 6;

/// Puts messages into datagrams and takes them out again: encrypted, authenticated, bound to both
/// boots and accepted once. docs/reference/security.md has the format. It does no I/O, and
/// threads may share it.
class Envelope {
 public:
  enum class Kind : uint8_t {
    message,
    /// Asks which boot has an address. The only kind that is not bound to the receiver's boot.
    who,
    /// Answers `who`.
    me,
    /// A message whose payload is encrypted with it. `open` gives it as a `message`.
    covered,
    /// A message that asks for pages or lines. `open` gives it as a `message` too.
    fetch,
  };

  struct Opened {
    Kind kind;
    Peer from;
    Bytes header;
    Bytes payload;
  };

  /// Once a boot has been silent while this many others spoke, only its last number is kept.
  static constexpr size_t kRememberedBoots = 16384;

  Envelope(const Peer& self, const KeyRing& keys, WireCounters& counters);
  void set_keys(const KeyRing& keys);
  /// Answers are to go there from now on.
  void move_to(const Address& address) { self_.address = address; }

  static size_t size_of(const Outgoing& message);
  /// `datagram` is `size_of(message)` long.
  void wrap(Kind kind, const BootId& to, const Outgoing& message, MutableBytes datagram);

  /// Whether it claims to be of that kind.
  static bool is_fetch(Bytes datagram);

  /// Decrypts in place. Whatever it rejects, it counts.
  std::optional<Opened> open(MutableBytes datagram);

  /// For threads that share it, and so its counters.
  void count(const WireCounters& more);
  WireCounters counters() const;

 private:
  struct ClusterKey {
    uint32_t id;
    Key key;
  };
  struct Correspondent {
    uint64_t last_sent = 0;
    ReplayWindow received;
    std::optional<ClusterKey> sends_with;
  };
  struct Schedule {
    explicit Schedule(const Key& key) : key(key), aead(key) {}
    Key key;
    Aead aead;
  };
  using Correspondents = std::unordered_map<BootId, Correspondent, Hash>;

  Aead& aead_for(const Key& key);
  Correspondent* find(const BootId& boot);
  Correspondent& remember(const BootId& boot);

  mutable BriefLock lock_;
  Peer self_;
  WireCounters& counters_;
  std::vector<ClusterKey> keys_;
  /// The nonce. It is never reset, so none repeats even if a key leaves the ring and returns.
  uint64_t sent_ = 0;
  Aead sending_{Key{}};
  /// Setting a key up costs more than a header does. Each key has one place here, by its first
  /// byte.
  std::array<std::optional<Schedule>, 256> receiving_;
  Correspondents recent_;
  Correspondents earlier_;
  /// The highest sequence number of each boot that has left those.
  std::unordered_map<BootId, uint64_t, Hash> retired_;
};

}  // namespace pagelend
