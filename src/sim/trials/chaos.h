#pragma once

#include <deque>

#include "sim/trials/machine.h"

namespace pagelend::sim {

using Machines = std::deque<Machine>;
/// Takes one line of a trial's story.
using Narrate = std::function<void(std::string_view)>;

/// Injects faults at random times. Each trial draws its own few kinds, since a fault that is always
/// there hides what the others do.
class Chaos {
 public:
  Chaos(World& world, Verdict& verdict, Machines& machines, Duration epoch, Narrate narrate);

  /// Undoes every fault, restarts the dead, and injects no more.
  void end();

 private:
  using Fault = void (Chaos::*)(NodeIndex);

  void inject();
  NodeIndex draw_victim();
  void tell(std::string_view fault, NodeIndex node, Duration lasting);
  /// Runs `undo` after a random while, or at the end.
  void for_a_while(std::string_view fault, NodeIndex node, std::function<void()> undo);
  /// The same, unless the node has died by then.
  void in_this_life(std::string_view fault, NodeIndex node, std::function<void(Node&)> undo);

  void kill(NodeIndex node);
  void pause(NodeIndex node);
  void stutter(NodeIndex node);
  void beat(NodeIndex node, Duration period, const std::shared_ptr<bool>& ended);
  void partition(NodeIndex node);
  void cut_one_way(NodeIndex node);
  void spoil_network(NodeIndex node);
  void jump_clock(NodeIndex node);
  void fail_disk(NodeIndex node);
  void take_memory(NodeIndex node);
  void kill_job(NodeIndex node);

  World& world_;
  Verdict& verdict_;
  Machines& machines_;
  Duration epoch_;
  Narrate narrate_;
  std::vector<Fault> kinds_;
  Duration mean_gap_;
  std::deque<std::function<void()>> undos_;
  bool ended_ = false;
};

}  // namespace pagelend::sim
