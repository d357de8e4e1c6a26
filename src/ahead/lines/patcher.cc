#include "ahead/lines/patcher.h"

#include "heap/linux/userfault.h"

namespace pagelend::pager {
namespace {

using job::Kind;

/// A debugger takes much longer than this from stopping the threads to setting a breakpoint.
constexpr Duration kLookInterval = 5ms;

std::optional<OptionOutcome> refusal_of_code(const ProcessHandle& process, ListedCode* listed) {
  if (!calls_only_through_agent(process, lines::Calls::protecting)) return OptionOutcome::raw_calls;
  if (listed == nullptr) return std::nullopt;
  const std::vector<KernelMapping> mappings = read_mappings(process, "maps");
  if (mappings.empty() || !listed->unlisted(mappings).empty()) return OptionOutcome::unlisted;
  return std::nullopt;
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

void Patcher::survey(const Choices& choices, bool is_quick, std::function<void(Survey)> done) {
  if (!choices.may_change_any_code && !listed_)
    listed_ = std::make_shared<ListedCode>(process(), choices.digests);
  std::vector<HotLoad> known;
  known.reserve(sites_.size());
  for (const Site& site : sites_) known.push_back(site.hot);
  blocking_.fetch(
      process().user(),
      [process = process(), known, listed = listed_, is_quick] {
        return survey_waits(process, known, listed.get(), is_quick);
      },
      lifetime_.guard(std::move(done)));
}

void Patcher::open(lines::SharedWindow& window, const Opened& done) {
  window_ = &window;
  for (const Site& site : sites_) window.add_patch(site.patch);
  const job::Message map_seats{
      .kind = Kind::map_seats, .process = ends_on, .number = lines::Layout::kVersion};
  ask(map_seats, window_->seats_fd(), [=, this](const job::Message& seats) {
    if (seats.number == 0) return done(OptionOutcome::agent_refused);
    ask({.kind = Kind::map_window}, window_->window_fd(), [=, this](const job::Message& answer) {
      agent_ = {.window = answer.number + lines::Layout::kWindow,
                .stacks = answer.number + lines::Layout::kStacks,
                .reader = answer.process,
                .scratch = static_cast<int32_t>(seats.process)};
      if (answer.number == 0) return done(OptionOutcome::agent_refused);
      // From now on the agent has the window closed before the process gets more code.
      blocking_.fetch(
          process().user(),
          [process = process(), listed = listed_] {
            return refusal_of_code(process, listed.get());
          },
          lifetime_.guard(done));
    });
  });
}

void Patcher::patch(std::vector<HotLoad> loads, std::function<void()> done) {
  if (loads.empty()) return done();
  const HotLoad hot = loads.front();
  loads.erase(loads.begin());
  const auto go_on = [this, loads = std::move(loads), done = std::move(done)] {
    patch(loads, done);
  };
  const auto site = std::ranges::find(sites_, hot.load.address(),
                                      [](const Site& site) { return site.patch.address; });
  site != sites_.end() ? write_jump(site - sites_.begin(), go_on) : add_site(hot, go_on);
}

void Patcher::add_site(const HotLoad& hot, const std::function<void()>& done) {
  if (sites_.size() == lines::Window::kMaxPatches) return done();
  const lines::Load::Stub stub = hot.load.stub(hot.target, agent_);
  const auto written = [this, hot, fallback = stub.fallback, done](bool is_written) {
    if (!is_written) return done();
    sites_.push_back({hot, hot.load.patch(hot.jump, hot.target), fallback});
    window_->add_patch(sites_.back().patch);
    write_jump(sites_.size() - 1, done);
  };
  ask({.kind = Kind::map_stub, .number = round_down(hot.target, kOsPageBytes)}, -1,
      [=, this](const job::Message& answer) {
        if (answer.number == 0) return done();
        blocking_.fetch(
            process().user(),
            [process = process(), hot, stub] { return write_stub(process, hot.target, stub.code); },
            lifetime_.guard(written));
      });
}

void Patcher::write_jump(size_t site, std::function<void()> done) {
  if (sites_[site].is_patched) return done();
  ask({.kind = Kind::set_patch, .number = site}, -1,
      [this, site, done = std::move(done)](const job::Message& answer) {
        sites_[site].is_patched = answer.number != 0;
        if (sites_[site].is_patched && on_jump) on_jump();
        done();
      });
}

void Patcher::close(std::function<void()> done) {
  ask({.kind = Kind::unmap_window}, -1,
      [this, done = std::move(done)](const job::Message& /*answer*/) {
        for (Site& site : sites_) site.is_patched = false;
        window_ = nullptr;
        done();
      });
}

// A debugger stops the agent's thread with the others, whatever it has been asked, so the patches
// come out from outside.
void Patcher::look_for_debugger() {
  constexpr Duration kWhileUntraced = 5 * kLookInterval;
  if (hazard_of(process()) != Hazard::traced) return look_for_debugger_.start_in(kWhileUntraced);
  std::vector<lines::Patch> patches;
  patches.reserve(sites_.size());
  for (const Site& site : sites_) patches.push_back(site.patch);
  blocking_.fetch(
      process().user(),
      [process = process(), patches] { return unpatch_if_stopped(process, patches); },
      lifetime_.guard([this](bool was_stopped) {
        if (!was_stopped && !unanswered_.empty()) look_for_debugger_.start_in(kLookInterval);
      }));
}

void Patcher::answered(const job::Message& answer) {
  if (unanswered_.empty()) return;
  const auto hear = std::move(unanswered_.front());
  unanswered_.pop_front();
  if (unanswered_.empty()) look_for_debugger_.cancel();
  hear(answer);
}

void Patcher::ask(const job::Message& request, int fd,
                  std::function<void(const job::Message&)> answered) {
  look_for_debugger_.start_in(kLookInterval);
  unanswered_.push_back(std::move(answered));
  channel_.send(request, {}, fd);
}

}  // namespace pagelend::pager
