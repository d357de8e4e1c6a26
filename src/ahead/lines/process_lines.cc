#include "ahead/lines/process_lines.h"

#include <asm/hwcap2.h>
#include <sys/auxv.h>

#include <bit>

#include "heap/paging/chunk_content.h"

namespace pagelend::pager {
namespace {

using lines::Trial;

/// The caches of a job's processes take about this part of its memory between them.
constexpr size_t kCacheDivisor = 24;
constexpr size_t kMinLines = 256;
/// Single pages on their way, and pages of runs. The link carries the latter in 3 ms.
constexpr size_t kMaxPrefetching = 64;
constexpr size_t kMaxFilling = 512;
/// Runs leave this part of the job's memory spare, for its heap to grow into.
constexpr size_t kHeadroomDivisor = 32;
/// A smaller part of the job's memory is not taken for a table.
constexpr size_t kTableDivisor = 4;
constexpr uint64_t kReviewsOfSeat = 40;
constexpr Duration kLongestRefusalPause = 300s;
constexpr size_t kPagesChargedAtOnce = 64;

size_t lines_for(const Quota& quota, size_t processes) {
  const size_t lines = quota.limit() * kPageBytes / kCacheDivisor / lines::kLineBytes;
  return std::clamp(std::bit_floor(lines / std::max<size_t>(processes, 1)), kMinLines,
                    lines::LineCache::kMaxLines);
}

std::optional<OptionOutcome> refusal_from_the_start(bool makes_raw_calls) {
  // A thread finds its seat by reading its fs base.
  if ((getauxval(AT_HWCAP2) & HWCAP2_FSGSBASE) == 0) return OptionOutcome::old_processor;
  return makes_raw_calls ? std::optional(OptionOutcome::raw_calls) : std::nullopt;
}

// A file's image is many areas, and scouts translate anew whenever they hear of one more.
Range whole_of(const Area& area) {
  if (!area.file || area.offset > area.range.start) return area.range;
  const uint64_t start = area.range.start - area.offset;
  return {start, start + area.file->bytes()};
}

}  // namespace

ProcessLines::ProcessLines(EventLoop& loop, Slicer& slicer, BlockingPool& blocking,
                           ResidentSet& resident, Quota& quota, JobStatus& status,
                           AddressSpace& space, ahead::JobPages& pages, ahead::RunAhead& run_ahead,
                           AgentLink& agent, ProcessOptions& options, Shards& shards,
                           LineServer::Network network, size_t& missing_processes,
                           bool makes_raw_calls)
    : loop_(loop),
      slicer_(slicer),
      blocking_(blocking),
      resident_(resident),
      quota_(quota),
      status_(status),
      space_(space),
      pages_(pages),
      run_ahead_(run_ahead),
      options_(options),
      shards_(shards),
      network_(network),
      missing_processes_(missing_processes),
      patcher_(loop.timers(), blocking, agent.channel()),
      refusal_(refusal_from_the_start(makes_raw_calls)),
      review_(loop.timers(), [this] { review(); }) {
  space_.residency().observer = this;
}

ProcessLines::~ProcessLines() {
  space_.residency().observer = nullptr;
  if (server_) run_ahead_.use_lines(nullptr, {});
  release_charges();
  set_missing(false);
}

size_t ProcessLines::pages_for(size_t lines) const {
  const size_t bytes = window_bytes(lines) + sizeof(LineDesk) +
                       (network_.has_thread_for(lines) ? LineThread::kBytes : 0);
  return round_up(bytes, kPageBytes) / kPageBytes;
}

void ProcessLines::set_missing(bool is_missing) {
  if (std::exchange(is_missing_, is_missing) != is_missing)
    is_missing ? ++missing_processes_ : --missing_processes_;
}

void ProcessLines::set_current(bool is_current) {
  is_current_ = is_current;
  if (server_) server_->marks().set_current(is_current);
}

void ProcessLines::changing(Range range) {
  if (!server_) return;
  server_->marks().withdraw(range);
  server_->marks().review(range);
}

void ProcessLines::loading(Range page, bool fetches) {
  if (fetches) ++activity_.pages;
  if (server_) server_->marks().withdraw(page);
}

void ProcessLines::leaving(Range page) {
  if (server_) server_->marks().review(page);
}

void ProcessLines::before_fetch(const Miss& /*miss*/) {
  if (server_) server_->listen();
  if (!review_.running() && !(refusal_ && options_.outcome(Option::lines) >= refusal_)) {
    activity_ = {};
    remote_before_ = status_.counters().remote;
    borrowable_before_ = status_.counters().borrowable;
    scouted_before_ = run_ahead_.counters().prefetched;
    review_.start_in(Trial::kReviewInterval);
    set_missing(true);
  }
  ++activity_.stalls;
}

Time ProcessLines::wait_began(pid_t thread, uint64_t address) {
  return (server_ ? server_->take_lost_wait(thread, address) : std::nullopt)
      .value_or(loop_.timers().now());
}

void ProcessLines::review() {
  Trial::Activity activity = std::exchange(activity_, {});
  const PagingCounters& counters = status_.counters();
  activity.remote_pages = counters.remote - std::exchange(remote_before_, counters.remote);
  activity.has_room = quota_.spare() > quota_.limit() / kHeadroomDivisor;
  activity.node_threads = run_ahead_.pool().scouts();
  activity.disk_pages = counters.disk - std::exchange(disk_before_, counters.disk);
  activity.borrowable_pages =
      counters.borrowable - std::exchange(borrowable_before_, counters.borrowable);
  activity.written_pages =
      counters.evicted_dirty - std::exchange(written_before_, counters.evicted_dirty);
  const uint64_t scouted = run_ahead_.counters().prefetched;
  activity.scouted_pages = scouted - std::exchange(scouted_before_, scouted);
  if (server_) {
    const LineServer::Counts counts = server_->take_counts();
    activity.lines = counts.used;
    activity.pages -= std::min(activity.pages, counts.promoted);
    status_.count([&](PagingCounters& total) {
      total.lines += counts.fetched;
      total.remote += counts.fetched;
      total.lines_by_thread += counts.by_thread;
    });
    remote_before_ = counters.remote;
    if (++reviews_ % kReviewsOfSeat == 0) server_->free_seats();
  }
  set_missing(server_ || is_busy_ || activity.stalls > 0);
  if (is_missing_) review_.start_in(Trial::kReviewInterval);
  if (is_busy_) return;
  is_spreading_ = false;
  // Each page that a pool's worker fetches is mapped into all the others, and evicts one from all.
  // Its own pace does not show that cost.
  const Residency& residency = space_.residency();
  const bool is_in_pool = missing_processes_ > 1 && residency.shared() > 2 * residency.size();
  trial_.insists =
      options_.choices().options[Option::lines].setting == Setting::always || is_in_pool;
  const Trial::Step step = trial_.review(loop_.timers().now(), activity, server_.has_value());
  if (server_ && (step == Trial::Step::end || must_end())) return end();
  if (step == Trial::Step::survey) survey();
}

// Where lines are off only for want of an entry, a survey tells whether they would help.
void ProcessLines::survey() {
  const Choices& choices = options_.choices();
  const bool is_on = options_.is_on(Option::lines);
  if (!is_on &&
      (choices.path.empty() || choices.options[Option::lines].source != OptionSource::built_in ||
       options_.outcome(Option::lines) == OptionOutcome::would_help)) {
    return trial_.rest(loop_.timers().now());
  }
  if (refusal_) return rest(*refusal_);
  if (loop_.timers().now() < ask_again_at_) return rest(OptionOutcome::agent_refused);
  if (const Hazard hazard = hazard_of(patcher_.process(), options_.choices().ends_on);
      hazard != Hazard::none)
    return rest(hazard == Hazard::traced ? OptionOutcome::traced : OptionOutcome::handles_signals);
  is_busy_ = true;
  // The stalls that keep the reviews going are not heard while a stream explains them. Only a
  // review ends lines for an agent that waits for that.
  set_missing(true);
  review_.no_later_than(loop_.timers().now() + Trial::kReviewInterval);
  // Once lines pay, the faults that are left are mostly those of a growing heap.
  patcher_.survey(choices, server_ && !trial_.has_paid(),
                  [this](const Survey& survey) { use(survey); });
}

void ProcessLines::rest(OptionOutcome why) {
  options_.tell(Option::lines, why);
  is_busy_ = false;
  trial_.rest(loop_.timers().now());
}

bool ProcessLines::must_end() {
  return server_->window().seats().wants_end != 0 ||
         hazard_of(patcher_.process(), options_.choices().ends_on) != Hazard::none;
}

void ProcessLines::use(const Survey& survey) {
  if (server_ && !survey.loads.empty()) return patch(survey.loads);
  if (survey.share < Trial::kLeastShare) {
    if (!survey.has_samples) return rest(OptionOutcome::not_needed);
    if (survey.share + survey.forbidden_share < Trial::kLeastShare)
      return rest(OptionOutcome::no_hot_loads);
    options_.set_unlisted(survey.unlisted);
    if (!options_.is_on(Option::lines)) return rest(OptionOutcome::would_help);
    return rest(survey.has_unreadable_file ? OptionOutcome::unreadable : OptionOutcome::unlisted);
  }
  // It leaves room for the next process.
  const size_t room = run_ahead_.pool().room_for_lines();
  size_t lines = lines_for(quota_, missing_processes_);
  while (lines > kMinLines && pages_for(lines) > room / 4) lines /= 2;
  if (pages_for(lines) > room) return rest(OptionOutcome::no_seat);
  take_room(pages_for(lines), [this, lines, loads = survey.loads] {
    shards_away_ = shards_.keep_away(lifetime_.guard([this, lines, loads] { open(lines, loads); }));
  });
}

void ProcessLines::open(size_t lines, const std::vector<HotLoad>& loads) try {
  const auto waited = [this](Duration wait) {
    ++activity_.line_waits;
    space_.waited += wait;
    status_.count([wait](PagingCounters& counters) {
      ++counters.lines_awaited;
      counters.waits.add(wait);
    });
  };
  const auto room = [this] {
    using enum LineServer::Room;
    return quota_.spare() > quota_.limit() / kHeadroomDivisor ? plenty
           : quota_.spare() > 0                               ? some
                                                              : none;
  };
  server_.emplace(loop_, slicer_, patcher_.process(), space_, network_, lines, quota_.limit(),
                  LineServer::Hooks{.stalled = std::bind_front(&ProcessLines::on_stall, this),
                                    .waited = waited,
                                    .room = room,
                                    .prefetch = std::bind_front(&ProcessLines::prefetch, this)});
  server_->marks().set_current(is_current_);
  patcher_.ends_on = options_.choices().ends_on;
  patcher_.open(server_->window(), [this, loads](std::optional<OptionOutcome> refusal) {
    if (!refusal) return patch(loads);
    if (refusal == OptionOutcome::agent_refused) {
      ask_again_at_ = loop_.timers().now() + refusal_pause_;
      refusal_pause_ = std::min(2 * refusal_pause_, kLongestRefusalPause);
    } else {
      refusal_ = refusal;
    }
    options_.tell(Option::lines, *refusal);
    end();
  });
} catch (const std::system_error&) {
  end();
}

void ProcessLines::patch(const std::vector<HotLoad>& loads) {
  patcher_.on_jump = [this] {
    status_.count([](PagingCounters& counters) { ++counters.patched_loads; });
    options_.tell(Option::lines, OptionOutcome::used);
  };
  patcher_.patch(loads, [this] {
    const std::vector<ahead::PatchedLoad> before = std::exchange(loads_, patcher_.loads());
    for (ahead::PatchedLoad& load : loads_) {
      const auto known = std::ranges::find(before, load.address, &ahead::PatchedLoad::address);
      if (known != before.end()) load = *known;
    }
    if (loads_.empty()) {
      options_.tell(Option::lines, OptionOutcome::no_hot_loads);
      return end();
    }
    run_ahead_.use_lines(&*server_, loads_);
    is_busy_ = false;
    is_spreading_ = loads_.size() > before.size();
    if (!is_spreading_) return trial_.rest(loop_.timers().now());
    trial_.patched(loop_.timers().now());
    must_end() ? end() : survey();
  });
}

void ProcessLines::end() {
  is_busy_ = true;
  patcher_.close([this] {
    loads_.clear();
    run_ahead_.use_lines(nullptr, {});
    server_.reset();
    shards_away_.reset();
    release_charges();
    trial_.ended(loop_.timers().now());
    is_busy_ = false;
  });
}

// Scouts hear which memory a load reads only once it has missed there. Blind ones then read
// zeros, which would lead them astray in anything but a table.
void ProcessLines::on_stall(pid_t thread, const ahead::Stall& stall) {
  const auto load = std::ranges::find(loads_, stall.registers->rip, &ahead::PatchedLoad::address);
  if (load == loads_.end()) return;
  const Area* area = load->covers(stall.address) ? nullptr : space_.areas().find(stall.address);
  const Range table = area != nullptr ? whole_of(*area) : Range{};
  if (table.bytes() > quota_.limit() * kPageBytes / kTableDivisor) {
    load->start = load->end == 0 ? table.start : std::min(load->start, table.start);
    load->end = std::max(load->end, table.end);
    run_ahead_.use_lines(&*server_, loads_);
  }
  if (!is_spreading_) run_ahead_.stalled(thread, stall);
}

size_t ProcessLines::prefetch(uint64_t address, size_t pages) {
  const size_t most = pages == 1 ? kMaxPrefetching : quota_.limit() / kHeadroomDivisor;
  if (prefetching_ + pages > std::clamp(most, kMaxPrefetching, kMaxFilling)) return 0;
  const uint64_t start = address - address / kPageBytes % pages * kPageBytes;
  size_t asked = 0;
  for (uint64_t page = start; page < start + pages * kPageBytes; page += kPageBytes) {
    if (!pages_.evicted(page)) continue;
    ++asked;
    ++prefetching_;
    pages_.prefetch(page, pages == 1 ? Urgency::ahead : Urgency::guess, false,
                    lifetime_.guard([this](bool /*installed*/) { --prefetching_; }));
  }
  return asked;
}

void ProcessLines::take_room(size_t pages, std::function<void()> done) {
  room_ += pages;
  run_ahead_.pool().line_pages += pages;
  charge(pages, std::move(done));
}

// The pieces take turns with faults. Behind them it would starve, and all at once it would hold
// them up for as long as the victims take to be written.
void ProcessLines::charge(size_t pages, std::function<void()> done) {
  if (pages == 0) return done();
  const auto charged = [this, pages, done = std::move(done)](Charge piece) {
    const size_t got = piece.pages();
    resident_.add_fixed(static_cast<ptrdiff_t>(got));
    charged_ += got;
    charges_.push_back(std::move(piece));
    charge(pages - got, done);
  };
  quota_.charge(std::min(pages, kPagesChargedAtOnce), lifetime_.guard(charged), true);
}

void ProcessLines::release_charges() {
  resident_.add_fixed(-static_cast<ptrdiff_t>(std::exchange(charged_, 0)));
  charges_.clear();
  run_ahead_.pool().line_pages -= std::exchange(room_, 0);
}

}  // namespace pagelend::pager
