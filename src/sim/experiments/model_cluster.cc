#include "sim/experiments/model_cluster.h"

#include <algorithm>

namespace pagelend::sim {

std::vector<LruLists::Page> number_pages(const Traffic& traffic) {
  std::vector<LruLists::Page> first{0};
  for (const PlannedJob& job : traffic.jobs) first.push_back(first.back() + job.pattern.pages);
  return first;
}

ModelCluster::ModelCluster(const Traffic& traffic, const Scheduler& clock, size_t nodes,
                           size_t node_pages)
    : traffic_(traffic),
      clock_(clock),
      first_page_(number_pages(traffic)),
      pages_(first_page_.back()),
      own_(pages_.size(), traffic.nodes),
      frames_(nodes, {node_pages}) {}

void ModelCluster::use(size_t job, std::span<const PageIndex> pages) {
  const NodeIndex node = traffic_.jobs[job].node % nodes();
  for (const PageIndex index : pages) {
    const Id id = first_page_[job] + index;
    const Place place = pages_[id].place;
    misses_.disk += place == Place::disk ? 1 : 0;
    misses_.remote += place == Place::guest ? 1 : 0;
    if ((place == Place::disk || place == Place::guest) && traffic_.fits(job)) ++misses_.of_lenders;
    vacate(id);
    make_room(node);
    --frames_[node].free;
    pages_[id] = {static_cast<uint32_t>(clock_.now() / 1us), node, Place::own};
    own_.append(node, id);
  }
}

void ModelCluster::end(size_t job) {
  for (Id id = first_page_[job]; id < first_page_[job + 1]; ++id) vacate(id);
}

uint64_t ModelCluster::age(const Page& page) const {
  const uint64_t age = static_cast<uint64_t>(clock_.now() / 1us) - page.used;
  return page.place == Place::guest ? age + age / 2 : age;
}

void ModelCluster::make_room(NodeIndex node) {
  if (frames_[node].free > 0) return;
  const Id victim = oldest_of(node);
  const auto target = forward(node, pages_[victim]);
  vacate(victim);
  if (!target || *target == node) return;
  if (frames_[*target].free == 0) vacate(oldest_of(*target));
  add_guest(*target, victim);
}

ModelCluster::Id ModelCluster::oldest_of(NodeIndex node) {
  auto& guests = frames_[node].guests;
  for (; !guests.empty(); guests.pop_back()) {
    if (is_guest(node, guests.front())) break;
    std::ranges::pop_heap(guests, std::greater<>());
  }
  if (guests.empty() ||
      (!own_.empty(node) && age(pages_[own_.oldest(node)]) > age(pages_[guests.front().second]))) {
    return own_.oldest(node);
  }
  return guests.front().second;
}

void ModelCluster::add_guest(NodeIndex node, Id id) {
  auto& guests = frames_[node].guests;
  if (guests.size() > 2 * traffic_.node_pages) {
    std::erase_if(guests, [&](auto entry) { return !is_guest(node, entry); });
    std::ranges::make_heap(guests, std::greater<>());
  }
  --frames_[node].free;
  pages_[id].node = node;
  pages_[id].place = Place::guest;
  guests.emplace_back(pages_[id].used, id);
  std::ranges::push_heap(guests, std::greater<>());
}

bool ModelCluster::is_guest(NodeIndex node, std::pair<uint32_t, Id> entry) const {
  const Page& page = pages_[entry.second];
  return page.place == Place::guest && page.node == node && page.used == entry.first;
}

void ModelCluster::vacate(Id id) {
  Page& page = pages_[id];
  if (page.place != Place::own && page.place != Place::guest) return;
  if (page.place == Place::own) own_.remove(id);
  ++frames_[page.node].free;
  page.place = Place::disk;
}

}  // namespace pagelend::sim
