#include "sim/paging/paged_job.h"

#include <fmt/format.h>

#include "sim/world/dice.h"

namespace pagelend::sim {
namespace {

constexpr size_t kMaxForks = 16;
constexpr size_t kMaxRunning = 4;
/// Of a process's addresses, which are searched in turn. All at once would double a seed's time.
constexpr size_t kBytesInLook = 512 * kOsPageBytes;

pager::Quota::Caps caps_for(Timers& timers, size_t cap) {
  if (cap == 0) return {};
  return {std::make_shared<pager::Allocation>(timers, cap)};
}

template <class Visit>
void for_each_paged_frame(FakeProcess& process, Range range, Visit visit) {
  for (uintptr_t address = range.start; const OsPage& page : process.pages(range)) {
    if (page.frame && page.is_usable && !page.is_being_discarded && !page.is_unpaged)
      visit(address, page);
    address += kOsPageBytes;
  }
}

}  // namespace

// The addresses have room for the heap and half as much again, so that freed ones are soon reused.
PagedJob::Guest::Guest(PagedJob& job, int number)
    : process(job.world_, job.node_.verdict, job.options_.pace,
              job.options_.habits.heap_os_pages * 3 / 2, job.frames_in_use_, job.options_.stripes),
      agent(process, job.node_.verdict,
            [&job, number](FakeAgent::Says message) {
              job.send(number, [message](Guest& guest) { guest.paged->hear(message); });
            }),
      memory(job.node_.host, job.node_.verdict, process, job.options_.pace,
             job.options_.queued_installs,
             [&job](const char* reason) { job.status_.fail(reason); }),
      program(job.world_, job.node_.verdict, job.node_.host.node(), job, number, process, agent,
              job.options_.habits) {
  process.overlap_shards = [&job] { job.node_.shards->overlap(); };
}

PagedJob::PagedJob(PagingNode& node, const Options& options, Narrate narrate)
    : node_(node),
      world_(node.host.world()),
      options_(options),
      narrate_(std::move(narrate)),
      status_(node.counters, [this](const std::string& reason) { fail(reason); }),
      quota_(node.cache.memory, node.cache.resident, caps_for(node.slicer.timers(), options.cap)),
      scratch_(node.slicer.timers(), node.cache.memory, node.disk, node.cache.owner,
               [this](const std::string& reason) { fail(reason); }),
      tables_(node.tables, 0, [this] { fail("its tables are too large"); }),
      patches_(node.cache.memory, scratch_, node.patches),
      twins_(node.slicer.timers(), patches_, tables_, quota_.limit()),
      reaper_(node.slicer, [] {}) {
  slots_.reads = this;
  add_process().start(false);
  page(guests_.front().process.userfaults.front().number())->start();
}

PagedJob::~PagedJob() {
  for (Guest& guest : guests_) guest.process.kill();
  for (Guest& guest : guests_) guest.paged.reset();
  node_.shards->finish_steps();
}

void PagedJob::stored(uintptr_t /*address*/, pager::Slots::Slot /*slot*/, Bytes /*page*/) {
  const uint64_t now = scratch_.counters().stored_pages;
  if (std::exchange(stored_pages_, now) == now) fail("an old slot was offered to its imports");
}

bool PagedJob::admit_fork() {
  if (forks_ == kMaxForks || running_ == kMaxRunning) return false;
  ++forks_;
  ++running_;
  return true;
}

Program& PagedJob::add_process() {
  const auto number = static_cast<int>(guests_.size());
  narrate_(fmt::format("process {} is made", number));
  return guests_.emplace_back(*this, number).program;
}

PagedProcess* PagedJob::page(int userfaultfd) {
  Guest& guest = *std::ranges::find(guests_, userfaultfd, [](const Guest& each) {
    return each.process.userfaults.front().number();
  });
  if (!failure_.empty()) return nullptr;
  auto space = std::make_unique<pager::AddressSpace>(node_.slicer, quota_, node_.parked_pages,
                                                     tables_, slots_, status_);
  guest.paged = std::make_unique<PagedProcess>(
      node_.host, node_.slicer, options_.pace,
      PagedProcess::Job{
          quota_,
          status_,
          node_.fork_pages,
          std::bind_front(&PagedJob::page, this),
          {std::bind_front(&ShardThreads::hire, &*node_.shards), options_.forces_shards}},
      reaper_.share(std::move(space), {}), guest.process, guest.agent, guest.memory);
  return guest.paged.get();
}

// The agent's thread may be at any point of a batch.
void PagedJob::exited(int number) {
  world_.scheduler.in(options_.pace.draw(world_.random), lifetime_.guard([this, number] {
    FakeProcess& process = guests_[static_cast<size_t>(number)].process;
    if (process.is_dead()) return;
    narrate_(fmt::format("process {} exits", number));
    process.kill();
    --running_;
    send(number, [](Guest& guest) {
      guest.paged.reset();
      guest.has_ended = true;
    });
  }));
}

void PagedJob::send(int number, std::function<void(Guest&)> message) {
  Guest& guest = guests_[static_cast<size_t>(number)];
  guest.last_message =
      std::max(guest.last_message, world_.now() + options_.pace.draw(world_.random));
  world_.scheduler.at(guest.last_message,
                      lifetime_.guard([this, &guest, message = std::move(message)] {
                        if (!guest.has_ended) node_.host.turn([&] { message(guest); });
                      }));
}

// A signal takes a moment to arrive, and the program goes on checking until then.
void PagedJob::fail(const std::string& reason) {
  if (!failure_.empty()) return;
  failure_ = reason;
  narrate_(fmt::format("the daemon ends the job: {}", reason));
  world_.scheduler.in(options_.pace.draw(world_.random), lifetime_.guard([this] {
    for (Guest& guest : guests_) guest.process.kill();
    node_.host.turn([this] {
      for (Guest& guest : guests_) {
        guest.paged.reset();
        guest.has_ended = true;
      }
    });
  }));
}

// The daemon has let go of pages that are being discarded, and may have lost those whose move has
// been overtaken, for which it is about to end the job. What a process has gained since it made
// room for a child is charged only by the time that the child runs.
size_t PagedJob::count_frames_beyond(size_t os_pages) {
  if (frames_in_use_ <= os_pages) return frames_in_use_;
  double frames = 0;
  for (Guest& guest : guests_) {
    if (guest.process.is_dead() || !guest.agent.is_accepted()) continue;
    pager::PageRef near;
    for_each_paged_frame(guest.process, guest.process.addresses(),
                         [&](uintptr_t address, const OsPage& page) {
                           if (!guest.paged->entry_at(address, near).incomplete)
                             frames += 1.0 / static_cast<double>(page.frame.use_count());
                         });
  }
  return static_cast<size_t>(frames);
}

// A shard may have installed a page that is still loading.
std::string PagedJob::find_unmarked_half() {
  std::string found;
  for (size_t number = 0; Guest & guest : guests_) {
    if (!guest.process.is_dead() && guest.agent.is_accepted() && guest.paged->is_current() &&
        std::exchange(guest.process.was_called, false)) {
      pager::PageRef near;
      const Range all = guest.process.addresses();
      const uintptr_t start = guest.looked_until < all.end ? guest.looked_until : all.start;
      const Range part = all.within({start, start + kBytesInLook});
      guest.looked_until = part.end;
      for_each_paged_frame(guest.process, part, [&](uintptr_t address, const OsPage& /*page*/) {
        const pager::Page entry = guest.paged->entry_at(address, near);
        if (entry.state == pager::Page::State::absent && !entry.incomplete)
          found = fmt::format("process {} has an unmarked half at {:#x}", number, address);
      });
    }
    ++number;
  }
  return found;
}

bool PagedJob::has_uncounted_pages() const {
  return std::ranges::any_of(guests_, [](const Guest& guest) {
    return guest.was_stopped && guest.paged && guest.paged->residency().has_uncharged();
  });
}

std::string PagedJob::stalled_since(Duration time) const {
  for (size_t number = 0; number < guests_.size(); ++number) {
    const auto step = guests_[number].program.longest_step();
    if (guests_[number].process.is_dead() || !step || step->first > time) continue;
    return fmt::format("process {} is stalled in \"{}\" since {} ms", number, step->second,
                       step->first / 1ms);
  }
  return {};
}

bool PagedJob::has_forgotten_thread(Duration passed) {
  bool has_one = false;
  for (Guest& guest : guests_) {
    // A fault keeps its turn for memory, also if its page has come meanwhile.
    if (!guest.paged || guest.paged->awaits_memory()) continue;
    for (FakeUserfault& each : guest.process.userfaults) has_one |= each.has_forgotten(passed);
  }
  return has_one;
}

PagedJob::Guest& PagedJob::draw_guest() { return guests_[below(world_.random, guests_.size())]; }

void PagedJob::interrupt() {
  for (FakeUserfault& each : draw_guest().process.userfaults) each.interrupt(world_.random);
}

void PagedJob::guess() {
  const Guest& guest = draw_guest();
  if (!guest.paged || guest.process.is_dead()) return;
  const Range all = guest.process.addresses();
  std::vector<pager::Foresight::Hint> hints;
  for (uint64_t left = between(world_.random, 1, 20); left > 0; --left) {
    const uintptr_t address = all.start + below(world_.random, all.bytes());
    const bool write = chance(world_.random, 0.5);
    if (!guest.paged->is_evicted(address) || chance(world_.random, 0.1))
      hints.push_back(job::round_down(address, 2) + (write ? pager::Foresight::kWritten : 0));
  }
  guest.paged->foresight().foresee(hints, Urgency::ahead);
}

void PagedJob::stop_for(Duration time) {
  Guest& guest = draw_guest();
  Threads& threads = guest.process.threads;
  if (threads.is_stopped()) return;
  guest.was_stopped = true;
  node_.verdict.probe("fault: process stopped");
  narrate_(fmt::format("a process is stopped for {} ms", time / 1ms));
  threads.set_stopped(true);
  world_.scheduler.in(time, lifetime_.guard([&threads] { threads.set_stopped(false); }));
}

}  // namespace pagelend::sim
