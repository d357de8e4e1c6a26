#include "nbd/volumes.h"

namespace pagelend {
namespace {

constexpr const char* kSocket = "nbd.sock";
constexpr const char* kWitnessedFile = "witnessed";

std::string escaped_for_uri(std::string_view text) {
  std::string escaped;
  for (const char c : text) {
    const auto byte = static_cast<unsigned char>(c);
    const bool plain = std::isalnum(byte) != 0 || std::string_view("/._-").find(c) != SIZE_MAX;
    escaped += plain ? std::string(1, c) : fmt::format("%{:02X}", byte);
  }
  return escaped;
}

}  // namespace

Volumes::Volumes(EventLoop& loop, Cache& cache, FileDisk& disk, AdminServer& admin,
                 const Config& config)
    : socket_(config.run_dir / kSocket),
      witnessed_(loop.timers(), disk, config.store_dir / kWitnessedFile,
                 nbd::RecordFile::Saving::lazily),
      witness_(cache.context.router, std::bind_front(&Volumes::keep, this)),
      catalog_(cache, disk, config,
               [this](const volume::Volume& volume) { server_.disconnect_from(volume); }),
      server_(loop, cache.memory, catalog_, socket_),
      finish_(loop.timers(), [this] { done_(); }) {
  for (const std::string& key : witnessed_.keys()) {
    Bytes rest = std::as_bytes(std::span(key));
    volume::Witness::Key whose;
    const auto word = witnessed_.get<volume::Witness::Word>(key);
    if (word && decode(rest, whose.first) && decode(rest, whose.second))
      witness_.remember(whose, *word);
  }
  admin.on_slow("volume_create", std::bind_front(&Volumes::create, this));
  admin.on_slow("volume_delete", std::bind_front(&Volumes::remove, this));
  admin.on_slow("volume_accept_loss", std::bind_front(&Volumes::accept_loss, this));
  admin.on("volume_list", [this](const Json&, const Caller& caller) {
    Json list = Json::array();
    for (const std::string& name : catalog_.names(caller.uid)) {
      list.push_back(describe(name, caller.uid));
    }
    return list;
  });
}

void Volumes::keep(const volume::Witness::Key& key, std::optional<volume::Witness::Word> word) {
  std::vector<std::byte> bytes;
  encode(key.first, bytes);
  encode(key.second, bytes);
  const std::string text(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  word ? witnessed_.put(text, *word) : witnessed_.erase(text);
}

void Volumes::shut_down(std::function<void()> done) {
  done_ = std::move(done);
  finish_.start_in(kMaxShutDown);
  server_.close();
  catalog_.flush_all(
      [this] { witnessed_.when_written([this](std::error_code) { finish_.soon(); }); });
}

void Volumes::create(const Json& request, const Caller& caller, const AdminServer::Reply& reply) {
  const std::string name = request.at("name");
  const Json& size = request.at("size_bytes");
  catalog_.create(
      name, size.is_number_unsigned() ? size.get<uint64_t>() : 0, caller.uid,
      [=, this](std::error_code error) {
        if (!error) return reply.ok(describe(name, caller.uid));
        reply.fail(fmt::format("cannot create {}: {}", name, nbd::VolumeFolder::explain(error)));
      });
}

void Volumes::remove(const Json& request, const Caller& caller, const AdminServer::Reply& reply) {
  const std::string name = request.at("name");
  if (const volume::Volume* volume = catalog_.at(name, caller.uid).volume.get()) {
    if (server_.clients_of(*volume) > 0) {
      throw std::runtime_error(fmt::format("volume {} is in use: disconnect its clients", name));
    }
    server_.disconnect_from(*volume);
  }
  catalog_.remove(name, caller.uid, [=](std::error_code error, bool gone) {
    if (!error) return reply.ok();
    reply.fail(gone ? fmt::format("{} is deleted, but may return after a power loss: {}", name,
                                  error.message())
                    : fmt::format("cannot delete {}: {}", name, nbd::VolumeFolder::explain(error)));
  });
}

void Volumes::accept_loss(const Json& request, const Caller& caller,
                          const AdminServer::Reply& reply) {
  const std::string name = request.at("name");
  catalog_.accept_loss(name, caller.uid, [=, this](const std::string& error) {
    if (!error.empty()) return reply.fail(error);
    reply.ok({{"recorded", !catalog_.at(name, caller.uid).volume->log().doubts_its_root()}});
  });
}

Json Volumes::describe(const std::string& name, uid_t user) const {
  const nbd::Catalog::Entry& entry = catalog_.at(name, user);
  return {
      {"name", name},
      {"uri", fmt::format("nbd+unix:///{}?socket={}", name, escaped_for_uri(socket_.native()))},
      {"owner_uid", entry.owner},
      {"size_bytes", entry.size_bytes},
      {"stored_bytes", entry.stored_bytes()},
      {"clients", entry.volume ? server_.clients_of(*entry.volume) : 0},
      {"state", catalog_.state_of(name)},
  };
}

}  // namespace pagelend
