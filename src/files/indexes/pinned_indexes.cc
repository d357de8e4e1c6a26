#include "files/indexes/pinned_indexes.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <fstream>

#include "files/indexes/preload_protocol.h"
#include "os/text_file.h"

namespace pagelend::pager {
namespace {

/// In the store's folder. Each pin is its user's number, its path and a zero byte. After kSizes,
/// which 0.4.0 did not write, each has the pages of its file, or 0 if that was not seen to fit.
constexpr const char* kFile = "pins";
constexpr char kSizes = '#';
constexpr Duration kBetweenReviews = 2s;
constexpr Duration kLongestPause = 30min;
constexpr Duration kBetweenAsks = 200ms;
/// A member that is silent for so many is taken to be down.
constexpr int kMostAsks = 50;
constexpr int kPatientAsks = 40;
constexpr size_t kRememberedRemovals = 1024;

/// To every member, until it answers.
struct Unpin {
  static constexpr uint8_t kType = 75;
  static constexpr bool kIsReply = false;

  uint64_t id = 0;
  std::string path;
  /// A node that has removed pins answers without waiting for its disk any longer.
  bool is_overdue = false;
  static auto fields(auto& self) { return std::tie(self.id, self.path, self.is_overdue); }
};
struct Unpinned {
  static constexpr uint8_t kType = 76;
  static constexpr bool kIsReply = true;

  uint64_t id = 0;
  uint64_t pins = 0;
  bool is_unsaved = false;
  static auto fields(auto& self) { return std::tie(self.id, self.pins, self.is_unsaved); }
};

FileIdentity identity_at(const std::filesystem::path& path) {
  struct stat status{};
  return find_regular_file(path, status) ? FileIdentity::of(status) : FileIdentity{};
}

Fd open_regular_file(const std::filesystem::path& path) {
  struct stat status{};
  const Fd named = find_regular_file(path, status);
  return Fd(open(name_in_proc(named.get()).c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
}

/// Whether the path's file system gives an error that says nothing of what is there.
bool is_failing(const std::filesystem::path& path) {
  struct stat status{};
  return stat(path.c_str(), &status) != 0 && errno != ENOENT && errno != ENOTDIR &&
         errno != ELOOP && errno != EACCES;
}

std::string plain_path(const std::string& given) {
  return (std::filesystem::path(given) / "").lexically_normal().parent_path();
}

/// Empty if a link is out of reach.
std::filesystem::path follow_links(const std::string& given) {
  const size_t end = given.find(kEndOfLinks);
  if (end == std::string::npos) return given;
  std::error_code error;
  const std::filesystem::path start = std::filesystem::canonical(given.substr(0, end), error);
  return error ? "" : plain_path(start.native() + given.substr(end));
}

}  // namespace

PinnedIndexes::PinnedIndexes(Cache& cache, FileDisk& disk, BlockingPool& blocking, Indexes& indexes)
    : cache_(cache),
      disk_(disk),
      blocking_(blocking),
      indexes_(indexes),
      review_(cache.context.timers, [this] { review(); }),
      ask_(cache.context.timers, [this] { ask_for_removals(); }) {
  Router& router = cache.context.router;
  router.on<Unpin>([this, &router](const Peer& from, const Unpin& order, Bytes) {
    const Taken taken = remove_own(order.id, order.path);
    if (taken.undecided == 0 || (order.is_overdue && taken.pins > 0))
      router.send(from, Unpinned{order.id, taken.pins, taken.is_unsaved || taken.undecided > 0});
  });
  router.on<Unpinned>([this](const Peer& from, const Unpinned& answer, Bytes) {
    const auto removal = std::ranges::find(removals_, answer.id, &Removal::id);
    if (removal == removals_.end() || removal->silent.erase(from) == 0) return;
    removal->pins += answer.pins;
    removal->is_unsaved |= answer.is_unsaved;
  });
  std::ifstream saved(disk.folder() / kFile);
  std::string path;
  std::vector<Pin*> in_order;
  for (uid_t user = 0; pins_.size() < Pins::kMaxSets && std::getline(saved >> user, path, '\0');)
    in_order.push_back(&(pins_[plain_path(path)] = {.user = user, .given_path = path}));
  saved.clear();
  if (saved.get() == kSizes) {
    for (Pin* pin : in_order) saved >> pin->pages;
  }
  if (!pins_.empty()) review_.start_in(kBetweenReviews);
}

bool PinnedIndexes::add(const std::string& given_path, std::shared_ptr<Index> index, uid_t user,
                        Saved saved) {
  const std::string path = plain_path(given_path);
  if (pins_.size() >= Pins::kMaxSets && !pins_.contains(path)) return false;
  still_saved_.erase(path);
  Pin& pin = pins_[path];
  pin.user = user;
  pin.given_path = given_path;
  pin.real_path = index->name();
  looked(path, Look{}, std::move(index), true);
  pin.has_fitted = true;
  tell_providers();
  awaiting_save_.push_back(std::move(saved));
  save();
  return true;
}

void PinnedIndexes::review() {
  tell_providers();
  for (auto& [path, pin] : pins_) {
    if (pin.index) keep_whole(pin);
    if (!std::exchange(pin.is_looking, true)) look_at(path, pin);
  }
  write_file();
  if (!pins_.empty()) review_.start_in(kBetweenReviews);
}

// NOLINTBEGIN(*NewDeleteLeaks): the analyzer loses track of each std::function.
// Where the daemon may not open the file, it keeps the descriptor that it was shown.
void PinnedIndexes::look_at(const std::string& path, Pin& pin) {
  const auto find = [given = pin.given_path, before = pin.opened_as,
                     is_open = pin.index != nullptr] {
    const std::filesystem::path real = follow_links(given);
    const Look look = real.empty() ? Look{} : Look{identity_at(real), identity_at(seal_path(real))};
    if (look[0] == FileIdentity{} && is_failing(plain_path(given)))
      return std::tuple(real, before, Fd());
    return std::tuple(real, look, look != before || !is_open ? open_regular_file(real) : Fd());
  };
  const auto found = [this, path, user = pin.user, before = pin.opened_as](auto& result) {
    auto& [real, seen, file] = result;
    const Look look = seen;
    if (!real.empty() && pins_.contains(path)) pins_[path].real_path = real;
    if (look[0] == FileIdentity{} && before[0] != look[0]) {
      blocking_.close(user, std::move(file));
      return looked(path, look, nullptr);
    }
    if (!file) return looked(path, {}, nullptr);
    indexes_.open({.file = std::move(file), .user = user, .is_named = true},
                  lifetime_.guard([this, path, look](const auto& index, const std::string&) {
                    const bool serves = index && index->seal().is_shared() && index->shared();
                    looked(path, serves ? std::optional(look) : std::nullopt, index);
                  }));
  };
  blocking_.fetch(pin.user, find, lifetime_.guard(found), BlockingPool::Place::on(pin.device));
}
// NOLINTEND(*NewDeleteLeaks)

void PinnedIndexes::looked(const std::string& path, std::optional<Look> look,
                           std::shared_ptr<Index> index, bool has_fitted) {
  const auto found = pins_.find(path);
  if (found == pins_.end()) return;
  Pin& pin = found->second;
  pin.is_looking = false;
  if (!look) return;
  pin.opened_as = *look;
  if (index) pin.device = index->seal().device();
  const auto set = index ? std::optional(index->shared()->layout().set()) : std::nullopt;
  if (std::exchange(pin.set, set) != set && set) {
    const uint64_t pages = index->shared()->layout().pages();
    pin.has_fitted = (!std::exchange(pin.has_had_index, true) && pages <= pin.pages) || has_fitted;
    pin.pause = {};
    pin.next_try = {};
    if (std::exchange(pin.pages, pages) != pages || !pin.has_fitted) save();
  }
  if (pin.index == index) return;
  pin.preload.reset();
  pin.index = std::move(index);
  pin.is_whole = false;
}

void PinnedIndexes::keep_whole(Pin& pin) {
  SharedSet& set = *pin.index->shared();
  // What is pinned stays, so such a try is not wasted.
  const bool has_new_room =
      pin.has_fitted && pin.lacked_room && Preload::finds_room(cache_.epochs.placement());
  if (pin.preload) {
    if (!pin.preload->is_over()) return;
    pin.lacked_room = pin.preload->lacks_room() && !set.has_failed_to_load();
    pin.is_whole = std::exchange(pin.preload, nullptr)->pages() == set.layout().pages();
    if (pin.is_whole && !std::exchange(pin.has_fitted, true)) save();
    pin.pause = pin.is_whole ? 0s : std::clamp(2 * pin.pause, kBetweenReviews, kLongestPause);
    pin.next_try = cache_.context.now() + pin.pause;
    // An index loads nothing more after one bad read.
    if (!pin.is_whole && set.has_failed_to_load() && pin.opened_as != Look{}) pin.index.reset();
  } else if ((has_new_room || cache_.context.now() >= pin.next_try) &&
             (cache_.directory.pins().take_doubt(set.layout().set()) || !pin.is_whole)) {
    pin.preload = set.preload();
  }
}

void PinnedIndexes::tell_providers() {
  std::vector<SetId> sets;
  for (const auto& [path, pin] : pins_) {
    if (pin.set && pin.has_fitted) sets.push_back(*pin.set);
  }
  cache_.directory.pins().set_own(std::move(sets));
}

PinnedIndexes::Taken PinnedIndexes::remove_own(uint64_t id, const std::string& path) {
  const auto earlier = std::ranges::find(removed_, id, &Taken::id);
  if (earlier != removed_.end()) return **earlier;
  if (removed_.size() == kRememberedRemovals) removed_.pop_front();
  const auto& taken = removed_.emplace_back(std::make_shared<Taken>(Taken{id}));
  std::erase_if(pins_, [&](const auto& pin) {
    if (!lies_in({path}, pin.first)) return false;
    still_saved_[pin.first] = pin.second.real_path;
    return true;
  });
  taken->pins = static_cast<uint64_t>(std::ranges::count_if(still_saved_, [&](const auto& pin) {
    return lies_in({path}, pin.first) || lies_in({path}, pin.second);
  }));
  if (taken->pins > 0) tell_of_removal(taken);
  for (const auto& [name, pin] : pins_) {
    if (lies_in({path}, pin.real_path)) remove_if_it_leads_to(path, pin, taken);
  }
  return *taken;
}

// NOLINTBEGIN(*NewDeleteLeaks): the analyzer loses track of each std::function.
// A link may have been moved since the last review. One that is out of reach counts as it last led.
void PinnedIndexes::remove_if_it_leads_to(const std::string& path, const Pin& pin,
                                          const std::shared_ptr<Taken>& taken) {
  const auto follow = [given = pin.given_path] { return follow_links(given); };
  const auto decide = [this, path, taken, name = plain_path(pin.given_path)](const auto& real) {
    --taken->undecided;
    if (!real.empty() && !lies_in({path}, real.native())) return;
    taken->pins += pins_.erase(name);
    still_saved_[name] = real.empty() ? path : real.native();
    tell_of_removal(taken);
  };
  ++taken->undecided;
  blocking_.fetch(pin.user, follow, lifetime_.guard(decide), BlockingPool::Place::on(pin.device));
}
// NOLINTEND(*NewDeleteLeaks)

void PinnedIndexes::tell_of_removal(const std::shared_ptr<Taken>& taken) {
  ++taken->undecided;
  awaiting_save_.emplace_back([taken](std::error_code error) {
    --taken->undecided;
    taken->is_unsaved = static_cast<bool>(error);
  });
  tell_providers();
  cache_.directory.pins().tell_anew();
  save();
}

void PinnedIndexes::remove(const std::string& path, Removed done) {
  if (removals_.empty()) ask_.soon();
  const auto& members = cache_.epochs.members();
  removals_.push_back(
      {cache_.context.random(), path, std::move(done), {members.begin(), members.end()}});
}

void PinnedIndexes::ask_for_removals() {
  for (auto removal = removals_.begin(); removal != removals_.end();) {
    if (removal->silent.empty() || removal->rounds++ == kMostAsks) {
      removal->done(removal->pins, removal->is_unsaved);
      removal = removals_.erase(removal);
      continue;
    }
    const Unpin order{removal->id, removal->path, removal->rounds > kPatientAsks};
    for (const Peer& member : removal->silent) cache_.context.router.send(member, order);
    ++removal;
  }
  if (!removals_.empty()) ask_.start_in(kBetweenAsks);
}

void PinnedIndexes::save() {
  is_unsaved_ = true;
  write_file();
}

void PinnedIndexes::write_file() {
  if (is_saving_ || !std::exchange(is_unsaved_, false)) return;
  is_saving_ = true;
  std::string text;
  std::string sizes{kSizes};
  for (const auto& [path, pin] : pins_) {
    text += std::to_string(pin.user) + pin.given_path + '\0';
    sizes += std::to_string(pin.has_had_index && !pin.has_fitted ? 0 : pin.pages) + ' ';
  }
  if (!pins_.empty()) text += sizes;
  const auto done = [this, waiting = std::exchange(awaiting_save_, {})](std::error_code error) {
    if (error && error != last_error_)
      spdlog::warn("the pins could not be saved: {}", error.message());
    last_error_ = error;
    if (!error && !is_unsaved_) still_saved_.clear();
    for (const Saved& saved : waiting) saved(error);
    is_saving_ = false;
    write_file();
    is_unsaved_ = error && !is_saving_;
    review_.no_later_than(cache_.context.now() + kBetweenReviews);
  };
  review_.no_later_than(cache_.context.now() + kBetweenReviews);
  disk_.offload(
      [file = disk_.folder() / kFile, text] { replace_text_file(file, text, 0600, true); },
      lifetime_.guard(done));
}

}  // namespace pagelend::pager
