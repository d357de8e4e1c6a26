#include "volume/nbd/catalog.h"

#include <spdlog/spdlog.h>

#include "admin/server.h"
#include "config/node_lock.h"
#include "os/units.h"

namespace pagelend::nbd {
namespace {

using volume::Standing;

/// Jobs' heaps take up to twice their size on disk, so this is room for twice the node's memory.
constexpr uint64_t kJobsSharePerMemory = 4;
/// Beside other users' volumes, a user's can grow to at most this many times the space that is then
/// left.
constexpr uint64_t kUsersSharePerFree = 4;

constexpr Duration kLongestInspectionPause = 30s;
constexpr Duration kOpenAgainAfter = 5s;
constexpr Duration kRecruitAgainAfter = 60s;

bool is_valid_name(std::string_view name) {
  const auto is_plain = [](char c) {
    return (c >= '0' && c <= '9') || (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z');
  };
  return !name.empty() && name.size() <= Catalog::kMaxNameBytes && is_plain(name.front()) &&
         std::ranges::all_of(
             name, [&](char c) { return is_plain(c) || c == '.' || c == '_' || c == '-'; });
}

bool may_use(const Catalog::Entry& entry, uid_t user) {
  return !entry.hidden && (entry.owner == user || Caller{.uid = user}.is_admin());
}

bool is_unused(const Catalog::Entry& entry) {
  return entry.volume.use_count() == 1 && !entry.hidden && !entry.renewing &&
         entry.restoring.empty();
}

bool is_busy(const Catalog::Entry& entry) {
  return !entry.loading.empty() || !entry.asking.empty() || !entry.restoring.empty() ||
         entry.renewing || (entry.quorum && entry.quorum->is_awaited());
}

bool lacks_quorum(const Catalog::Entry& entry) {
  return entry.quorum && (entry.quorum->is_outdated() || entry.quorum->is_waiting());
}

// The most that reading its map can take, in leaves. The reads under way count as 16.
size_t map_weight(const Catalog::Entry& entry) {
  return 16 + std::min(entry.size_bytes / volume::kFanout, entry.stored_bytes()) / kPageBytes;
}

std::string cannot_open(const std::string& name, const Catalog::Entry& entry) {
  return fmt::format("volume {} cannot be opened: {}", name, entry.error);
}

void answer_late_commands(const std::string& name, Catalog::Entry& entry, Time now) {
  std::erase_if(entry.commands, [](const auto& command) { return command.second.expired(); });
  for (const auto& [until, command] : std::vector(entry.commands)) {
    const auto done = command.lock();
    if (!done || !*done || now < until || !lacks_quorum(entry) || entry.quorum->is_awaited())
      continue;
    std::exchange(*done, {})(fmt::format("volume {} is {}. The command may yet take effect", name,
                                         entry.quorum->state()));
  }
}

Duration date() {
  return std::max<Duration>(std::chrono::system_clock::now().time_since_epoch(), 0s);
}

// The clock only spares a new volume the second commit with which it would pass an older one.
uint64_t generation_after(uint64_t known) {
  return std::max(known + 1, static_cast<uint64_t>(date() / 1us));
}

}  // namespace

uint64_t Catalog::Entry::stored_bytes() const {
  const std::shared_ptr<DiskFile> open = file.lock();
  return open ? open->stored_bytes() : found_bytes;
}

// The cleaner leaves a segment that is half alive. The live data is known only while it is loaded.
uint64_t Catalog::Entry::most_bytes() const {
  return std::max(stored_bytes(), 2 * (volume ? volume->log().live_bytes() : stored_bytes()));
}

Catalog::Catalog(Cache& cache, FileDisk& disk, const Config& config, Outdated outdated)
    : context_(cache.context),
      members_(cache.epochs.members()),
      resident_(cache.resident),
      disk_(disk),
      folder_(cache.memory, disk),
      last_commits_(
          cache.context.timers, disk,
          (config.state_dir.empty() ? config.run_dir : config.state_dir) / kLastCommitsFile),
      unsaved_(cache, disk, config.run_dir,
               [this](const std::string& name) {
                 if (const auto& volume = entries_.at(name).volume) volume->flush([](auto) {});
               }),
      resources_{cache.context.timers,
                 cache.memory,
                 disk,
                 cache.owner,
                 [this] { return free_disk_bytes(); },
                 std::bind_front(&FileDisk::measure, &disk),
                 std::bind_front(&Catalog::committed, this),
                 std::bind_front(&Catalog::number_commit, this),
                 [this](const std::string& name, const volume::Root& root, const auto& change) {
                   if (entry_of(name, root) != nullptr) unsaved_.changed(name, change);
                 },
                 std::bind_front(&UnsavedWrites::keep, &unsaved_),
                 std::bind_front(&Catalog::free_tables, this),
                 std::bind_front(&Catalog::witness, this),
                 [this](const std::string& name, const volume::Root& root,
                        std::function<void()> confirmed) {
                   if (const Entry* entry = entry_of(name, root))
                     entry->quorum->await_round(std::move(confirmed));
                 },
                 [this](uid_t user) {
                   work_out_shares();
                   return others_share_bytes_[user];
                 }},
      outdated_(std::move(outdated)),
      witnesses_(cache.context, cache.epochs.members(),
                 {config.addresses(), config.epoch, date, config.hosts.size()},
                 std::bind_front(&Catalog::standing_changed, this)),
      dismantle_(cache.context.timers, [this] { dismantle(); }),
      destroy_abandoned_(cache.context.timers, [this] { abandoned_.clear(); }),
      inspect_again_(cache.context.timers, [this] { inspect_again(); }),
      offer_again_(cache.context.timers, [this] { offer_again(); }),
      tend_(cache.context.timers, [this] { tend(); }) {
  const auto files = folder_.survey();
  const auto has_owner = [&](const ChangeFiles::Label& label) {
    const auto file = std::ranges::find(files, label.volume, &VolumeFolder::Found::name);
    if (file == files.end()) return false;
    const auto& root = file->root;
    return !root || label.follows(root->id) ||
           (root->id.generation == label.begun.generation && root->id > label.begun);
  };
  for (const VolumeFolder::Found& file : files) {
    if (!is_valid_name(file.name)) continue;
    if (!file.root) spdlog::error("volume {} cannot be used: {}", file.name, file.error);
    if (file.root) unsaved_.follow_renaming(file.name, file.root->id, has_owner);
    adopt(file);
  }
  last_commits_.note_absences([&](const std::string& name) {
    return std::ranges::count(files, name, &VolumeFolder::Found::name) != 0;
  });
  context_.router.on<volume::StrictAnswer>(
      [this](const Peer& from, const volume::StrictAnswer& answer, Bytes) {
        std::vector<std::shared_ptr<volume::Quorum>> quorums;
        for (const auto& [name, entry] : entries_) {
          if (entry.quorum) quorums.push_back(entry.quorum);
        }
        for (const auto& quorum : quorums) quorum->hear(from, answer);
      });
}

Catalog::~Catalog() {
  context_.router.on<volume::StrictAnswer>([](const Peer&, const volume::StrictAnswer&, Bytes) {});
}

// A volume that no client opens is witnessed too, or its witnesses would forget it on a restart.
void Catalog::adopt(const VolumeFolder::Found& file) {
  const std::string& name = file.name;
  const std::optional<volume::Root>& root = file.root;
  Entry& entry = entries_[name] = {
      .error = file.error, .found_bytes = file.stored_bytes, .file_id = file.file_id};
  if (!root) return inspect_again_.start_in(inspection_pause_);
  entry.owner = root->owner_uid;
  entry.size_bytes = root->size_bytes;
  entry.sync_error = file.sync_error;
  const bool may_hide_loss = file.predates_drafts && last_commits_.may_have_moved(name, *root);
  // A spare root may be of a commit that was never finished.
  found(name, *root, !file.sync_error && !file.roots_differ);
  if (stands(name, Standing::outdated)) standing_changed(name);
  unsaved_.found(name, *root, file.promise_slot);
  if (may_hide_loss) unsaved_.doubt(name);
  if (!may_hide_loss && !file.roots_differ && !unsaved_.concerns(name, root->id)) return;
  entry.opening_due = context_.now();
  tend_.soon();
}

// A commit waits for its witnesses without limit, but the command that has caused it does not.
Catalog::Done Catalog::with_patience(const std::string& name, Done done) {
  Entry& entry = entries_.at(name);
  if (!entry.quorum) return done;
  const auto once = std::make_shared<Done>(std::move(done));
  entry.commands.emplace_back(context_.now() + volume::Quorum::kPatience, once);
  return [once](const std::string& error) {
    if (*once) std::exchange(*once, {})(error);
  };
}

// Witnesses may come at any later time, and a disk may recover.
void Catalog::tend() {
  using volume::Quorum;
  for (auto& [name, entry] : entries_) {
    const bool is_short =
        entry.quorum && entry.quorum->root().witnesses.size() == Quorum::kLeastWitnesses;
    if (entry.opening_due == kNever && !entry.quorum) continue;
    tend_.start_in(1s);
    answer_late_commands(name, entry, context_.now());
    if (entry.hidden || is_busy(entry) || is_refused(name) || lacks_quorum(entry)) continue;
    if (entry.opening_due <= context_.now()) {
      open_unasked(name);
    } else if (is_short && members_.size() > Quorum::kMostWitnesses &&
               entry.recruiting_due <= context_.now() && state_of(name) == "ok") {
      entry.recruiting_due = context_.now() + kRecruitAgainAfter;
      replace_witnesses(name, entry.owner, false, [](const std::string&) {});
    }
  }
}

void Catalog::open_unasked(const std::string& name) {
  Entry& entry = entries_.at(name);
  entry.opening_due = context_.now() + kOpenAgainAfter;
  open(name, entry.owner, [&entry](const auto& volume, const std::string&) {
    if (!volume) return;
    const volume::Log& log = volume->log();
    if (!log.has_stale_root() || !log.read_only().empty()) entry.opening_due = kNever;
    volume->mend([](std::error_code) {});
  });
}

// Until its root is read, nobody knows whose a volume is, so its user cannot ask for it.
void Catalog::inspect_again() {
  inspection_pause_ = std::min(2 * inspection_pause_, kLongestInspectionPause);
  std::vector<std::string> names;
  for (const auto& [name, entry] : entries_) {
    if (!entry.witnessed) names.push_back(name);
  }
  folder_.inspect(std::move(names), [this](const VolumeFolder::Found& file) {
    const auto entry = entries_.find(file.name);
    if (entry == entries_.end() || entry->second.witnessed) return;
    entry->second.hidden ? inspect_again_.start_in(inspection_pause_) : adopt(file);
  });
}

void Catalog::found(const std::string& name, const volume::Root& root, bool synced) {
  Entry& entry = entries_.at(name);
  entry.witnessed = true;
  entry.found = root.id;
  entry.volume_id = root.volume_id;
  volume::WitnessClient::Clues clues = last_commits_.clues(name, root, entry.file_id);
  // The node's own note vouches for a generation that began before its address changed.
  clues.is_stranger = !root.strict && root.origin && root.origin != origin_of(name) &&
                      clues.noted.generation != root.id.generation;
  if (root.strict) {
    clues.is_strict = true;
    clues.is_copy = clues.was_away = false;  // Its quorum decides whether it is the newest.
    entry.quorum ? entry.quorum->found(root.strict) : start_quorum(name, root.strict);
  }
  witnesses_.found(name, root.id, clues);
  witnesses_.moved(name, root.move);
  if (synced) saved(name, root.id);
}

volume::Origin Catalog::origin_of(const std::string& name) const {
  return volume::Origin::of(name, context_.self.address);
}

void Catalog::start_quorum(const std::string& name, const volume::Strict& root) {
  entries_.at(name).quorum =
      std::make_shared<volume::Quorum>(context_, name, root, [this, name] { shut_out(name); });
  tend_.soon();
}

void Catalog::with_quorum(const std::string& name, void (volume::Quorum::*step)(const Done&),
                          const Done& failed, const std::function<void()>& action) {
  volume::Quorum* quorum = entries_.at(name).quorum.get();
  if (quorum == nullptr) return action();
  (quorum->*step)([=](const std::string& trouble) {
    trouble.empty() ? action() : failed(fmt::format("volume {} is {}", name, trouble));
  });
}

// A deleted volume goes on committing until it is dismantled, and its name may be another's by
// then.
Catalog::Entry* Catalog::entry_of(const std::string& name, const volume::Root& root) {
  const auto found = entries_.find(name);
  if (found == entries_.end()) return nullptr;
  Entry& entry = found->second;
  return entry.volume && &entry.volume->log().root() == &root ? &entry : nullptr;
}

void Catalog::number_commit(const std::string& name, volume::Root& root) {
  if (const Entry* entry = entry_of(name, root)) {
    root.file_id = entry->file_id;
    const volume::Origin here = origin_of(name);
    const bool may_have_moved =
        root.origin ? root.origin.address != here.address && root.origin != root.move.from
                    : entry->awaits_generation && entry->found.generation != 0;
    if (may_have_moved && !root.strict)
      root.move = {root.origin ? root.origin : volume::Origin::of(name, {}), entry->found};
    if (entry->awaits_generation || (!root.origin && stands(name, Standing::current)))
      root.origin = here;
    witnesses_.number_commit(name, root);
    if (entry->quorum) entry->quorum->stamp(root.strict);
    unsaved_.commit_began(name, root.id);
  } else {
    root.id = root.id.next();
  }
}

void Catalog::witness(const std::string& name, const volume::Root& root,
                      std::function<void()> noted) {
  const Entry* entry = entry_of(name, root);
  entry != nullptr && entry->quorum ? entry->quorum->saved(root.strict, std::move(noted)) : noted();
}

void Catalog::committed(const std::string& name, volume::CommitId id) {
  const auto found = entries_.find(name);
  if (found == entries_.end()) return;
  Entry& entry = found->second;
  if (!entry.volume || entry.volume->log().last_commit() != id) return;
  unsaved_.committed(name);
  if (entry.awaits_generation) {
    if (id.generation != entry.volume->log().root().id.generation) return;
    entry.awaits_generation = false;
    witnesses_.began(name, id);
  }
  witnesses_.moved(name, entry.volume->log().root().move);
  saved(name, id);
}

void Catalog::saved(const std::string& name, volume::CommitId id) {
  witnesses_.saved(name, id);
  note_commit(name);
}

void Catalog::note_commit(const std::string& name) {
  if (const auto id = witnesses_.to_remember(name)) {
    last_commits_.note(name, *id, entries_.at(name).file_id, witnesses_.standing(name));
  }
}

std::vector<std::string> Catalog::names(uid_t user) const {
  std::vector<std::string> names;
  for (const auto& [name, entry] : entries_) {
    if (may_use(entry, user)) names.push_back(name);
  }
  return names;
}

const Catalog::Entry& Catalog::at(const std::string& name, uid_t user) const {
  const auto found = entries_.find(name);
  if (found != entries_.end() && may_use(found->second, user)) return found->second;
  throw std::runtime_error(is_valid_name(name)
                               ? fmt::format("you have no volume named {} on this node", name)
                               : "that is not the name of a volume");
}

bool Catalog::stands(const std::string& name, Standing standing) const {
  return entries_.at(name).witnessed && witnesses_.standing(name) == standing;
}

bool Catalog::is_refused(const std::string& name) const {
  const auto& quorum = entries_.at(name).quorum;
  return stands(name, Standing::outdated) || stands(name, Standing::unconfirmed) ||
         (quorum && quorum->is_outdated());
}

std::string Catalog::state_of(const std::string& name) const {
  const Entry& entry = entries_.at(name);
  if (!entry.error.empty()) return "unusable: " + entry.error;
  if (stands(name, Standing::outdated)) {
    const volume::CommitId newest = witnesses_.newest_known(name);
    return fmt::format(
        "outdated: it was {} after this copy of the disk was made{}. Put the newest disk back, or "
        "run 'pagelend volume accept-loss {}'",
        newest.deleted() ? "deleted" : "changed",
        newest.generation == entry.found.generation
            ? ""
            : ", unless another machine has had a volume of this name at the same address",
        name);
  }
  if (stands(name, Standing::unconfirmed)) {
    return fmt::format(
        "unconfirmed: its file is a copy, which other nodes have not confirmed to be the newest. "
        "Wait for them, or run 'pagelend volume accept-loss {}'",
        name);
  }
  if (lacks_quorum(entry)) return entry.quorum->state();
  if (entry.volume && !entry.volume->log().read_only().empty()) {
    return "read-only: " + entry.volume->log().read_only();
  }
  if (entry.volume && entry.volume->log().failure()) {
    return "failing: it cannot be saved until its disk takes writes again: " +
           entry.volume->log().failure().message();
  }
  if (unsaved_.has_lost(name) && (entry.is_restored || !entry.volume)) {
    return fmt::format(
        "incomplete: writes that were not flushed may have been lost with an earlier daemon, so "
        "the first FLUSH of each connection fails. Write them again, and run 'pagelend volume "
        "accept-loss {}'",
        name);
  }
  if (entry.quorum) return entry.quorum->state();
  if (stands(name, Standing::asking) || stands(name, Standing::unverified)) {
    return "unverified: no other node has confirmed that this is its newest copy";
  }
  return "ok";
}

void Catalog::work_out_shares() {
  if (resources_.timers.now() < share_known_until_) return;
  share_known_until_ = resources_.timers.now() + 10ms;
  uint64_t all = disk_.free_bytes() + disk_.temporary_bytes();
  others_share_bytes_.clear();
  for (const auto& [name, entry] : entries_) {
    all += entry.stored_bytes();
    if (!entry.witnessed) continue;
    const uint64_t most = entry.most_bytes();
    others_share_bytes_[entry.owner] +=
        most - std::min(most, entry.stored_bytes()) + most / kUsersSharePerFree;
  }
  if (others_share_bytes_.size() == 1) others_share_bytes_.clear();
  jobs_share_bytes_ =
      std::min(kJobsSharePerMemory * resources_.memory.limit() * kPageBytes, all / 2);
}

// The reserve that volumes leave anyway is part of the jobs' share.
uint64_t Catalog::free_disk_bytes() {
  work_out_shares();
  const uint64_t free = disk_.free_bytes();
  const uint64_t counted = disk_.temporary_bytes() + volume::Resources::kReserveBytes;
  return free - std::min(free, jobs_share_bytes_ - std::min(jobs_share_bytes_, counted));
}

void Catalog::open(const std::string& name, uid_t user, Opened done) {
  try {
    at(name, user);
  } catch (const std::runtime_error& error) {
    done(nullptr, error.what());
    return;
  }
  // A refused file is not loaded, which could change it. Loading may find another than the survey
  // did.
  unless_refused(name, done, [this, name, done] {
    load(name, [this, name, done](const std::shared_ptr<volume::Volume>& volume,
                                  const std::string& error) {
      volume ? unless_refused(name, done, [=, this, held = volume] { restore(name, done); })
             : done(nullptr, error);
    });
  });
}

void Catalog::unless_refused(const std::string& name, const Opened& done,
                             std::function<void()> action) {
  const Done refuse = [done](const std::string& why) { done(nullptr, why); };
  const auto decide = [this, name, refuse, action = std::move(action)] {
    is_refused(name) ? refuse(fmt::format("volume {} is {}", name, state_of(name))) : action();
  };
  when_settled(name, [=, this] {
    is_refused(name) ? decide() : with_quorum(name, &volume::Quorum::confirm, refuse, decide);
  });
}

// This leads to a commit, so it comes only after the volume has been judged to be the newest.
void Catalog::restore(const std::string& name, Opened done) {
  Entry& entry = entries_.at(name);
  if (entry.is_restored) return done(entry.volume, "");
  entry.restoring.push_back(std::move(done));
  if (entry.restoring.size() > 1) return;
  unsaved_.restore(name, *entry.volume, [name, &entry](std::error_code error) {
    entry.is_restored = !error;
    entry.error =
        error ? "it has unsaved writes to take over, and cannot write its root: " + error.message()
              : "";
    for (const Opened& each : std::exchange(entry.restoring, {}))
      each(error ? nullptr : entry.volume, cannot_open(name, entry));
  });
}

void Catalog::load(const std::string& name, Opened done) {
  Entry& entry = entries_.at(name);
  // What made it read-only as it was loaded may have passed.
  if (is_unused(entry) && entry.volume->log().loaded_read_only() && !entry.awaits_generation)
    close(entry);
  if (entry.volume) return done(entry.volume, "");
  if (!entry.witnessed) return done(nullptr, cannot_open(name, entry));
  entry.loading.push_back(std::move(done));
  if (entry.loading.size() > 1) return;
  to_load_.push_back(name);
  load_more();
}

// A map is read before its volume is known to fit. So only one of any size is read at a time,
// and beside it those that cannot take more than a sixteenth of the node's memory together.
void Catalog::load_more() {
  size_t room = resources_.most_leaves() / 2;
  for (const auto& [name, weight] : small_maps_) room -= std::min(room, weight);
  for (const std::string& name : std::exchange(to_load_, {})) {
    if (const size_t weight = map_weight(entries_.at(name)); weight <= room) {
      room -= small_maps_[name] = weight;
    } else if (large_map_.empty()) {
      large_map_ = name;
    } else {
      to_load_.push_back(name);
      continue;
    }
    Entry& entry = entries_.at(name);
    entry.map_charge = std::make_unique<volume::TableCharge>(resources_, resident_);
    folder_.load(name, entry.file_id, std::bind_front(&Catalog::loaded, this, name),
                 std::bind_front(&volume::TableCharge::add_page, entry.map_charge.get()));
  }
}

void Catalog::loaded(const std::string& name, std::unique_ptr<volume::Contents> contents,
                     const std::string& error) {
  Entry& entry = entries_.at(name);
  entry.error = error;
  // The file may have been written over, or a store mounted, since its identity was checked.
  if (contents && (contents->root.owner_uid != entry.owner ||
                   contents->root.strict.id != (entry.quorum ? entry.quorum->root().id : 0))) {
    entry.error = VolumeFolder::explain(make_error_code(std::errc::file_exists));
  } else if (contents && !make_room_for(contents->map.leaves())) {
    if (can_close_a_volume()) {
      entry.contents = std::move(contents);
      return offer_again_.no_later_than(resources_.timers.now() + 100ms);
    }
    if (contents->sync_failed && !entry.sync_error)
      entry.sync_error = make_error_code(std::errc::io_error);
    entry.error =
        "the node's memory was too small for it beside the volumes in use: disconnect "
        "their clients first, and let the disk save their writes";
  } else if (contents) {
    if (entry.sync_error) contents->note_failed_sync(entry.sync_error);
    if (!contents->read_only.empty()) {
      spdlog::error("volume {} is read-only: {}", name, contents->read_only);
    }
    found(name, contents->root, contents->synced && !entry.sync_error);
    unsaved_.loaded(name, contents->root.id, contents->file);
    entry.is_restored = false;
    entry.map_charge.reset();
    entry.file = contents->file;
    entry.volume =
        std::make_shared<volume::Volume>(resources_, resident_, name, std::move(contents));
  }
  entry.map_charge.reset();
  small_maps_.erase(name);
  if (large_map_ == name) large_map_.clear();
  load_more();
  for (const Opened& done : std::exchange(entry.loading, {})) {
    done(entry.volume, cannot_open(name, entry));
  }
}

// Volumes that were written in different runs can pass the limit together. Those that were open
// together must fit again, and each connection may have passed the limit by a leaf. One that was
// written on a larger node must open too, if only alone.
bool Catalog::make_room_for(size_t leaves) {
  if (leaves == 0) return true;
  const size_t most = resources_.most_leaves();
  size_t others = 0;
  for (const auto& [name, entry] : entries_) {
    if (entry.volume) others += entry.volume->log().leaves();
  }
  for (auto& [name, entry] : entries_) {
    if (others + leaves <= most) break;
    if (!is_unused(entry) || !entry.volume->log().is_at_rest()) continue;
    others -= entry.volume->log().leaves();
    entry.found = entry.volume->log().last_commit();
    entry.found_bytes = entry.stored_bytes();
    close(entry);
  }
  return others == 0 || others + leaves <= most + most / 8;
}

bool Catalog::can_close_a_volume() const {
  return std::ranges::any_of(entries_, [](const auto& each) {
    return is_unused(each.second) && !each.second.volume->log().is_failing() &&
           !lacks_quorum(each.second);
  });
}

bool Catalog::free_tables(std::function<void()> try_again) {
  bool is_saving = false;
  for (const auto& [name, entry] : entries_) {
    if (!entry.volume || entry.volume->log().is_failing() || lacks_quorum(entry) ||
        !entry.volume->log().has_empty_leaf())
      continue;
    entry.volume->flush([](std::error_code) {});
    is_saving = true;
  }
  if (!is_saving && deleted_.empty() && !can_close_a_volume()) return false;
  awaiting_tables_.push_back(std::move(try_again));
  offer_again_.no_later_than(resources_.timers.now() + 10ms);
  return true;
}

void Catalog::offer_again() {
  if (!awaiting_tables_.empty()) make_room_for(1);
  for (const auto& try_again : std::exchange(awaiting_tables_, {})) try_again();
  for (auto& [name, entry] : entries_) {
    if (entry.contents) loaded(name, std::move(entry.contents), "");
  }
}

void Catalog::when_settled(const std::string& name, std::function<void()> action) {
  stands(name, Standing::asking) ? entries_.at(name).asking.push_back(std::move(action)) : action();
}

void Catalog::standing_changed(const std::string& name) {
  const auto found = entries_.find(name);
  if (found == entries_.end()) return;
  Entry& entry = found->second;
  if (!entry.hidden) {
    if (witnesses_.needs_generation(name)) renew(name, [](const std::string&) {});
    note_commit(name);
    if (is_refused(name)) shut_out(name);
  }
  for (const auto& action : std::exchange(entry.asking, {})) action();
}

void Catalog::shut_out(const std::string& name) {
  const Entry& entry = entries_.at(name);
  if (entry.hidden) return;
  spdlog::error("volume {} is {}", name, state_of(name));
  if (entry.volume) outdated_(*entry.volume);
}

void Catalog::accept_loss(const std::string& name, uid_t user, const Done& answer) {
  at(name, user);
  const Done done = with_patience(name, answer);
  const Done renewed = [=, this](const std::string& error) {
    if (!error.empty()) return done(error);
    Entry& entry = entries_.at(name);
    entry.renewing = true;
    unsaved_.accept_loss(name, [=, this, &entry] {
      entry.renewing = false;
      entry.quorum && !entry.quorum->root().former.empty() ? renew(name, done) : done("");
    });
  };
  when_settled(name, [=, this] {
    with_quorum(name, &volume::Quorum::overrule, done, [=, this] { renew(name, renewed); });
  });
}

// A new generation is the commit that any volume can make, even one with a damaged map.
void Catalog::replace_witnesses(const std::string& name, uid_t user, bool force,
                                const Done& answer) {
  const Entry& entry = at(name, user);
  if (!entry.quorum) throw std::runtime_error(fmt::format("volume {} is not strict", name));
  if (entry.quorum->is_recruiting()) {
    throw std::runtime_error(fmt::format("the witnesses of {} are being replaced already", name));
  }
  const Done done = with_patience(name, answer);
  const Done drop_former = [=, this](const std::string& error) {
    error.empty() ? renew(name, done) : done(error);
  };
  const Opened add_new = [=, this](const auto& volume, const std::string& error) {
    if (!volume) return done(error);
    volume->log().doubts_its_root() ? done(fmt::format("volume {} is {}", name, state_of(name)))
                                    : renew(name, drop_former);
  };
  entry.quorum->recruit(witnesses_.addresses(), force, [=, this](const std::string& trouble) {
    trouble.empty() ? open(name, user, add_new)
                    : done(fmt::format("volume {} is {}", name, trouble));
  });
}

// A volume that cannot record a generation can still be copied, until the node restarts.
void Catalog::renew(const std::string& name, Done done) {
  if (std::exchange(entries_.at(name).renewing, true))
    return done(fmt::format("another command is changing volume {}", name));
  const auto finish = [this, name, done = std::move(done)](const std::string& error) {
    entries_.at(name).renewing = false;
    done(error);
  };
  const Opened begin = [this, name, finish](const std::shared_ptr<volume::Volume>& volume,
                                            const std::string& error) {
    if (!volume) return finish(error);
    if (volume->log().doubts_its_root()) {
      if (is_refused(name)) witnesses_.began(name, volume->log().last_commit());
      return finish("");
    }
    const volume::CommitId newest =
        std::max(witnesses_.newest_known(name), volume->log().last_commit());
    const uint64_t generation = generation_after(newest.generation);
    volume->begin_generation(
        generation, [this, name] { entries_.at(name).awaits_generation = true; },
        [this, name, finish](std::error_code failure) {
          finish(failure ? abandon_generation(name, failure) : "");
        });
  };
  load(name, [=, this](const auto& volume, const std::string& error) {
    volume ? restore(name, begin) : finish(error);
  });
}

// A log tries a commit again until it succeeds, so only its end takes a generation back.
std::string Catalog::abandon_generation(const std::string& name, std::error_code failure) {
  Entry& entry = entries_.at(name);
  std::string message = fmt::format("cannot write {}: {}", name, failure.message());
  if (!entry.awaits_generation) return message;
  if (entry.volume->log().sync_failed())
    return message + ". The loss may have been accepted, which a restart of the node will show";
  if (!is_refused(name) || entry.volume.use_count() > 1)
    return message + ". The loss will be accepted once the disk works, unless the node stops first";
  entry.awaits_generation = false;
  abandoned_.push_back(std::move(entry.volume));
  destroy_abandoned_.soon();
  return message;
}

void Catalog::create(const std::string& name, uint64_t size_bytes, uid_t owner, bool strict,
                     const Done& done) {
  if (!is_valid_name(name)) {
    throw std::invalid_argument(
        fmt::format("a volume's name is 1 to {} letters, digits, '.', '_' and '-', and starts with "
                    "a letter or digit",
                    kMaxNameBytes));
  }
  if (size_bytes == 0 || size_bytes > volume::kMaxBytes) {
    throw std::invalid_argument(
        fmt::format("a volume's size is from 1 byte to {}", format_size(volume::kMaxBytes)));
  }
  if (entries_.contains(name)) {
    throw std::invalid_argument(fmt::format("this node already has a volume named {}", name));
  }
  if (std::ranges::count_if(entries_, [owner](const auto& each) {
        return each.second.owner == owner;
      }) >= static_cast<ptrdiff_t>(kMaxVolumesOfUser)) {
    throw std::invalid_argument(
        fmt::format("a user may have {} volumes on a node: delete one first", kMaxVolumesOfUser));
  }
  entries_[name] = {.owner = owner,
                    .size_bytes = size_bytes,
                    .volume_id = context_.random() | 1U,
                    .witnessed = true,
                    .hidden = true};
  if (!strict) return create_file(name, done);
  start_quorum(name, volume::Quorum::blank(context_.random));
  entries_.at(name).quorum->recruit(
      witnesses_.addresses(), false, [=, this](const std::string& trouble) {
        trouble.empty() ? create_file(name, done)
                        : give_up_creating(name, "it is " + trouble, done);
      });
}

void Catalog::create_file(const std::string& name, const Done& done) {
  Entry& entry = entries_.at(name);
  volume::Root root{.owner_uid = entry.owner,
                    .size_bytes = entry.size_bytes,
                    .id = {generation_after(last_commits_.commit_of(name).generation), 0},
                    .origin = origin_of(name),
                    .volume_id = entry.volume_id};
  if (entry.quorum) entry.quorum->stamp(root.strict = entry.quorum->root());
  unsaved_.forget(name);
  folder_.create(name, root, [=, this, &entry](std::error_code error, uint64_t file_id) {
    if (error) return give_up_creating(name, VolumeFolder::explain(error), done);
    entry.hidden = false;
    entry.file_id = file_id;
    witnesses_.began(name, root.id);
    saved(name, root.id);
    if (entry.quorum) entry.quorum->saved(root.strict, [] {});
    done("");
  });
}

void Catalog::give_up_creating(const std::string& name, const std::string& why, const Done& done) {
  const std::string message = fmt::format("cannot create {}: {}", name, why);
  abandoned_.push_back(std::move(entries_.extract(name).mapped().quorum));
  destroy_abandoned_.soon();
  done(message);
}

// The name stays taken until the witnesses have been told, so a new volume's news come later.
void Catalog::remove(const std::string& name, uid_t user, const Done& done) {
  const Entry& entry = at(name, user);
  if (is_busy(entry)) throw std::runtime_error(fmt::format("a client is opening volume {}", name));
  entries_.at(name).hidden = true;
  const auto failed = [=, this](const std::string& error) {
    entries_.at(name).hidden = false;
    done(error);
  };
  when_settled(name, [=, this] {
    with_quorum(name, &volume::Quorum::end, failed, [=, this] { remove_file(name, done); });
  });
}

void Catalog::remove_file(const std::string& name, const Done& done) {
  folder_.remove(name, entries_.at(name).file_id, [=, this](std::error_code error, bool gone) {
    if (!gone) {
      entries_.at(name).hidden = false;
      return done(fmt::format("cannot delete {}: {}", name, VolumeFolder::explain(error)));
    }
    if (!error && entries_.at(name).witnessed) {
      witnesses_.deleted(name);
      note_commit(name);
    }
    unsaved_.forget(name);
    if (auto volume = std::move(entries_.extract(name).mapped().volume)) {
      outdated_(*volume);
      deleted_.push_back(std::move(volume));
      dismantle_.soon();
    }
    done(error ? fmt::format("{} is deleted, but may return after a power loss: {}", name,
                             error.message())
               : "");
  });
}

void Catalog::close(Entry& entry) {
  entry.volume->close();
  deleted_.push_back(std::move(entry.volume));
  dismantle_.soon();
}

void Catalog::dismantle() {
  if (deleted_.front().use_count() == 1) deleted_.front()->close();
  if (!deleted_.front()->dismantle_some()) deleted_.pop_front();
  if (!deleted_.empty()) dismantle_.start_in(50us);
}

void Catalog::flush_all(const std::function<void()>& done) {
  const auto left = std::make_shared<size_t>(entries_.size() + 1);
  const auto finish = [left, done] {
    if (--*left == 0) done();
  };
  for (const auto& [name, entry] : entries_) {
    if (!entry.volume) {
      finish();
      continue;
    }
    entry.volume->flush([finish, volume = name](std::error_code error) {
      if (error) spdlog::error("volume {} has unsaved writes: {}", volume, error.message());
      finish();
    });
  }
  finish();
}

bool Catalog::gives_space_back() const {
  return std::ranges::any_of(entries_, [](const auto& each) {
    return each.second.volume && each.second.volume->log().gives_space_back();
  });
}

void Catalog::leave(const std::function<void()>& done) {
  unsaved_.preserve([=, this] { last_commits_.when_written([done](std::error_code) { done(); }); });
}

}  // namespace pagelend::nbd
