#include "volume/nbd/handshake.h"

#include <fmt/core.h>

namespace pagelend::nbd {
namespace {

constexpr size_t kOptionHeaderBytes = 16;
constexpr size_t kPaddingBytes = 124;

}  // namespace

std::string export_name(const std::string& name, uint64_t volume_id) {
  return volume_id == 0 ? name : fmt::format("{}@{:016x}", name, volume_id);
}

Handshake::Handshake(Stream& stream, Exports& exports, uid_t user, std::function<void()> wake)
    : stream_(stream), exports_(exports), user_(user), wake_(std::move(wake)) {
  stream_.send(message(kGreetingMagic, kOptionMagic, uint16_t{kFixedNewstyle | kNoZeroes}));
}

bool Handshake::step() {
  // A client sends an option only after the last reply, so this bounds the output.
  if (stream_.queued_pieces() > 0 || agreed() != nullptr) return false;
  switch (state_) {
    case State::client_flags:
      return take_client_flags();
    case State::options:
      return take_option();
    case State::skipping:
      return skip_option();
    default:
      return false;
  }
}

bool Handshake::take_client_flags() {
  uint32_t flags = 0;
  std::optional<Bytes> in = stream_.peek(sizeof flags);
  if (!in || !take(*in, flags)) return false;
  stream_.consume(sizeof flags);
  pad_with_zeros_ = (flags & kNoZeroes) == 0;
  state_ = (flags & ~uint32_t{kFixedNewstyle | kNoZeroes}) == 0 ? State::options : State::ended;
  return true;
}

bool Handshake::take_option() {
  uint64_t magic = 0;
  uint32_t length = 0;
  std::optional<Bytes> in = stream_.peek(kOptionHeaderBytes);
  if (!in || !take(*in, magic, option_, length)) return false;
  if (magic != kOptionMagic || length > kMaxOptionBytes) {
    stream_.consume(kOptionHeaderBytes);
    to_skip_ = length;
    const bool hopeless =
        magic != kOptionMagic || option_ == Option::export_name || length > kMaxPayloadBytes;
    state_ = hopeless ? State::ended : State::skipping;
    return true;
  }
  in = stream_.peek(kOptionHeaderBytes + length);
  if (!in) return false;
  handle(in->subspan(kOptionHeaderBytes));
  stream_.consume(in->size());
  return true;
}

bool Handshake::skip_option() {
  const size_t bytes = std::min(to_skip_, kMaxOptionBytes);
  if (!stream_.peek(bytes)) return false;
  stream_.consume(bytes);
  to_skip_ -= bytes;
  if (to_skip_ > 0) return true;
  if (option_ == Option::set_meta_context) context_for_.reset();
  refuse(OptionReply::too_big, "the option is too long");
  state_ = State::options;
  return true;
}

void Handshake::handle(Bytes data) {
  if ((option_ == Option::list || option_ == Option::structured_reply) && !data.empty()) {
    refuse(OptionReply::invalid, "this option takes no data");
    return;
  }
  switch (option_) {
    case Option::export_name:
      open({reinterpret_cast<const char*>(data.data()), data.size()});
      break;
    case Option::abort:
      reply(OptionReply::ack);
      state_ = State::ended;
      break;
    case Option::list:
      list();
      break;
    case Option::info:
    case Option::go:
      info(data);
      break;
    case Option::structured_reply:
      terms_.structured_replies = true;
      reply(OptionReply::ack);
      break;
    case Option::list_meta_context:
    case Option::set_meta_context:
      meta_context(data);
      break;
    default:
      refuse(OptionReply::unsupported, "this option is not supported");
  }
}

void Handshake::list() {
  for (const std::string& name : exports_.names(user_)) {
    reply(OptionReply::server, message(static_cast<uint32_t>(name.size()), name));
  }
  reply(OptionReply::ack);
}

void Handshake::info(Bytes data) {
  std::string_view name;
  uint16_t requests = 0;
  if (take(data, name, requests) && data.size() == requests * sizeof(Info)) {
    open(name);
  } else {
    refuse(OptionReply::invalid, "the option is malformed");
  }
}

void Handshake::meta_context(Bytes data) {
  const bool selecting = option_ == Option::set_meta_context;
  if (selecting) context_for_.reset();
  std::string_view name;
  uint32_t queries = 0;
  bool valid = terms_.structured_replies && take(data, name, queries);
  bool matched = !selecting && queries == 0;
  for (std::string_view query; valid && queries > 0; --queries) {
    valid = take(data, query);
    matched = matched || query == kAllocationContext || (!selecting && query == "base:");
  }
  if (!valid || !data.empty()) {
    refuse(OptionReply::invalid, "the option is malformed, or needs structured replies first");
    return;
  }
  if (matched) {
    if (selecting) context_for_ = name;
    reply(OptionReply::meta_context,
          message(selecting ? kAllocationContextId : 0, kAllocationContext));
  }
  reply(OptionReply::ack);
}

// The client has the one fact that an old snapshot lacks: which volume of that name it means.
void Handshake::open(std::string_view name) {
  state_ = State::opening;
  const bool block_status = context_for_ == name;
  const std::string asked(name.substr(0, name.find('@')));
  exports_.open(asked, user_,
                lifetime_.guard([this, block_status, asked, whole = std::string(name)](
                                    std::shared_ptr<volume::Volume> volume, std::string error) {
                  state_ = State::options;
                  if (volume && whole != asked &&
                      whole != export_name(asked, volume->log().root().volume_id)) {
                    volume = nullptr;
                    error = fmt::format("this node's volume {} is not the one that the URI names",
                                        asked);
                  }
                  if (volume) {
                    describe(*volume);
                    terms_.block_status = block_status;
                    terms_.has_lost_writes = exports_.has_lost_writes(asked);
                    if (option_ != Option::info) terms_.volume = std::move(volume);
                  } else if (option_ == Option::export_name) {
                    state_ = State::ended;
                  } else {
                    refuse(OptionReply::unknown_export, error);
                  }
                  wake_();
                }));
}

void Handshake::describe(const volume::Volume& volume) {
  const uint64_t size = volume.log().size_bytes();
  uint16_t flags = kHasFlags | kSendFlush | kSendFua | kSendTrim | kSendWriteZeroes |
                   kCanMultiConn | kSendFastZero;
  if (!volume.log().read_only().empty()) flags |= kReadOnly;
  if (option_ == Option::export_name) {
    stream_.send(message(size, flags, Message(pad_with_zeros_ ? kPaddingBytes : 0)));
    return;
  }
  reply(OptionReply::info, message(Info::export_size, size, flags));
  reply(OptionReply::info,
        message(Info::block_size, uint32_t{1}, uint32_t{kPageBytes}, kMaxPayloadBytes));
  reply(OptionReply::ack);
}

void Handshake::reply(OptionReply type, const Message& data) {
  stream_.send(message(kOptionReplyMagic, option_, type, static_cast<uint32_t>(data.size()), data));
}

}  // namespace pagelend::nbd
