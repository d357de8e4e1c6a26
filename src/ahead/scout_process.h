#pragma once

#include <filesystem>
#include <optional>
#include <span>

#include "ahead/messages.h"
#include "os/event_loop.h"
#include "os/process_handle.h"

namespace pagelend::ahead {

/// What a scout needs of the pager, to have a runner in the job's memory.
class RunnerHost {
 public:
  virtual ~RunnerHost() = default;

  /// A descriptor of the process's PresenceMap. Throws std::system_error.
  virtual int presence() = 0;
  /// Passes one end of the runner's socket to the agent, and gives the runner a number.
  virtual uint32_t start_runner(int socket) = 0;
  /// `socket` is the other end, and stays open until the runner is ended.
  virtual void runner_started(uint32_t number, pid_t thread, int socket) = 0;
  virtual void end_runner(uint32_t number) = 0;
};

/// The daemon's end of a scout. Destroying it kills the scout and its runner.
class ScoutProcess {
 public:
  using OnReport = std::function<void(const Report&, std::span<const Sighting>)>;
  using OnLost = std::function<void(std::optional<Refusal>)>;

  /// Throws if the program cannot be started. `on_lost` is called if the scout ends or talks
  /// nonsense, and must destroy this object. `on_report` must not.
  ScoutProcess(EventLoop& loop, const std::filesystem::path& program, const ProcessHandle& process,
               RunnerHost& host, pid_t thread, size_t data_bytes, OnReport on_report,
               OnLost on_lost);
  ScoutProcess(const ScoutProcess&) = delete;
  ScoutProcess& operator=(const ScoutProcess&) = delete;
  ~ScoutProcess();

  /// Never blocks. A scout that is not reading loses the command.
  void send(const Command& command) const;
  /// False if it was lost. Loads beyond the most that a scout takes are left out.
  bool send(std::span<const PatchedLoad> loads, int window) const;

 private:
  void receive();
  void hear(RunnerNews thread);

  EventLoop& loop_;
  RunnerHost& host_;
  OnReport on_report_;
  OnLost on_lost_;
  Fd socket_;
  pid_t pid_ = 0;
  /// The two ends of the runner's socket, and its number once the agent has the second.
  Fd to_runner_;
  Fd of_runner_;
  uint32_t runner_ = 0;
  std::optional<Watch> watch_;
  std::optional<Watch> runner_watch_;
};

}  // namespace pagelend::ahead
