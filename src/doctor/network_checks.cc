#include <fmt/format.h>
#include <netinet/in.h>

#include <fstream>

#include "core/base/cipher.h"
#include "core/base/router.h"
#include "doctor/checks.h"
#include "os/units.h"
#include "status/cluster_status.h"
#include "status/totals.h"
#include "wire/paths.h"
#include "wire/udp_socket.h"

namespace pagelend {
namespace {

constexpr size_t kLargestPayload =
    kMaxPagesInMessage * (kPageBytes + kTagBytes + line_tags_bytes(kPageBytes));
constexpr int kJumboMtu = 9000;
constexpr size_t kMostNamesShown = 5;

/// The names of the other nodes of which `holds` is true, for a message. Empty if there are none.
std::string others_that(const Config& config, const std::function<bool(size_t)>& holds) {
  std::vector<std::string> names;
  for (size_t id = 0; id < config.hosts.size(); ++id) {
    if (id != config.self && holds(id)) names.push_back(config.hosts[id].name);
  }
  const size_t left_out = names.size() - std::min(names.size(), kMostNamesShown);
  names.resize(names.size() - left_out);
  return fmt::format("{}{}", fmt::join(names, ", "),
                     left_out > 0 ? fmt::format(" and {} more", left_out) : "");
}

}  // namespace

Finding check_socket_buffers() {
  const Fd probe(must(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "cannot open a socket"));
  constexpr int kWanted = UdpSocket::kBufferBytes;
  int allowed = 0;
  std::ifstream("/proc/sys/net/core/rmem_max") >> allowed;
  if (allowed >= kWanted ||
      setsockopt(probe.get(), SOL_SOCKET, SO_RCVBUFFORCE, &kWanted, sizeof kWanted) == 0) {
    return fine(format_size(kWanted) + " each way");
  }
  return warning(
      fmt::format("only {0}, so bursts are lost: run the node as root, or 'sysctl "
                  "net.core.rmem_max={1} net.core.wmem_max={1}'",
                  format_size(allowed), kWanted));
}

Finding check_peers(const Config& config) {
  const Json nodes = network_status_source(config)().at("nodes");
  const auto up = [&](size_t id) { return is_up(nodes[id]); };
  const auto has_address = [&](size_t id) { return config.hosts[id].address.host != 0; };
  const auto has_other_epoch = [&](size_t id) {
    return up(id) && nodes[id].value("epoch_s", 0.0) != static_cast<double>(config.epoch / 1.0s);
  };
  const std::string out_of_step = others_that(config, has_other_epoch);
  if (!out_of_step.empty()) {
    return problem(fmt::format(
        "another epoch length on {}: give all nodes one file, and restart them", out_of_step));
  }
  if (has_other_epoch(config.self))
    return problem("this node runs with another epoch length than its file has: restart it");
  if (!up(config.self) && !others_that(config, up).empty()) {
    return problem(
        "other nodes answer to the key file's key, and this one does not: if it runs, run "
        "'pagelend reload'");
  }
  const std::string silent =
      others_that(config, [&](size_t id) { return has_address(id) && !up(id); });
  const std::string no_answer = fmt::format(
      "no answer from {}: see that the node runs there, with the same key and release, and that "
      "UDP port {} is open",
      silent, config.address().port);
  if (!silent.empty() && others_that(config, up).empty()) return problem(no_answer);
  const std::string unknown = others_that(config, std::not_fn(has_address));
  if (!unknown.empty())
    return warning(fmt::format("no address for {}: correct hosts, DNS or /etc/hosts", unknown));
  return silent.empty() ? fine("every other node answers") : warning(no_answer);
}

Finding check_mtu(const Config& config) {
  const Json small = network_status_source(config)().at("nodes");
  const Json large = network_status_source(config, kLargestPayload)().at("nodes");
  const std::string blocked =
      others_that(config, [&](size_t id) { return is_up(small[id]) && !is_up(large[id]); });
  if (!blocked.empty()) {
    return problem(
        fmt::format("small messages reach {}, but pages do not: set the same MTU on nodes and "
                    "switches, or put the smallest in the setting mtu",
                    blocked));
  }
  std::optional<int> mtu;
  for (size_t id = 0; id < config.hosts.size(); ++id) {
    if (id == config.self || !is_up(large[id])) continue;
    mtu =
        std::min(mtu.value_or(config.mtu.value_or(INT_MAX)), mtu_towards(config.hosts[id].address));
  }
  if (!mtu) return fine("not tried, since no other node answers");
  return fine(fmt::format("{}, and pages get through{}", *mtu,
                          *mtu < kJumboMtu ? " in pieces; 9000 would cost less CPU" : ""));
}

}  // namespace pagelend
