#pragma once

#include <functional>

#include "admin/protocol.h"
#include "status/survey.h"

namespace pagelend {

/// Gives the status of a whole cluster, as in docs/reference/status.md. A call blocks for about
/// a second at most, whichever nodes are down. One thread at a time.
using StatusSource = std::function<Json()>;

/// The same from what these nodes answered. No answer, however strange, spoils another's.
/// `hosts` name a coordinator that was added after a node had started, which knows only its
/// address.
Json combine_statuses(const std::vector<std::string>& names, const Survey::Statuses& statuses,
                      const std::vector<Host>& hosts = {});

/// Asks each node on its admin socket, which a partition does not cut.
StatusSource local_status_source(const std::filesystem::path& dir);

/// Asks over the network: itself if it can read the cluster key, and else through this machine's
/// node.
StatusSource site_status_source(const std::filesystem::path& config_file);

/// The first of those two ways, for hosts that have been resolved. See Survey for `padding`.
StatusSource network_status_source(const Config& config, size_t padding = 0);

/// The same, but the nodes first obey these orders.
std::function<Json(const DrainOrders&)> network_commander(const Config& config);

}  // namespace pagelend
