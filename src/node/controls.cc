#include "node/controls.h"

#include <spdlog/spdlog.h>

#include "node/node_status.h"

namespace pagelend {

Controls::Controls(Node& node)
    : node_(node),
      expected_(node.cache),
      survey_(node.loop.timers(), node.router, node.config.hosts) {
  node.router.on<StatusRequest>([this](const Peer& from, StatusRequest& request, Bytes) {
    const StatusReply reply{request, to_text(status())};
    if (reply.status.size() <= StatusReply::kMaxStatusBytes) node_.router.send(from, reply);
  });
  node.admin.on("status", [this](const Json&, const Caller&) { return status(); });
  node.admin.on_slow("survey", [this](const Json&, const Caller&, const AdminServer::Reply& reply) {
    survey(reply);
  });

  const auto on_order = [&node](const char* verb, std::function<void(const Json&)> obey) {
    node.admin.on(verb, [obey = std::move(obey)](const Json& request, const Caller& caller) {
      caller.require_admin();
      obey(request);
      return Json::object();
    });
  };
  on_order("drain", [this](const Json& request) {
    const bool on = request.at("on");
    node_.cache.epochs.drain(on);
    spdlog::info(on ? "draining" : "lending again");
  });
  on_order("expect", [this](const Json& request) {
    expected_.add(request.at("name"), request.at("bytes").get<uint64_t>() / kPageBytes,
                  Duration(request.at("within_ns").get<int64_t>()));
  });
  on_order("job_ended", [this](const Json& request) { expected_.remove(request.at("name")); });
  on_order("set_keys", [this](const Json& request) {
    const KeyRing keys = request.at("keys");
    if (keys.empty() || keys.size() > kMaxKeys) throw std::runtime_error("wrong number of keys");
    node_.transport.set_keys(keys);
    spdlog::info("reloaded the key file; keys in it: {}", keys.size());
  });
}

Json Controls::status() const {
  Json status = node_status(node_);
  status["expected_jobs"] = expected_.size();
  return status;
}

void Controls::survey(const AdminServer::Reply& reply) {
  survey_.start([this, reply](const Survey::Statuses& statuses) {
    reply.ok({{"names", node_.config.names()}, {"statuses", statuses}});
  });
}

}  // namespace pagelend
