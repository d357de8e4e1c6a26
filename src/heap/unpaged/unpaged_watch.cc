#include "heap/unpaged/unpaged_watch.h"

#include "heap/linux/proc_maps.h"
#include "os/units.h"

namespace pagelend::pager {
namespace {

constexpr Duration kInterval = 100ms;
constexpr Duration kCloseInterval = 10ms;
constexpr size_t kMaxAdoptedAtOnce = 256;
/// Of one mapping, to see whether it is worth a note.
constexpr size_t kMaxSampledBytes = size_t{256} << 20U;
/// What code, tables and small stacks usually take.
constexpr size_t kUsualBytes = size_t{8} << 20U;
constexpr size_t kUsualThreads = 8;
constexpr size_t kWorthNotingBytes = size_t{4} << 20U;

std::string describe(const KernelMapping& mapping) {
  if (mapping.name == "[stack]") return "the main thread's stack";
  if (mapping.anonymous) return "memory that was not mapped through the C library";
  if (mapping.shared && mapping.writable) return fmt::format("the shared memory {}", mapping.name);
  return fmt::format("the kernel's mapping of {}", mapping.name);
}

bool is_ours(const KernelMapping& mapping) { return mapping.name.starts_with("/memfd:pagelend"); }

/// The kernel cannot drop these pages either, since they have no file on a disk.
bool is_shared_memory(const KernelMapping& mapping) {
  constexpr std::array kNames{"/dev/zero", "/dev/shm/", "/SYSV", "/memfd:", "[anon_shmem:"};
  return mapping.shared && std::ranges::any_of(kNames, [&](const char* start) {
           return mapping.name.starts_with(start);
         });
}

// An index has no page while it waits to be offered, which can take as long as its first read.
bool is_worth_noting(const ProcessHandle& process, const KernelMapping& mapping) {
  const bool is_vast = mapping.range.bytes() > kMaxSampledBytes && !mapping.anonymous;
  if (is_vast && is_shared_memory(mapping)) return true;
  const size_t enough = is_vast ? 1 : kWorthNotingBytes / kOsPageBytes;
  const Range sample = mapping.range.within({0, mapping.range.start + kMaxSampledBytes});
  return populated_halves(open_pagemap(process), sample, enough).size() == enough;
}

}  // namespace

UnpagedWatch::UnpagedWatch(Timers& timers, Slicer& slicer, BlockingCalls blocking,
                           UnpagedCharges& charges, JobStatus& status, AddressSpace& space,
                           const Loader& loader, Adopter& adopter, Grant& grant,
                           ProcessHandle process, bool makes_raw_calls,
                           std::function<Files(size_t)> files)
    : blocking_(blocking),
      charges_(charges),
      status_(status),
      space_(space),
      loader_(loader),
      adopter_(adopter),
      grant_(grant),
      process_(std::move(process)),
      makes_raw_calls_(makes_raw_calls),
      files_(std::move(files)),
      explained_(kUsualBytes),
      check_(slicer, [this] { check(); }),
      next_check_(timers, [this] { check_.ask(); }) {
  next_check_.start_in(kCloseInterval);
}

template <class Look, class Use>
void UnpagedWatch::look(Look look, Use use) {
  ++looking_;
  blocking_.fetch(std::move(look), lifetime_.guard([this, use = std::move(use)](const auto& seen) {
    --looking_;
    use(seen);
  }));
}

// The kernel may show these while the tables do not: pages that a shard has only just installed,
// which are charged already, and those that are being discarded.
size_t UnpagedWatch::bytes_in_transit() const {
  constexpr size_t kMostUnheard = 256;
  const Range discarded = grant_.discarded().within(job::kEverywhere);
  return std::min(loader_.under_way(), kMostUnheard) * kPageBytes +
         (discarded.empty() ? 0 : discarded.bytes());
}

size_t UnpagedWatch::bytes_outside(const ProcessSize& size, size_t paid_bytes) const {
  const size_t charged = (space_.residency().size() + space_.residency().shared()) * kPageBytes +
                         std::min(size.anonymous, grant_.covered_pages() * kPageBytes) +
                         std::min(size.resident - size.anonymous, paid_bytes);
  return size.page_tables + size.resident - std::min(size.resident, charged);
}

// Nothing cheap tells them from the process's other anonymous memory outside the pager.
size_t UnpagedWatch::bytes_of_stack_tops(const ProcessSize& size) const {
  const size_t others =
      (space_.residency().size() + space_.residency().shared() + grant_.covered_pages()) *
          kPageBytes +
      job::Grant::kUnchargedBytes;
  const size_t threads = size.threads - std::min(size.threads, kUsualThreads);
  return std::min(size.anonymous - std::min(size.anonymous, others), threads * job::kStackTopBytes);
}

// Those that are not charged yet lie within the usual bytes, which come on top of the limit. So
// room is made first, as for a fault. The estimate also jumps whenever many pages are leaving.
void UnpagedWatch::charge_stack_tops() {
  if (awaits_room_ || part_.wanted >= stack_tops_) return;
  if (part_.charged < part_.wanted) return charges_.set(part_, stack_tops_);
  awaits_room_ = true;
  const auto charged = [this](Charge room) {
    awaits_room_ = false;
    const size_t pages = std::exchange(room, {}).pages();
    charges_.set(part_, std::max(part_.wanted, std::min(stack_tops_, part_.wanted + pages)));
    charge_stack_tops();
  };
  Quota& quota = charges_.quota();
  const size_t pages = std::min(stack_tops_ - part_.wanted, quota.longest_run());
  quota.charge(pages, lifetime_.guard(charged), true);
}

void UnpagedWatch::check() {
  // A discard may end while the size is read.
  const size_t in_transit = bytes_in_transit();
  const ProcessSize size = size_of(process_);
  grant_.review(size);
  const Files files = files_(size.resident - size.anonymous);
  const size_t seen = bytes_outside(size, files.paid_bytes);
  const size_t outside = outside_ = std::clamp(outside_, seen - std::min(seen, in_transit), seen);
  // What a small program leaves of the usual bytes is no room for a file's pages.
  if (!files.has_unpaid || !outside_without_files_) outside_without_files_ = outside;
  const size_t usual = std::min(kUsualBytes, *outside_without_files_);
  const size_t before = part_.charged;
  const size_t unusual = (outside - std::min(outside, usual)) / kPageBytes;
  stack_tops_ = std::min(bytes_of_stack_tops(size), outside) / kPageBytes;
  charges_.set(part_, std::max(unusual, std::min(stack_tops_, part_.wanted)));
  charge_stack_tops();
  if (files.has_unpaid || charges_.has_uncharged()) charges_.share_nodes_excess();
  const bool may_grow = makes_raw_calls_ || files.has_unpaid || part_.charged > before + kRunPages;
  next_check_.start_in(may_grow ? kCloseInterval : kInterval);
  charges_.saw(outside - std::min(outside, size.page_tables));
  if (looking_ > 0 || loader_.paused() || adopter_.is_busy()) return;
  if (const auto unexplained = std::exchange(unexplained_, {})) {
    const size_t left = std::min(outside, *unexplained);
    explained_ = left + std::max(left / 2, kWorthNotingBytes);
  }
  if (outside <= explained_) return;
  // smaps walks all page tables, which takes long in a large process, so only adoption reads it.
  look([process = process_,
        file = adopts() ? "smaps" : "maps"] { return read_mappings(process, file); },
       [this, outside](const std::vector<KernelMapping>& mappings) {
         if (loader_.paused()) return;
         unexplained_ = outside;
         inspect(mappings);
       });
}

// The report would come too late for a job that its cgroup kills, or that runs all night.
void UnpagedWatch::warn_of_shared_memory(const std::vector<KernelMapping>& unpaged) {
  size_t bytes = 0;
  for (const KernelMapping& mapping : unpaged)
    bytes += is_shared_memory(mapping) ? mapping.range.bytes() : 0;
  if (!charges_.is_first_beyond_limit(bytes)) return;
  status_.warn(
      fmt::format("This job has mapped {} of shared memory, which is more than its limit and is "
                  "not paged. Kernel swap would page it (pagelend run --swap)",
                  format_size(bytes)));
}

void UnpagedWatch::inspect(const std::vector<KernelMapping>& mappings) {
  std::vector<KernelMapping> large;
  size_t tried = 0;
  for (const KernelMapping& mapping : mappings) {
    if (mapping.executable || !space_.areas().within(mapping.range).empty()) continue;
    if (is_ours(mapping)) continue;
    if (adopts() && Adopter::suits_raw_programs(mapping)) {
      if (++tried > kMaxAdoptedAtOnce) {
        unexplained_.reset();
        break;
      }
      if (adopter_.adopt(mapping.range)) continue;
    }
    const bool is_granted = grant_.is_open() && mapping.anonymous;
    if (!is_granted && mapping.range.bytes() >= kWorthNotingBytes) large.push_back(mapping);
  }
  if (large.empty()) return;
  warn_of_shared_memory(large);
  look(
      [process = process_, large = std::move(large)] {
        std::vector<KernelMapping> used;
        std::ranges::copy_if(large, std::back_inserter(used),
                             std::bind_front(is_worth_noting, process));
        return used;
      },
      [this](const std::vector<KernelMapping>& used) {
        for (const KernelMapping& mapping : used) {
          if (space_.areas().within(mapping.range).empty())
            status_.note(fmt::format("{} could not be paged", describe(mapping)));
        }
      });
}

}  // namespace pagelend::pager
