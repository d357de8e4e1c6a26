#include "sim/world/world.h"

#include "sim/world/host.h"

namespace pagelend::sim {

World::World(uint64_t seed, size_t page_bytes)
    : random(mix(seed)),
      network(scheduler, random(), page_bytes,
              [this](NodeIndex node, const Packet& packet) {
                if (Host* receiver = host(node)) receiver->receive(packet);
              }),
      page_bytes_(page_bytes) {}

void World::run_for(Duration duration) {
  const Duration end = now() + duration;
  settle();
  while (scheduler.step(end)) {
  }
  settle();
}

bool World::run_until(const std::function<bool()>& done, Duration limit) {
  const Duration end = now() + limit;
  settle();
  while (!done() && scheduler.step(end)) {
  }
  settle();
  return done();
}

// Brings every node's clock up to date, and notices timers that were started from outside.
void World::settle() {
  for (Host* each : hosts_) {
    if (each != nullptr) each->turn([] {});
  }
}

}  // namespace pagelend::sim
