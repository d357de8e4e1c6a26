#pragma once

#include <filesystem>
#include <optional>
#include <span>

#include "ahead/messages.h"
#include "os/event_loop.h"
#include "os/process_handle.h"

namespace pagelend::ahead {

/// The daemon's end of a scout. Destroying it kills the scout.
class ScoutProcess {
 public:
  using OnReport = std::function<void(const Report&, std::span<const Sighting>)>;
  using OnLost = std::function<void(std::optional<Refusal>)>;

  /// Throws if the program cannot be started. `on_lost` is called if the scout ends or talks
  /// nonsense, and must destroy this object. `on_report` must not.
  ScoutProcess(EventLoop& loop, const std::filesystem::path& program, const ProcessHandle& process,
               pid_t thread, size_t data_bytes, OnReport on_report, OnLost on_lost);
  ScoutProcess(const ScoutProcess&) = delete;
  ScoutProcess& operator=(const ScoutProcess&) = delete;
  ~ScoutProcess();

  /// Never blocks. A scout that is not reading loses the command.
  void send(const Command& command) const;
  /// False if it was lost. Loads beyond the most that a scout takes are left out.
  bool send(std::span<const PatchedLoad> loads, int window) const;

 private:
  void receive();

  OnReport on_report_;
  OnLost on_lost_;
  Fd socket_;
  pid_t pid_ = 0;
  std::optional<Watch> watch_;
};

}  // namespace pagelend::ahead
