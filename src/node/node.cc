#include "node/node.h"

#include "config/resolve.h"
#include "os/kernel_features.h"
#include "wire/key_file.h"

namespace pagelend {
namespace {

std::optional<NetworkShape> network_shape(const Config& config) {
  if (!config.injected) return std::nullopt;
  const Injected& local = *config.injected;
  NetworkShape shape{.round_trip = local.net_delay, .bits_a_second = 0};
  if (local.net_delay > 0us) shape.bits_a_second = uint64_t{local.link_gbps} * std::giga::num;
  if (local.uplink_gbps > 0) {
    shape.uplinks = std::make_shared<Uplinks>(local.uplinks_file, config.racks(), local.racks,
                                              local.uplink_gbps);
  }
  return shape;
}

DiskModel disk_model(const Config& config) {
  if (!config.injected) return {};
  constexpr std::array kNames{"none", "nvme", "hdd"};
  return DiskModel::named(kNames.at(static_cast<size_t>(config.injected->disk))).value();
}

}  // namespace

Node::Node(EventLoop& event_loop, Config node_config, const kept::Estate* earlier)
    : loop(event_loop),
      config(std::move(node_config)),
      transport(loop, {config.address(), random_boot_id()}, load_key_file(config.key_file),
                network_shape(config)),
      router(transport),
      random(transport.self().boot.low),
      context{transport.self(), loop.timers(), random, router},
      cipher(earlier),
      cache(context, cipher,
            {.memory_pages = config.memory_bytes / kPageBytes,
             .epochs = {.seeds = config.addresses(),
                        .epoch = config.epoch,
                        .lend = config.lend,
                        .link_gbps = link_gbps(config),
                        .racks = config.racks()},
             .always_borrow = config.always_borrow}),
      disk(loop, config.store_dir, disk_model(config)),
      seals(loop, disk, cache.memory, cache.directory, cache.owner,
            {.key_file = config.key_file,
             .lend = config.lend,
             .sealer = config.sealer,
             .indexes = config.indexes,
             .file_servers = config.file_servers}),
      admin(loop, config.run_dir),
      volumes(loop, cache, disk, admin, config),
      pager(loop, cache, disk, seals, config.run_dir, earlier) {
  if (earlier != nullptr) cache.owner.succeed(*earlier, cipher.generation());
  cache.owner.borrowing().open_shard_link = [this] {
    return transport.open_shard_link(cache.owner.borrowing().fetches.shard_room());
  };
  pager.set_shard_ports(transport.shard_ports());
  pager.set_lift_cgroups(config.lift_cgroups);
  if (config.userfaultfd_group) pager.set_userfaultfd_group(*config.userfaultfd_group);
  if (const char* lacking = kernel::lacks_for_agent(config.page_on_old_kernel))
    pager.refuse_jobs(kernel::refusal_without(lacking));
  pager.set_full_disk_wait(config.full_disk_wait);
  cache.owner.borrowing().links.inward.cap(config.max_gbps * 1e9);
  cache.owner.borrowing().links.outward.cap(config.max_gbps * 1e9);
  const double gbps = link_gbps(config);
  pager.set_link_speed(1e9 * (config.max_gbps > 0 ? std::min(config.max_gbps, gbps) : gbps));
  transport.shape_packets(config.dscp, config.mtu);
  if (config.borrow_bytes) pager.set_default_borrow(*config.borrow_bytes);
  if (config.max_borrow_bytes) pager.set_max_borrow(*config.max_borrow_bytes);
  transport.cover_payloads(has_changed_key(config.key_file));
  transport.deliver_to(router);
}

}  // namespace pagelend
