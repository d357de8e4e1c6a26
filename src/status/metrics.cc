#include "status/metrics.h"

#include <fmt/format.h>

#include "status/totals.h"
#include "status/waits.h"

namespace pagelend {
namespace {

/// A counter if its name ends in _total, and else a gauge.
struct Metric {
  std::string_view name;
  const char* help;
  /// Where the figure is in a node's status.
  const char* pointer;
  /// With a label, the pointer names a group, of which these members are given.
  const char* label = nullptr;
  std::vector<const char*> members;
};

const std::vector<Metric>& metrics() {
  static const std::vector<Metric> all{
      {"memory_bytes", "The node's limit for page data.", "/memory_bytes"},
      {"own_bytes", "Resident pages of the node's own jobs and volumes.", "/own_bytes"},
      {"excess_bytes",
       "Memory that jobs took beyond the pager's reach, for which room is being made.",
       "/excess_bytes"},
      {"hosted_bytes", "Pages hosted for other nodes.", "/hosted_bytes"},
      {"replica_bytes", "Second copies of other lenders' pages, in free memory.", "/replica_bytes"},
      {"free_bytes", "Memory that could host more pages.", "/free_bytes"},
      {"borrowable_bytes", "The part of that which the node would lend now.", "/borrowable_bytes"},
      {"lent_bytes", "The node's private pages that lenders hold.", "/lent_bytes"},
      {"weight_bytes", "What the node offered to take in this epoch.", "/weight_bytes"},
      {"jobs", "Jobs running on the node.", "/jobs"},
      {"members", "Nodes that this node believes to be up.", "/members"},
      {"epoch", "The epoch of the plan in force.", "/epoch"},
      {"plans_total", "Plans that came into force.", "/epochs/plans"},
      {"coordinated_total", "Plans that the node made as coordinator.", "/epochs/coordinated"},
      {"takeovers_total", "Plans that it made out of turn, as after a death or a join.",
       "/epochs/takeovers"},
      {"plan_renewals_total", "Epochs in which no new plan came.", "/epochs/renewals"},
      {"control_messages_total", "Messages of the epochs that it sent or received.",
       "/epochs/messages"},
      {"faults_total",
       "Jobs' page faults, by where the page came from.",
       "/faults",
       "source",
       {"local", "remote", "disk"}},
      {"disk_faults_by_choice_total",
       "Of those from disk, faults for which lenders had room, and the disk was the quicker.",
       "/disk_faults_by_choice"},
      {"evicted_pages_total",
       "Own pages offered to lenders, by their fate.",
       "/owner",
       "fate",
       {"pushed", "refused", "not_placed"}},
      {"fetched_remote_pages_total", "Pages fetched from lenders.", "/owner/fetched_remote"},
      {"fetched_disk_pages_total", "Pages fetched from disk.", "/owner/fetched_disk"},
      {"fetched_at_cap_pages_total", "Of those, by jobs that had all that they may borrow.",
       "/owner/fetched_at_cap"},
      {"wasted_fetches_total", "Fetches from a lender that lacked the page.",
       "/owner/wasted_fetches"},
      {"rejected_pages_total", "Fetched pages that failed their check.", "/owner/rejected"},
      {"hedged_fetches_total", "Fetches that went to disk because a lender was late.",
       "/owner/hedged"},
      {"refilled_pages_total", "Pages read from disk in bulk, for lenders.", "/owner/refilled"},
      {"lenders_lost_total", "Times that the node gave up on a lender.", "/owner/lenders_lost"},
      {"guest_pages_total",
       "Other nodes' pages, by what this node did with them.",
       "/lender",
       "event",
       {"accepted", "refused", "served", "released", "displaced", "reclaimed", "abandoned",
        "returned", "inherited"}},
      {"directory_fetches_total", "Shared pages asked of a provider.", "/directory/fetches"},
      {"directory_wasted_fetches_total", "Of those, pages that the provider lacked.",
       "/directory/wasted_fetches"},
      {"directory_lookups_total", "Questions to the directory.", "/directory/lookups"},
      {"directory_dead_holders", "Dead nodes that directory entries here still name.",
       "/directory/dead_holders_named"},
      {"store_free_bytes", "Free space of the backing store's file system.", "/disk/free_bytes"},
      {"store_heap_bytes", "The space that jobs' heaps take there.", "/disk/heap_bytes"},
      {"disk_reads_total", "Read requests.", "/disk/reads"},
      {"disk_read_bytes_total", "Bytes read from disk.", "/disk/read_bytes"},
      {"disk_writes_total", "Write requests.", "/disk/writes"},
      {"disk_written_bytes_total", "Bytes written to disk.", "/disk/written_bytes"},
      {"disk_errors_total", "Disk requests that failed, gave damaged pages or found no space.",
       "/disk/errors"},
      {"disk_queued_requests", "Disk requests that wait for their turn.", "/disk/queued"},
      {"network_sent_bytes_total", "Bytes sent.", "/wire/sent_bytes"},
      {"network_received_bytes_total", "Bytes received.", "/wire/received_bytes"},
      {"unsent_packets_total", "Packets that the kernel would not take.", "/wire/unsent"},
      {"ignored_packets_total",
       "Packets that were received and ignored.",
       "/wire",
       "reason",
       {"incomplete", "other_version", "bad_key", "damaged", "replays", "other_boot", "malformed"}},
  };
  return all;
}

std::string heading(std::string_view name, std::string_view help, std::string_view type) {
  return fmt::format("# HELP pagelend_{0} {1}\n# TYPE pagelend_{0} {2}\n", name, help, type);
}

/// A host's name has no character that would need an escape.
std::string sample(std::string_view name, const Json& node, std::string_view labels, double value) {
  return fmt::format("pagelend_{}{{node=\"{}\"{}}} {}\n", name, node["name"].get<std::string>(),
                     labels, value);
}

std::string samples(const Metric& metric, const Json& node) {
  if (metric.label == nullptr) return sample(metric.name, node, "", figure(node, metric.pointer));
  std::string text;
  for (const char* member : metric.members) {
    text += sample(metric.name, node, fmt::format(",{}=\"{}\"", metric.label, member),
                   figure(node, fmt::format("{}/{}", metric.pointer, member)));
  }
  return text;
}

std::string wait_histogram(const Json& node) {
  std::string text;
  double count = 0;
  for (size_t bucket = 0; bucket <= kWaitBoundsUs.size(); ++bucket) {
    count += figure(node, fmt::format("/waits/counts/{}", bucket));
    const std::string bound =
        bucket < kWaitBoundsUs.size() ? fmt::to_string(kWaitBoundsUs.at(bucket) / 1e6) : "+Inf";
    text += sample("page_wait_seconds_bucket", node, fmt::format(",le=\"{}\"", bound), count);
  }
  return text + sample("page_wait_seconds_sum", node, "", figure(node, "/waits/sum_s")) +
         sample("page_wait_seconds_count", node, "", count);
}

// A user says which Slurm job a job is part of, so only a number is taken for one.
std::string account_samples(const std::vector<const Json*>& nodes, std::string_view name,
                            const char* help, const char* pointer, double unit = 1) {
  std::string text = heading(name, help, "gauge");
  for (const Json* node : nodes) {
    for (const Json& account : node->value("accounts", Json::array())) {
      if (!account.contains("slurm_id") || !account["slurm_id"].is_string()) continue;
      const std::string id = account["slurm_id"];
      if (id.find_first_not_of("0123456789") != std::string::npos) continue;
      text += sample(name, *node,
                     fmt::format(R"(,slurm_id="{}",uid="{:.0f}")", id, figure(account, "/uid")),
                     figure(account, pointer) / unit);
    }
  }
  return text;
}

// The monitor has no login, and an index's name may be its user's secret.
std::string index_samples(const Json& status, const std::string& field, const char* help) {
  std::string text = heading("index_" + field, help, "gauge");
  for (const Json& index : status.at("shared")) {
    text += fmt::format("pagelend_index_{}{{id={}}} {}\n", field, to_text(index["id"]),
                        figure(index, '/' + field));
  }
  return text;
}

}  // namespace

std::string metrics_text(const Json& status) {
  std::string text = heading("node_up", "Whether the node answered.", "gauge");
  std::vector<const Json*> up;
  for (const Json& node : status.at("nodes")) {
    text += sample("node_up", node, "", is_up(node) ? 1 : 0);
    if (is_up(node)) up.push_back(&node);
  }
  for (const Metric& metric : metrics()) {
    text +=
        heading(metric.name, metric.help, metric.name.ends_with("_total") ? "counter" : "gauge");
    for (const Json* node : up) text += samples(metric, *node);
  }
  text += heading("page_wait_seconds", "Jobs' waits for pages from lenders or disk.", "histogram");
  for (const Json* node : up) text += wait_histogram(*node);
  text += heading("node_info", "Its release, and whether it is draining.", "gauge");
  for (const Json* node : up) {
    text += sample("node_info", *node,
                   fmt::format(R"(,version={},state="{}")", to_text(node->at("version")),
                               node->at("state") == "draining" ? "draining" : "up"),
                   1);
  }
  text += heading("user_borrowed_bytes", "What a user's jobs have on lenders.", "gauge");
  for (const Json* node : up) {
    for (const Json& user : node->value("lent_by_user", Json::array())) {
      text += sample("user_borrowed_bytes", *node,
                     fmt::format(R"(,uid="{:.0f}")", figure(user, "/0")), figure(user, "/1"));
    }
  }
  return text + index_samples(status, "bytes", "The size of a shared index.") +
         index_samples(status, "in_memory_bytes", "How much of it some node has in memory.") +
         index_samples(status, "pinned_bytes", "How much of that is pinned.") +
         account_samples(up, "job_peak_bytes", "The most that a Slurm job has used.",
                         "/peak_bytes") +
         account_samples(up, "job_borrowed_bytes", "The most that it has had on lenders.",
                         "/borrowed_bytes") +
         account_samples(up, "job_lost_seconds", "The time that it has lost to paging.", "/lost_us",
                         1e6);
}

}  // namespace pagelend
