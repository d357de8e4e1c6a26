// An NBD client sends options and requests, well formed or not, and hangs up. The server must end
// the connection, and let go of the volume.
#include "fuzz/input.h"
#include "fuzz/surroundings.h"
#include "os/unix_socket.h"
#include "unit/store/rig.h"
#include "volume/nbd/server.h"

namespace pagelend::fuzz {
namespace {

using nbd::append;
using nbd::Message;

/// A larger request would only take longer.
constexpr uint64_t kVolumeBytes = 300 * kPageBytes + 1234;

class OneVolume : public nbd::Exports, Transport {
 public:
  explicit OneVolume(EventLoop& loop) : timers_(loop.timers()) {
    const auto file = std::make_shared<MemoryFile>();
    volume::create_contents(memory, disk, file, {.size_bytes = kVolumeBytes}, [=, this](auto) {
      volume::load_contents(memory, disk, file, file->size(), [this](auto contents, const auto&) {
        volume = std::make_shared<volume::Volume>(resources_, resident_, "v", std::move(contents));
      });
    });
    PL_CHECK(turn_until(loop, [this] { return volume != nullptr; }));
  }

  std::vector<std::string> names(uid_t /*user*/) const override { return {"v"}; }
  void open(const std::string& name, uid_t /*user*/, Opened done) override {
    done(name == "v" ? volume : nullptr, "no such volume");
  }

 private:
  void send(const Peer& /*to*/, const Outgoing& /*message*/) override {}

  Timers& timers_;

 public:
  Memory memory{timers_, 256, kPageBytes};
  MemoryDisk disk{timers_, *DiskModel::named("none")};

 private:
  FakeOwner owner_{memory};
  Random random_;
  Router router_{*this};
  Context context_{{}, timers_, random_, router_};
  ResidentSet resident_{context_, memory};
  volume::Resources resources_{timers_, memory, disk, owner_};

 public:
  std::shared_ptr<volume::Volume> volume;
};

void append_option(Message& out, nbd::Option option, Input& input) {
  const auto text = [&](std::string_view usual) {
    const std::string_view chosen = input.one_in(16) ? input.text(input.below(20)) : usual;
    return nbd::message(static_cast<uint32_t>(input.usually(chosen.size())), chosen);
  };
  Message data;
  if (option == nbd::Option::export_name) {
    append(data, std::string_view("v"));
  } else if (option == nbd::Option::go || option == nbd::Option::info) {
    append(data, text("v"));
    append(data, static_cast<uint16_t>(input.usually(0)));
  } else if (option == nbd::Option::set_meta_context || option == nbd::Option::list_meta_context) {
    append(data, text("v"));
    append(data, static_cast<uint32_t>(input.usually(1)));
    append(data, text(nbd::kAllocationContext));
  }
  data.resize(input.usually(data.size()) % 70000);
  append(out, input.usually(nbd::kOptionMagic), option);
  append(out, static_cast<uint32_t>(input.usually(data.size())), data);
}

void append_request(Message& out, Input& input) {
  const auto command = static_cast<nbd::Command>(input.usually(input.one_of({0, 1, 3, 4, 6, 7})));
  const uint64_t offset = input.usually(input.below(kVolumeBytes));
  const auto most = input.one_of<uint64_t>({1, 2 * kPageBytes, 40 * kPageBytes, kVolumeBytes});
  const auto length = static_cast<uint32_t>(
      input.usually(std::min<uint64_t>(input.below(most), kVolumeBytes - offset)));
  append(out, static_cast<uint32_t>(input.one_in(64) ? input.number() : nbd::kRequestMagic));
  append(out, static_cast<uint16_t>(input.usually(input.one_of({0, 0, 0, 1, 2, 8, 16}))));
  append(out, command, uint64_t{out.size()}, offset, length);
  if (command == nbd::Command::write) {
    out.resize(out.size() + std::min<size_t>(length, kVolumeBytes), input.any<std::byte>());
  }
}

Message conversation(Input& input) {
  Message out = nbd::message(static_cast<uint32_t>(input.usually(3)));
  while (!input.empty() && !input.one_in(3)) {
    const uint64_t option = input.usually(input.one_of({3, 6, 8, 8, 9, 10, 10}));
    append_option(out, static_cast<nbd::Option>(option), input);
  }
  append_option(out, input.one_of({nbd::Option::go, nbd::Option::export_name}), input);
  while (!input.empty() && !input.one_in(32) && out.size() < 2 * kVolumeBytes) {
    append_request(out, input);
  }
  if (input.one_in(8)) out.resize(input.below(out.size()));
  return out;
}

}  // namespace

void run(Input& input) {
  static const Folder folder;
  EventLoop loop;
  OneVolume exports(loop);
  const nbd::Server server(loop, exports.memory, exports, folder.path() / "nbd");
  while (!input.empty()) {
    exports.disk.inject({.fail_reads = input.one_in(8), .corrupt_reads = input.one_in(8)});
    const size_t most_to_read = input.one_in(4) ? input.below(kVolumeBytes) : SIZE_MAX;
    const Message out = conversation(input);
    Fd socket = connect_unix(folder.path() / "nbd");
    size_t received = 0;
    PL_CHECK(turn_until(loop, [&, unsent = Bytes(out)]() mutable {
      const ssize_t sent = send(socket.get(), unsent.data(), unsent.size(), MSG_NOSIGNAL);
      unsent = unsent.subspan(std::max<ssize_t>(sent, 0));
      if (unsent.empty()) shutdown(socket.get(), SHUT_WR);
      static std::array<std::byte, 1U << 18U> reply;
      const ssize_t bytes = read(socket.get(), reply.data(), reply.size());
      received += std::max<ssize_t>(bytes, 0);
      return bytes == 0 || (bytes < 0 && errno != EAGAIN) || received > most_to_read;
    }));
    socket = {};
    PL_CHECK(turn_until(loop, [&] { return exports.volume.use_count() == 1; }));
  }
}

}  // namespace pagelend::fuzz
