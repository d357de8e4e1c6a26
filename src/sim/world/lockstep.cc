#include "sim/world/lockstep.h"

#include <barrier>
#include <thread>
#include <utility>

namespace pagelend::sim {

Lockstep::Lockstep(uint64_t seed, size_t page_bytes, size_t threads,
                   const NetworkConditions& network)
    : threads_(std::clamp<size_t>(threads, 1, kParts)),
      together_(std::max(network.rack_nodes, 2U)) {
  for (size_t index = 0; index < kParts; ++index) {
    Part& part = parts_.emplace_back(mix(seed) + index, page_bytes);
    part.world.network.conditions = network;
    part.world.network.divert = [this, &part, index](const Packet& packet, Duration arrival) {
      const size_t to = part_of(node_of(packet.to.address));
      if (to == index) return false;
      Mailbox& box = part.sent.at(part.filling).at(to);
      if (box.count == box.letters.size()) box.letters.emplace_back();
      Letter& letter = box.letters[box.count++];
      letter.packet = packet;
      letter.arrival = arrival;
      return true;
    };
  }
}

void Lockstep::run_for(Duration duration) {
  const Duration start = parts_.front().world.now();
  const Duration stride = parts_.front().world.network.conditions.one_way;
  const auto settle = [this] {
    for (Part& part : parts_) part.world.run_for(0ns);
  };
  settle();
  std::barrier meeting(static_cast<ptrdiff_t>(threads_));
  std::vector<std::jthread> threads;
  threads.reserve(threads_);
  for (size_t first = 0; first < threads_; ++first) {
    threads.emplace_back([&, first] {
      for (Duration done{}; done < duration; meeting.arrive_and_wait()) {
        done = std::min(done + stride, duration);
        for (size_t index = first; index < kParts; index += threads_) step(index, start + done);
      }
    });
  }
  threads.clear();
  settle();
}

void Lockstep::step(size_t index, Duration end) {
  Part& part = parts_[index];
  const size_t filled = std::exchange(part.filling, 1 - part.filling);
  for (Part& sender : parts_) {
    Mailbox& box = sender.sent.at(filled).at(index);
    if (box.count == 0) continue;
    for (const Letter& letter : std::span(box.letters).first(std::exchange(box.count, 0))) {
      part.world.network.admit(letter.packet, letter.arrival);
    }
  }
  while (part.world.scheduler.step(end)) {
  }
}

}  // namespace pagelend::sim
