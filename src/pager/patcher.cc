#include "pager/patcher.h"

#include "pager/userfault.h"

namespace pagelend::pager {
namespace {

using job::Kind;

/// A debugger stops every thread soon after it attaches. Tracers such as strace never do.
constexpr Duration kLongestAttach = 1s;
constexpr Duration kLookInterval = 2ms;

std::vector<uint8_t> first_of(std::span<const uint8_t> code, size_t bytes) {
  return {code.begin(), code.begin() + static_cast<ptrdiff_t>(bytes)};
}

}  // namespace

std::vector<ahead::PatchedLoad> Patcher::loads() const {
  std::vector<ahead::PatchedLoad> loads;
  for (const Site& site : sites_) {
    if (!site.is_patched) continue;
    loads.push_back(
        {.address = site.patch.address, .length = site.patch.length, .fallback = site.fallback});
    std::ranges::copy(site.patch.original, loads.back().original.begin());
  }
  return loads;
}

void Patcher::survey(std::function<void(Survey)> done) {
  std::vector<HotLoad> known;
  for (const Site& site : sites_) known.push_back(site.hot);
  const auto survey = std::make_shared<Survey>();
  errands_.run(
      channel_.peer().uid,
      [survey, process = channel_.peer(), known] { *survey = survey_waits(process, known); },
      lifetime_.guard([survey, done = std::move(done)] { done(*survey); }));
}

void Patcher::open(lines::SharedWindow& window, std::function<void(bool opened)> done) {
  window_ = &window;
  for (const Site& site : sites_) window.add_patch(site.patch);
  ask({.kind = Kind::map_seats}, window.seats_fd(), [=, this](const job::Message& seats) {
    if (seats.number == 0) return done(false);
    ask({.kind = Kind::map_window}, window_->window_fd(), [=, this](const job::Message& answer) {
      agent_ = {.window = answer.number + lines::Layout::kWindow, .reader = answer.process};
      done(answer.number != 0);
    });
  });
}

void Patcher::patch(std::vector<HotLoad> loads, std::function<void()> done) {
  const auto unmapped = std::ranges::find_if(
      loads, [this](const HotLoad& hot) { return site_at(hot.load.address()) == nullptr; });
  if (unmapped == loads.end() || sites_.size() == lines::Window::kMaxPatches) {
    return write_jumps(loads, std::move(done));
  }
  ask({.kind = Kind::map_stub, .number = round_down(unmapped->target, kHalfBytes)}, -1,
      [this, loads, place = unmapped - loads.begin(), done](const job::Message& answer) mutable {
        const HotLoad& hot = loads[place];
        if (answer.number != 0) {
          auto [code, fallback] = hot.load.stub(hot.target, agent_);
          sites_.push_back({hot, hot.load.patch(hot.jump, hot.target), fallback, std::move(code)});
          window_->add_patch(sites_.back().patch);
        } else {
          loads.erase(loads.begin() + place);
        }
        patch(std::move(loads), std::move(done));
      });
}

// A patch replaces one instruction, so no thread that is held can stand in the middle of it.
void Patcher::write_jumps(const std::vector<HotLoad>& loads, std::function<void()> done) {
  std::vector<Site*> sites;
  std::vector<Edits> groups;
  for (const HotLoad& hot : loads) {
    Site* site = site_at(hot.load.address());
    if (site == nullptr || site->is_patched) continue;
    const lines::Patch& patch = site->patch;
    sites.push_back(site);
    groups.push_back({{.address = site->hot.target, .bytes = site->stub},
                      {patch.address, first_of(patch.original, hot.load.span().bytes()),
                       first_of(patch.patched, patch.length)}});
  }
  hold_threads([=, this](bool held) {
    edit(held ? groups : std::vector<Edits>(), [=](const std::vector<bool>& made) {
      for (size_t i = 0; i < made.size(); ++i) sites[i]->is_patched = made[i];
      done();
    });
  });
}

void Patcher::close(std::function<void()> done) {
  closed_ = std::move(done);
  closing_since_ = loop_.timers().now();
  if (loads().empty()) return unmap_window();
  if (hazard_of(process()) == Hazard::traced) return unpatch_under_debugger();
  hold_threads([this](bool held) { held ? unpatch() : unpatch_under_debugger(); });
}

void Patcher::unpatch_under_debugger() {
  if (is_held_by_debugger(process())) return unpatch();
  if (loop_.timers().now() - closing_since_ > kLongestAttach) return unmap_window();
  await_debugger_.start_in(kLookInterval);
}

// Where the jump is no longer found, the code has been unmapped.
void Patcher::unpatch() {
  std::vector<Edits> groups;
  for (Site& site : sites_) {
    const lines::Patch& patch = site.patch;
    if (!std::exchange(site.is_patched, false)) continue;
    groups.push_back({{patch.address, first_of(patch.patched, patch.length),
                       first_of(patch.original, patch.length)}});
  }
  edit(std::move(groups), [this](const std::vector<bool>& /*made*/) { unmap_window(); });
}

void Patcher::unmap_window() {
  hold_.reset();
  window_ = nullptr;
  ask({.kind = Kind::unmap_window}, -1,
      [this](const job::Message& /*answer*/) { std::exchange(closed_, {})(); });
}

void Patcher::answered(const job::Message& answer) {
  if (unanswered_.empty()) return;
  const auto hear = std::move(unanswered_.front());
  unanswered_.pop_front();
  hear(answer);
}

void Patcher::ask(const job::Message& request, int fd,
                  std::function<void(const job::Message&)> answered) {
  unanswered_.push_back(std::move(answered));
  channel_.send(request, {}, fd);
}

Patcher::Site* Patcher::site_at(uint64_t address) {
  const auto found =
      std::ranges::find(sites_, address, [](const Site& site) { return site.patch.address; });
  return found != sites_.end() ? &*found : nullptr;
}

void Patcher::hold_threads(std::function<void(bool held)> done) {
  hold_ = std::make_shared<ThreadHold>(loop_, errands_, channel_.peer(), link_.thread(),
                                       std::move(done));
}

// The errand keeps the hold, so that the threads stay still until it has written, come what may.
void Patcher::edit(std::vector<Edits> groups, std::function<void(const std::vector<bool>&)> done) {
  const auto made = std::make_shared<std::vector<bool>>();
  errands_.run(
      channel_.peer().uid,
      [made, process = channel_.peer(), groups = std::move(groups)] {
        for (const Edits& edits : groups) made->push_back(edit_code(process, edits));
      },
      [hold = std::move(hold_), done = lifetime_.guard(std::move(done)), made]() mutable {
        hold.reset();
        done(*made);
      });
}

}  // namespace pagelend::pager
