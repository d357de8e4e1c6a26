#include "status/cluster_status.h"

#include <algorithm>
#include <map>

#include "admin/client.h"
#include "cluster/layout.h"
#include "cluster/processes.h"
#include "config/config_file.h"
#include "config/name_lookups.h"
#include "config/resolve.h"
#include "os/processes.h"
#include "status/late_names.h"
#include "status/totals.h"
#include "wire/udp_transport.h"

namespace pagelend {
namespace {

constexpr Duration kAnswerTimeout = 1s;
constexpr Duration kLookupPatience = 250ms;

bool is_plain_text(const Json& value) {
  return value.is_string() &&
         std::ranges::none_of(value.get_ref<const std::string&>(),
                              [](uint8_t letter) { return std::iscntrl(letter) != 0; });
}

bool is_shared_part(const Json& part) {
  if (!part.is_object() || !part.contains("id")) return false;
  for (const auto& [key, value] : part.items()) {
    if (!(key == "id" || key == "label" ? is_plain_text(value) : value.is_number_unsigned()))
      return false;
  }
  return true;
}

/// A label is the number of whoever may see it, a colon, and the end of a path.
void name_part(Json& part) {
  const std::string label = part.value("label", "");
  const std::filesystem::path path = label.substr(label.find(':') + 1);
  part.erase("label");
  part.update({{"name", path.filename()}, {"folder", path.parent_path()}});
}

/// Leaves out what the readers of a status would stumble over. They take any figure as it comes.
Json conform(Json answer) {
  if (!answer["state"].is_string()) answer["state"] = "up";
  if (!answer["boot"].is_string()) answer.erase("boot");
  if (!answer["epoch"].is_number_unsigned()) answer.erase("epoch");
  if (!answer["job_list"].is_array()) answer.erase("job_list");
  if (!is_plain_text(answer["version"])) answer["version"] = "";
  Json lenders = Json::array();
  std::ranges::copy_if(answer["largest_lenders"], std::back_inserter(lenders), [](const Json& it) {
    return it.contains("name") && is_plain_text(it["name"]);
  });
  answer["largest_lenders"] = std::move(lenders);
  Json parts = Json::array();
  std::ranges::copy_if(answer["shared"], std::back_inserter(parts), is_shared_part);
  std::ranges::for_each(parts, name_part);
  answer["shared"] = std::move(parts);
  return answer;
}

Json parse_answer(const std::string& text) {
  constexpr int kMaxDepth = 8;
  return Json::parse(
      text, [](int depth, Json::parse_event_t, Json&) { return depth <= kMaxDepth; }, false);
}

/// `answer` is the node's own status, or not an object if it gave none.
Json entry_of(size_t id, const std::string& name, const Json& answer) {
  const bool up = answer.is_object();
  Json entry{{"pid", nullptr}, {"own_bytes", 0}, {"hosted_bytes", 0}, {"state", "down"}};
  if (up) entry.update(conform(answer));
  entry.update({{"id", id}, {"name", name}, {"up", up}});
  return entry;
}

/// Each node reports its own part of the largest shared indexes that it knows. An index that one of
/// them may have left out would get wrong sums, and so is not listed.
Json shared_indexes(const Json& nodes) {
  std::map<std::string, Json> indexes;
  for (const Json& node : nodes) {
    for (const Json& part : node.value("shared", Json::array())) {
      const auto [entry, is_first] = indexes.try_emplace(part.at("id"), part);
      if (is_first) continue;
      Json& index = entry->second;
      for (const auto& [key, value] : part.items()) {
        if (value.is_number() && key != "bytes") {
          index[key] = index.value(key, uint64_t{0}) + value.get<uint64_t>();
        }
      }
      if (index.value("name", "").empty())
        index.update({{"name", part["name"]}, {"folder", part["folder"]}});
    }
  }
  Json list = Json::array();
  const auto rank = [](const Json& index) {
    return std::pair(~index.value("bytes", uint64_t{0}), index.value("id", ""));
  };
  std::optional<std::pair<uint64_t, std::string>> last;
  for (const Json& node : nodes) {
    if (figure(node, "/unlisted_shared") == 0 || node["shared"].empty()) continue;
    if (const auto own = rank(node["shared"].back()); !last || own < *last) last = own;
  }
  for (auto& [id, index] : indexes) {
    if (!last || rank(index) <= *last) list.push_back(std::move(index));
  }
  return list;
}

/// The cluster's coordinator is the one that most nodes name, and its epoch their latest.
Json combine(Json nodes) {
  struct Following {
    size_t nodes = 0;
    uint64_t epoch = 0;
    auto operator<=>(const Following&) const = default;
  };
  std::map<std::string, Following> followings;
  for (const Json& node : nodes) {
    if (!node.value("follows", Json()).is_string()) continue;
    Following& following = followings[node["follows"]];
    ++following.nodes;
    following.epoch = std::max(following.epoch, node.value("epoch", uint64_t{0}));
  }
  Json status{{"epoch", 0}, {"coordinator", nullptr}};
  const auto largest = std::ranges::max_element(followings, {}, [](auto& it) { return it.second; });
  if (largest != followings.end()) status["epoch"] = largest->second.epoch;
  std::map<std::string, size_t> numbers;
  for (const Json& node : nodes) numbers[node["name"]] = node["id"];
  const auto number_of = [&](const Json& name) {
    return name.is_string() && numbers.contains(name) ? Json(numbers[name]) : Json();
  };
  if (largest != followings.end()) status["coordinator"] = number_of(largest->first);
  for (Json& node : nodes) {
    node["coordinator"] = number_of(node["follows"]);
    node.erase("follows");
  }
  status["shared"] = shared_indexes(nodes);
  status["nodes"] = std::move(nodes);
  return status;
}

Json local_status(const ClusterLayout& layout) {
  const std::vector<Host> hosts = layout.config(0).hosts;
  Json nodes = Json::array();
  std::vector<size_t> asked;
  for (const size_t id : layout.all_nodes()) {
    Json& entry = nodes.emplace_back(entry_of(id, hosts[id].name, {}));
    if (const auto pid = layout.pid(id)) {
      entry.update({{"pid", *pid}, {"state", is_stopped(*pid) ? "paused" : "silent"}});
    }
    if (entry["state"] == "paused") continue;
    asked.push_back(id);
  }
  const std::vector<AdminAnswer> answers =
      admin_call_all(layout.requests(asked, "status"), kAnswerTimeout);
  for (size_t i = 0; i < asked.size(); ++i) {
    if (!answers[i].error.empty()) continue;
    nodes[asked[i]] = entry_of(asked[i], hosts[asked[i]].name, answers[i].result);
  }
  return combine(std::move(nodes));
}

/// A visitor to the cluster's network, which is no member.
class Surveyor {
 public:
  Surveyor(const Config& config, size_t padding)
      : key_file_(config.key_file),
        names_(config.names()),
        hosts_(config.hosts),
        transport_(loop_, {.boot = random_boot_id()}, load_key_file(key_file_)),
        router_(transport_),
        survey_(loop_.timers(), router_, hosts_, padding),
        late_names_(loop_, hosts_, [this](size_t) { survey_.set_hosts(hosts_); }) {
    transport_.shape_packets(config.dscp, config.mtu);
    transport_.deliver_to(router_);
  }

  Json status(const DrainOrders& orders = {}) {
    transport_.set_keys(load_key_file(key_file_));
    Json status;
    loop_.refresh_time();
    const auto done = [&](const Survey::Statuses& statuses) {
      status = combine_statuses(names_, statuses, hosts_);
      loop_.stop();
    };
    survey_.start(done, orders);
    loop_.run();
    return status;
  }

 private:
  std::filesystem::path key_file_;
  std::vector<std::string> names_;
  std::vector<Host> hosts_;
  EventLoop loop_;
  UdpTransport transport_;
  Router router_;
  Survey survey_;
  LateNames late_names_;
};

/// A node calls members by their addresses if its own list of hosts has no name for them.
Json combine_survey(const Json& survey, const Config& config) {
  std::vector<std::string> names = survey.at("names");
  Survey::Statuses statuses = survey.at("statuses");
  statuses.resize(names.size());
  const auto position_of = [&](const std::string& name) {
    return static_cast<size_t>(std::ranges::find(names, name) - names.begin());
  };
  const std::vector<std::string> own = config.names();
  const auto is_foreign = [&](const std::string& name) {
    return std::ranges::count(own, name) == 0;
  };
  if (std::ranges::none_of(names, is_foreign)) return combine_statuses(names, statuses);
  std::vector<Host> missing = config.hosts;
  std::erase_if(missing, [&](const Host& host) {
    const size_t at = position_of(host.name);
    return at < names.size() && !statuses[at].empty();
  });
  NameLookups(missing).fill(missing, kLookupPatience);
  for (const Host& host : missing) {
    if (position_of(host.name) == names.size()) {
      names.push_back(host.name);
      statuses.emplace_back();
    }
    const size_t unnamed = position_of(name_by_address(host.address));
    if (unnamed == names.size() || !is_foreign(names[unnamed])) continue;
    statuses[position_of(host.name)] = std::move(statuses[unnamed]);
    names.erase(names.begin() + static_cast<ptrdiff_t>(unnamed));
    statuses.erase(statuses.begin() + static_cast<ptrdiff_t>(unnamed));
  }
  return combine_statuses(names, statuses, missing);
}

Json status_through_node(const Config& config) {
  try {
    const Json survey = admin_call(config.run_dir, "survey", Json::object(),
                                   Survey::kLeastInterval + kAnswerTimeout);
    return combine_survey(survey, config);
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(
        fmt::format("{}. Without it, only a user who can read {} can ask the cluster", error.what(),
                    config.key_file.native()));
  }
}

}  // namespace

Json combine_statuses(const std::vector<std::string>& names, const Survey::Statuses& statuses,
                      const std::vector<Host>& hosts) {
  std::map<Json, std::string> names_by_address;
  for (const Host& host : hosts) names_by_address[name_by_address(host.address)] = host.name;
  for (const Host& host : hosts) names_by_address.erase(Json(host.name));
  Json nodes = Json::array();
  for (size_t id = 0; id < names.size(); ++id) {
    Json& node = nodes.emplace_back(entry_of(id, names[id], parse_answer(statuses.at(id))));
    const auto named = names_by_address.find(node["follows"]);
    if (named != names_by_address.end()) node["follows"] = named->second;
  }
  return combine(std::move(nodes));
}

StatusSource local_status_source(const std::filesystem::path& dir) {
  return [dir] { return local_status(ClusterLayout::open(dir)); };
}

StatusSource site_status_source(const std::filesystem::path& config_file) {
  Config config = read_config_as_client(config_file);
  if (access(config.key_file.c_str(), R_OK) != 0) {
    return [config] { return status_through_node(config); };
  }
  load_key_file(config.key_file);
  // While names are slow to resolve, this machine's node may know them already.
  return [config, lookups = std::make_shared<NameLookups>(config.hosts),
          network = StatusSource()]() mutable {
    if (!lookups->fill(config.hosts, kLookupPatience)) {
      try {
        return status_through_node(config);
      } catch (const std::runtime_error&) {
        lookups->fill(config.hosts);
      }
    }
    if (!network) network = network_status_source(config);
    return network();
  };
}

StatusSource network_status_source(const Config& config, size_t padding) {
  return [surveyor = std::make_shared<Surveyor>(config, padding)] { return surveyor->status(); };
}

std::function<Json(const DrainOrders&)> network_commander(const Config& config) {
  return std::bind_front(&Surveyor::status, std::make_shared<Surveyor>(config, 0));
}

}  // namespace pagelend
