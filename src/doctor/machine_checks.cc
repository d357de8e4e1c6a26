#include <fcntl.h>
#include <fmt/ranges.h>
#include <linux/magic.h>
#include <linux/userfaultfd.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/utsname.h>
#include <sys/vfs.h>

#include <fstream>
#include <thread>

#include "admin/client.h"
#include "ahead/scout/fault_sampler.h"
#include "doctor/checks.h"
#include "os/kernel_features.h"
#include "os/socket_pair.h"
#include "os/units.h"
#include "store/file_disk.h"
#include "swap/client.h"
#include "wire/key_file.h"

namespace pagelend {
namespace {

constexpr const char* kFaultDevice = "/dev/userfaultfd";

/// The folder, or the one in which the node would create it.
std::filesystem::path nearest_existing(std::filesystem::path folder) {
  while (!exists(folder)) folder = folder.parent_path();
  return folder;
}

Finding look_at_store(const Config& config) try {
  const std::filesystem::path folder = nearest_existing(config.store_dir);
  struct statfs system{};
  must(statfs(folder.c_str(), &system), "cannot look at {}", folder.native());
  if (system.f_type == TMPFS_MAGIC || system.f_type == RAMFS_MAGIC) {
    return problem(
        fmt::format("{} is in memory: set store_dir to a folder on a local disk", folder.native()));
  }
  try {
    EventLoop loop;
    FileDisk(loop, folder, {}).open_temporary();
  } catch (const std::system_error& error) {
    return problem(
        fmt::format("{}: set store_dir to a folder of root's on ext4 or XFS", error.what()));
  }
  const uint64_t free = system.f_bavail * system.f_frsize;
  const std::string room =
      fmt::format("{} has {} free", config.store_dir.native(), format_size(free));
  if (free >= 2 * config.memory_bytes) return fine(room);
  return warning(
      fmt::format("{}, and a job that fills it is ended: make room for twice the largest "
                  "job's heap, at least {}",
                  room, format_size(2 * config.memory_bytes)));
} catch (const std::exception& error) {
  return problem(error.what());
}

}  // namespace

Finding check_kernel(bool may_be_old) {
  utsname system{};
  must(uname(&system), "uname");
  const auto verdict = [](const char* lacking) {
    return lacking == nullptr ? "yes" : fmt::format("no, it lacks {}", lacking);
  };
  const char* lacking = kernel::lacks_for_agent(may_be_old);
  std::string agent = verdict(lacking);
  if (const auto slower = kernel::lacks_for_speed(); lacking == nullptr && !slower.empty())
    agent += fmt::format(", in the older way without {}", fmt::join(slower, ", "));
  const std::string ways =
      fmt::format("Linux {}. Agent: {}. Swap: {}. Mount: {}", system.release, agent,
                  verdict(kernel::lacks_for_swap()), verdict(kernel::lacks_for_mount()));
  if (lacking != nullptr) {
    if (swap::is_on(kDefaultRunDir)) return fine(ways + ". Kernel swap pages all jobs");
    return problem(ways + ". No job can be paged: " + kernel::advice_without_agent());
  }
  if (!std::filesystem::exists(kFaultDevice)) {
    return problem(
        fmt::format("there is no {}: boot a kernel with CONFIG_USERFAULTFD, or pass the "
                    "device into the container",
                    kFaultDevice));
  }
  if (kernel::has_moves() && kernel::maps_write_protected()) return fine(ways);
  return warning(ways + ". That way can give a job wrong bytes: see page_on_old_kernel");
}

Finding check_permissions() {
  if (kernel::lacks_for_agent(true) != nullptr && geteuid() == 0) return fine("this user is root");
  const Fd device(open(kFaultDevice, O_RDWR | O_CLOEXEC));
  if (!device) {
    return problem(fmt::format("this user cannot open {}: run the node, and this check, as root",
                               kFaultDevice));
  }
  const Fd faults(ioctl(device.get(), USERFAULTFD_IOC_NEW, O_CLOEXEC));
  uffdio_api api{.api = UFFD_API, .features = UFFD_FEATURE_EVENT_FORK};
  if (ioctl(faults.get(), UFFDIO_API, &api) != 0 && errno == EPERM)
    return problem("this user lacks CAP_SYS_PTRACE: run the node, and this check, as root");
  return fine(fmt::format("this user can open {}", kFaultDevice));
}

Finding check_users(const std::filesystem::path& config_file, const Config& config) {
  namespace fs = std::filesystem;
  for (const fs::path& needed : {config_file, config.run_dir}) {
    for (fs::path path; const fs::path& part : fs::weakly_canonical(fs::absolute(needed))) {
      const fs::file_status found = fs::status(path /= part);
      const fs::perms right = is_directory(found) ? fs::perms::others_exec : fs::perms::others_read;
      if (exists(found) && (found.permissions() & right) == fs::perms::none)
        return warning(
            fmt::format("not all can run jobs, since {} is closed to others", path.native()));
    }
  }
  int yama = 0;
  std::ifstream("/proc/sys/kernel/yama/ptrace_scope") >> yama;
  if (yama >= 2)
    return warning("static programs need kernel swap, since kernel.yama.ptrace_scope is above 1");
  return fine("all can reach the node");
}

Finding check_run_ahead() {
  const auto off = [](const std::string& reason) {
    return warning("off, so jobs wait for one page at a time: " + reason);
  };
  const auto scout =
      std::filesystem::read_symlink("/proc/self/exe").replace_filename("pagelend-scout");
  if (access(scout.c_str(), X_OK) != 0) return off(fmt::format("install {}", scout.native()));
  if (std::thread::hardware_concurrency() < 2) return off("give the machine a second core");
  try {
    const ahead::JobMemory memory(
        Fd(must(open("/proc/self/mem", O_RDONLY | O_CLOEXEC), "cannot open /proc/self/mem")), {});
    const ahead::FaultSampler sampler(gettid(), memory);
  } catch (const std::system_error& error) {
    return off(fmt::format("{}. Run this as root, and allow perf_event_open in a container",
                           error.what()));
  }
  return fine("the scout is installed, and the kernel lets it watch page faults");
}

Finding check_key(const Config& config) {
  if (load_key_file(config.key_file).size() > 1) {
    return warning("a change of key is under way: finish it with 'pagelend keygen --step'");
  }
  return fine(config.key_file);
}

// Nothing ends a process that waits for a frozen file system, so a child does, without our output.
Finding check_store(const Config& config) {
  constexpr std::chrono::seconds kPatience{10};
  auto [ours, theirs] = make_socket_pair();
  if (must(fork(), "cannot start a process") == 0) {
    for (const int each : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) close(each);
    const Finding found = look_at_store(config);
    const std::string text = static_cast<char>(found.level) + found.text;
    _exit(write(theirs.get(), text.data(), text.size()) < 0 ? 1 : 0);
  }
  theirs = Fd();
  pollfd answered{ours.get(), POLLIN};
  std::array<char, 8192> text{};
  if (poll(&answered, 1, kPatience / 1ms) == 1 &&
      read(ours.get(), text.data(), text.size() - 1) > 0)
    return {static_cast<Finding::Level>(text[0]), &text[1]};
  return problem(
      fmt::format("{} has not answered within {} s: thaw its file system, or see 'dmesg'",
                  config.store_dir.native(), kPatience.count()));
}

Finding check_node(const Config& config) {
  const AdminAnswer answer = admin_call_all({{config.run_dir, "status"}}, 1s).front();
  if (!answer.error.empty()) {
    return problem(answer.error +
                   ": run 'systemctl restart pagelend', and see 'journalctl -u pagelend'");
  }
  const Json& status = answer.result;
  if (status.at("version") != PAGELEND_VERSION) {
    return warning(fmt::format("it runs {}, but {} is installed: restart it when it has no jobs",
                               to_text(status["version"]), PAGELEND_VERSION));
  }
  if (status.at("state") == "draining")
    return warning("it is drained: run 'pagelend drain --undo'");
  return fine(fmt::format("process {}, in epoch {}", to_text(status.at("pid")),
                          to_text(status.at("epoch"))));
}

// A node with no others has only unverified volumes, and nothing can be done about that.
Finding check_volumes(const Config& config) {
  const AdminAnswer answer = admin_call_all({{config.run_dir, "volume_list"}}, 1s).front();
  if (!answer.error.empty()) return warning(answer.error + ": run 'pagelend volume list'");
  std::string troubles;
  for (const Json& volume : answer.result) {
    const std::string state = volume.at("state");
    if (state == "ok" || state.starts_with("unverified")) continue;
    troubles += fmt::format("{}{} is {}", troubles.empty() ? "" : "; ",
                            volume.at("name").get<std::string>(), state);
  }
  return troubles.empty() ? fine(fmt::format("{} ready", answer.result.size())) : warning(troubles);
}

}  // namespace pagelend
