#include "status/status_text.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <map>
#include <ranges>

#include "config/host_list.h"
#include "os/units.h"
#include "status/job_list.h"
#include "status/totals.h"

namespace pagelend {
namespace {

uint64_t whole(double number) { return static_cast<uint64_t>(std::clamp(number, 0.0, 0x1p60)); }

std::string size_text(double bytes) { return format_size(whole(bytes)); }

/// A line that lists the nodes of which `holds` is true, if there are any.
std::string note(const Json& status, std::string_view text,
                 const std::function<bool(const Json&)>& holds) {
  std::vector<size_t> ids;
  for (const Json& node : status["nodes"]) {
    if (holds(node)) ids.push_back(node["id"]);
  }
  if (ids.empty()) return "";
  const std::string first = status["nodes"][ids.front()]["name"];
  return fmt::format("{}: {} ({}{})\n", text, fold_numbers(ids), first,
                     ids.size() > 1 ? ", ..." : "");
}

/// A counter of the node: its rate if there is an earlier status, or else its value.
double count_of(const Json& node, const StatusView& view, const std::string& pointer) {
  if (view.before == nullptr) return figure(node, pointer);
  const Json& nodes = view.before->at("nodes");
  const size_t id = node["id"];
  return id < nodes.size() ? growth(nodes[id], node, pointer) / (view.since / 1.0s) : 0;
}

std::string summary(const Json& status, const StatusView& view) {
  const Json& nodes = status["nodes"];
  const auto up = std::ranges::count_if(nodes, is_up);
  std::string text = fmt::format("Nodes    {} of {} up; ", up, nodes.size());
  if (const Json& id = status["coordinator"]; id.is_number()) {
    text += fmt::format("epoch {}, coordinated by {}\n", status["epoch"].get<uint64_t>(),
                        nodes[id.get<size_t>()]["name"].get<std::string>());
  } else {
    text += "no coordinator\n";
  }
  text += fmt::format(
      "Memory   {}: {} own, {} hosted, {} free, of which {} can be borrowed\n",
      size_text(total(status, "/memory_bytes")), size_text(total(status, "/own_bytes")),
      size_text(total(status, "/hosted_bytes")), size_text(total(status, "/free_bytes")),
      size_text(total(status, "/borrowable_bytes")));
  double remote = 0;
  double disk = 0;
  for (const Json& node : nodes) {
    remote += count_of(node, view, "/faults/remote");
    disk += count_of(node, view, "/faults/disk");
  }
  return text + fmt::format("Jobs     {:.0f}; pages {}: {:.0f} from lenders, {:.0f} from disk\n",
                            total(status, "/jobs"),
                            view.before != nullptr ? "a second" : "since the start", remote, disk);
}

std::string troubles(const Json& status, const StatusView& view) {
  const auto in_state = [](const char* state) {
    return [state](const Json& node) { return node["state"] == state; };
  };
  const auto counts = [&view](const char* pointer) {
    return [&view, pointer](const Json& node) { return count_of(node, view, pointer) > 0; };
  };
  const auto up = std::ranges::count_if(status["nodes"], is_up);
  const auto split = [&](const Json& node) {
    const auto members = whole(figure(node, "/members"));
    return is_up(node) && 10 * members < 9 * static_cast<size_t>(up);
  };
  const auto on_disk = [&](const Json& node) {
    return count_of(node, view, "/faults/disk") > count_of(node, view, "/faults/remote") &&
           figure(node, "/jobs") > 0 && figure(node, "/owner/not_placed") > 0;
  };
  const auto short_of_disk = [](const Json& node) {
    return figure(node, "/disk/free_bytes") < figure(node, "/memory_bytes") / 4;
  };
  const auto other_release = [](const Json& node) {
    return is_up(node) && node["version"] != PAGELEND_VERSION;
  };
  return note(status, "Down", in_state("down")) + note(status, "Paused", in_state("paused")) +
         note(status, "Not answering", in_state("silent")) +
         note(status, "Draining", in_state("draining")) +
         note(status, "Cut off from part of the cluster", split) +
         note(status, "Paging mostly from disk", on_disk) +
         note(status, "Backing store nearly full", short_of_disk) +
         note(status, "Of another release than " PAGELEND_VERSION, other_release) +
         note(status, "Disk errors", counts("/disk/errors")) +
         note(status, "Getting packets under another key", counts("/wire/bad_key")) +
         note(status, "Getting packets of another version", counts("/wire/other_version"));
}

std::string shared_table(const Json& status) {
  if (status["shared"].empty()) return "";
  const auto line = [](const auto&... cells) {
    return fmt::format("{:>10} {:>9} {:>7} {:>10} {:>10} {:>10}  {}\n", cells...);
  };
  std::string text =
      "\n" + line("SIZE", "IN MEMORY", "READERS", "HOSTED", "PINNED", "SURPLUS", "SHARED INDEX");
  for (const Json& index : status["shared"]) {
    const double bytes = figure(index, "/bytes");
    const double part = std::min(1.0, figure(index, "/in_memory_bytes") / std::max(bytes, 1.0));
    const std::string name =
        std::filesystem::path(index.value("folder", "")) / index.value("name", "");
    text +=
        line(size_text(bytes), fmt::format("{:.0f}%", 100 * part), figure(index, "/readers"),
             size_text(figure(index, "/hosted_bytes")), size_text(figure(index, "/pinned_bytes")),
             size_text(figure(index, "/surplus_copy_bytes")),
             name.empty() ? index.value("id", "") : name);
  }
  if (total(status, "/unlisted_shared") > 0) text += "and more indexes, none of them larger\n";
  return text + fmt::format("Of {:.0f} fetches of shared pages, {:.0f} were wasted.\n",
                            total(status, "/directory/fetches"),
                            total(status, "/directory/wasted_fetches"));
}

std::string node_table(const Json& status, const StatusView& view) {
  std::vector<const Json*> shown;
  size_t width = 4;
  for (const Json& node : status["nodes"]) {
    if (is_up(node)) shown.push_back(&node);
    width = std::max(width, node["name"].get<std::string>().size());
  }
  if (shown.empty()) return "";
  const size_t left_out = shown.size() - std::min(shown.size(), view.most_nodes);
  std::ranges::stable_sort(shown, std::greater(), [](const Json* node) {
    return figure(*node, "/own_bytes") + figure(*node, "/hosted_bytes");
  });
  shown.resize(shown.size() - left_out);
  std::ranges::sort(shown);

  const auto line = [width](const auto& id, const std::string& name, const auto&... rest) {
    return fmt::format("{:>4} {:<{}} {:>4} {:>10} {:>10} {:>10} {:>10} {:>9} {:>8}\n", id, name,
                       width, rest...);
  };
  std::string text =
      "\n" + line("NODE", "NAME", "JOBS", "OWN", "LENT OUT", "HOSTED", "WEIGHT", "REMOTE", "DISK");
  for (const Json* node : shown) {
    const auto size = [&](const char* pointer) { return size_text(figure(*node, pointer)); };
    const auto count = [&](const char* pointer) { return whole(count_of(*node, view, pointer)); };
    text += line(node->at("id").get<size_t>(), node->at("name"), figure(*node, "/jobs"),
                 size("/own_bytes"), size("/lent_bytes"), size("/hosted_bytes"),
                 size("/weight_bytes"), count("/faults/remote"), count("/faults/disk"));
  }
  if (left_out > 0)
    text += fmt::format("and {} nodes that hold less (--all lists them)\n", left_out);
  return text;
}

std::string borrower_table(const Json& status, const StatusView& view) {
  constexpr size_t kMostNamed = 3;
  std::multimap<double, const Json*, std::greater<>> ranked;
  for (const Json& node : status["nodes"]) {
    if (const double lent = figure(node, "/lent_bytes"); lent > 0) ranked.emplace(lent, &node);
  }
  if (ranked.empty()) return "";
  constexpr auto kRow = "{:<16} {:>10} {:>7}  {}\n";
  std::string text = '\n' + fmt::format(kRow, "BORROWER", "BORROWED", "LENDERS", "MOST FROM");
  for (const auto& [lent, node] : ranked | std::views::take(view.most_nodes / 3)) {
    std::vector<std::string> lenders;
    for (const Json& lender : node->at("largest_lenders") | std::views::take(kMostNamed))
      lenders.push_back(lender.value("name", "") + ' ' + size_text(figure(lender, "/bytes")));
    text += fmt::format(kRow, node->value("name", ""), size_text(lent), figure(*node, "/lenders"),
                        fmt::join(lenders, ", "));
  }
  return text;
}

}  // namespace

std::string status_text(const Json& status, const StatusView& view) {
  return summary(status, view) + troubles(status, view) + shared_table(status) +
         node_table(status, view) + borrower_table(status, view) + slowest_jobs_text(status);
}

}  // namespace pagelend
