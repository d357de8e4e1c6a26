#pragma once

#include <sys/types.h>

#include "volume/nbd/stream.h"
#include "volume/volume.h"

namespace pagelend::nbd {

/// What a URI calls a volume. A client may leave the id out, and 0 stands for one that is not
/// known.
std::string export_name(const std::string& name, uint64_t volume_id);

/// The volumes that clients can ask for.
class Exports {
 public:
  /// Null, with a message for the client, if the user cannot have it.
  using Opened = std::function<void(std::shared_ptr<volume::Volume>, const std::string& error)>;

  virtual ~Exports() = default;
  virtual std::vector<std::string> names(uid_t user) const = 0;
  /// Calls `done` once, perhaps before returning.
  virtual void open(const std::string& name, uid_t user, Opened done) = 0;
  /// Whether the volume lacks writes that were answered.
  virtual bool has_lost_writes(const std::string& /*name*/) const { return false; }
};

/// What a handshake settles.
struct Terms {
  std::shared_ptr<volume::Volume> volume;
  bool structured_replies = false;
  bool block_status = false;
  /// As in Exports. The connection's first FLUSH that would succeed fails if it is set.
  bool has_lost_writes = false;
};

/// The server's side of the fixed newstyle negotiation.
class Handshake {
 public:
  static constexpr size_t kMaxOptionBytes = size_t{16} << 10U;

  /// Calls `wake` when `step` may get further for another reason than input.
  Handshake(Stream& stream, Exports& exports, uid_t user, std::function<void()> wake);

  /// Handles one message. False if it has to wait.
  bool step();
  /// The connection must be closed.
  bool ended() const { return state_ == State::ended; }
  /// Null until transmission begins.
  const Terms* agreed() const { return terms_.volume ? &terms_ : nullptr; }

 private:
  enum class State : uint8_t { client_flags, options, skipping, opening, ended };

  bool take_client_flags();
  bool take_option();
  bool skip_option();
  void handle(Bytes data);
  void list();
  void info(Bytes data);
  void meta_context(Bytes data);
  void open(std::string_view name);
  void describe(const volume::Volume& volume);
  void reply(OptionReply type, const Message& data = {});
  void refuse(OptionReply type, std::string_view why) { reply(type, message(why)); }

  Stream& stream_;
  Exports& exports_;
  uid_t user_;
  std::function<void()> wake_;
  State state_ = State::client_flags;
  bool pad_with_zeros_ = true;
  Option option_{};
  size_t to_skip_ = 0;
  /// The export for which the client has selected the allocation context.
  std::optional<std::string> context_for_;
  Terms terms_;
  Lifetime lifetime_;
};

}  // namespace pagelend::nbd
