#include "store/disk_faults.h"

#include <csignal>

namespace pagelend {

void add_disk_fault_verbs(AdminServer& admin, FileDisk& disk) {
  admin.on("disk_faults", [&disk](const Json& request, const Caller& caller) {
    caller.require_admin();
    disk.inject({.full = request.value("full", false),
                 .fail_reads = request.value("fail_reads", false),
                 .fail_writes = request.value("fail_writes", false),
                 .fail_syncs = request.value("fail_syncs", false),
                 .corrupt_reads = request.value("corrupt_reads", false)});
    return Json::object();
  });
  admin.on("power_loss", [&disk](const Json& request, const Caller& caller) {
    caller.require_admin();
    disk.lose_power(request.value("seed", uint64_t{0}));
    (void)raise(SIGKILL);
    return Json::object();
  });
}

}  // namespace pagelend
