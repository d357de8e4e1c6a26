#pragma once

#include <deque>
#include <string>

#include "config/config.h"
#include "core/base/context.h"

namespace pagelend {

/// A node obeys it only if `number` is one more than the orders that its boot has obeyed. So one
/// that was held up on the network cannot undo a later one.
struct DrainOrder {
  /// Zero for no order.
  uint32_t number = 0;
  bool on = false;
  static auto fields(auto& self) { return std::tie(self.number, self.on); }
};
/// In the order of the hosts, or empty.
using DrainOrders = std::vector<DrainOrder>;

struct StatusRequest {
  static constexpr uint8_t kType = 90;
  static constexpr bool kIsReply = false;

  uint64_t survey = 0;
  uint32_t position = 0;
  DrainOrder order;
  static auto fields(auto& self) { return std::tie(self.survey, self.position, self.order); }
};

struct StatusReply {
  static constexpr uint8_t kType = 91;
  static constexpr bool kIsReply = true;
  static constexpr size_t kMaxStatusBytes = kMaxHeaderBytes - 32;

  StatusRequest request;
  /// JSON, so that nodes of different releases can add to it.
  std::string status;
  static auto fields(auto& self) { return std::tie(self.request, self.status); }
};

/// Asks every node of a real cluster for its status, over the cluster's own authenticated network.
class Survey {
 public:
  /// In the order of the hosts, and empty for a node that did not answer.
  using Statuses = std::vector<std::string>;
  using Done = std::function<void(Statuses&)>;

  static constexpr Duration kTimeout = 700ms;
  /// Any user can ask for a survey, which takes the daemon's time, so this bounds that.
  static constexpr Duration kLeastInterval = 400ms;

  /// Requests carry `padding` bytes more, to try whether large messages get through.
  Survey(Timers& timers, Router& router, std::vector<Host> hosts, size_t padding = 0);

  /// During a survey, only their addresses may change.
  void set_hosts(std::vector<Host> hosts) { hosts_ = std::move(hosts); }

  /// Calls `done` once, within kTimeout of the survey's start. One at a time.
  void start(Done done, DrainOrders orders = {});

 private:
  void ask_some();
  void heard(StatusReply& reply);
  void finish();

  Timers& timers_;
  Router& router_;
  std::vector<Host> hosts_;
  std::vector<std::byte> padding_;
  uint64_t number_ = 0;
  Time started_{};
  DrainOrders orders_;
  Statuses statuses_;
  size_t unanswered_ = 0;
  struct Question {
    Time due;
    uint32_t position;
  };
  std::deque<Question> questions_;
  Done done_;
  Timer ask_;
  Timer give_up_;
};

}  // namespace pagelend
