#pragma once

#include <list>

#include "core/cache.h"
#include "files/indexes/indexes.h"

namespace pagelend::pager {

/// The indexes that have been pinned on this node. It loads again what lenders lose of them. A pin
/// belongs to a path, so it passes to a new file there, and to the node's next daemon.
class PinnedIndexes {
 public:
  PinnedIndexes(Cache& cache, FileDisk& disk, BlockingPool& blocking, Indexes& indexes);

  /// False if the node has too many pins. Otherwise `saved` is called later. After an error the pin
  /// holds all the same, and is saved once that works.
  using Saved = std::function<void(std::error_code)>;
  bool add(const std::string& given_path, std::shared_ptr<Index> index, uid_t user, Saved saved);
  /// Removes every node's pins of that file, or in that folder. `done` later gets their number, and
  /// whether some node could not save its list.
  using Removed = std::function<void(uint64_t, bool is_unsaved)>;
  void remove(const std::string& path, Removed done);

 private:
  /// Of a file and its seal. Zeros where the daemon sees none.
  using Look = std::array<FileIdentity, 2>;
  struct Pin {
    uid_t user = 0;
    /// Its path as `add` got it, and where that last led.
    std::string given_path;
    std::string real_path;
    /// That of its last index.
    dev_t device = 0;
    Look opened_as{};
    bool is_looking = false;
    std::shared_ptr<Index> index;
    /// The index's, also while that is opened anew.
    std::optional<SetId> set;
    bool is_whole = false;
    /// A file that has taken the path is pinned only once it has been seen to fit.
    bool has_had_index = false;
    bool has_fitted = false;
    /// The size of its last file. After a restart, one that is no larger is taken to fit.
    uint64_t pages = UINT64_MAX;
    /// While it does not fit, each try waits for longer.
    Duration pause{};
    Time next_try{};
    bool lacked_room = false;
    std::unique_ptr<Preload> preload;
  };
  struct Removal {
    uint64_t id = 0;
    std::string path;
    Removed done;
    std::set<Peer> silent;
    uint64_t pins = 0;
    bool is_unsaved = false;
    int rounds = 0;
  };
  /// What a removal has taken here, and how many links or saves it still waits for.
  struct Taken {
    uint64_t id = 0;
    uint64_t pins = 0;
    size_t undecided = 0;
    bool is_unsaved = false;
  };

  void review();
  void look_at(const std::string& path, Pin& pin);
  /// Without `look`, the pin stays as it is.
  void looked(const std::string& path, std::optional<Look> look, std::shared_ptr<Index> index,
              bool has_fitted = false);
  void keep_whole(Pin& pin);
  void tell_providers();
  Taken remove_own(uint64_t id, const std::string& path);
  void remove_if_it_leads_to(const std::string& path, const Pin& pin,
                             const std::shared_ptr<Taken>& taken);
  void tell_of_removal(const std::shared_ptr<Taken>& taken);
  void ask_for_removals();
  /// The list has changed.
  void save();
  void write_file();

  Cache& cache_;
  FileDisk& disk_;
  BlockingPool& blocking_;
  Indexes& indexes_;
  std::map<std::string, Pin> pins_;
  /// Pins that are off, but may still be in the saved list, with where they last led.
  std::map<std::string, std::string> still_saved_;
  std::list<Removal> removals_;
  /// The latest removals. An answer may be lost.
  std::list<std::shared_ptr<Taken>> removed_;
  bool is_saving_ = false;
  bool is_unsaved_ = false;
  std::error_code last_error_;
  std::vector<Saved> awaiting_save_;
  Timer review_;
  Timer ask_;
  Lifetime lifetime_;
};

}  // namespace pagelend::pager
