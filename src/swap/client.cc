#include "swap/client.h"

#include <poll.h>

#include "admin/client.h"
#include "os/processes.h"
#include "os/unix_socket.h"
#include "swap/device.h"
#include "swap/protocol.h"

namespace pagelend::swap {

bool is_on(const std::filesystem::path& run_dir) {
  try {
    connect_unix(service_dir(run_dir) / kAdminSocket);
    return true;
  } catch (const std::system_error& error) {
    return error.code() == std::errc::resource_unavailable_try_again;
  }
}

void turn_off(const std::filesystem::path& run_dir, bool force) {
  const Json status = admin_call(service_dir(run_dir), kOffVerb, {{"force", force}});
  const Fd service = open_process(status.at("pid"));
  pollfd exit{.fd = service.get(), .events = POLLIN};
  if (service) poll(&exit, 1, -1);
  const std::string device = status.at("device");
  if (std::ranges::count(areas_in_use(), device) == 0) return;
  throw std::runtime_error(fmt::format(
      "the kernel still swaps to {0}. Delete the shared memory that jobs have left, and run "
      "swapoff {0}",
      device));
}

}  // namespace pagelend::swap
