#pragma once

#include <tsl/robin_map.h>

#include "core/base/lifetime.h"
#include "core/base/sparse_array.h"
#include "heap/images/image_pages.h"
#include "heap/limits/quota.h"
#include "heap/paging/process_memory.h"
#include "os/event_loop.h"
#include "os/workers.h"

namespace pagelend::pager {

/// The one resident copy of an index on a node, which all of its readers map.
///
/// A page is mapped into a process only under a Claim, or under a shard's pin in ImagePages. Each
/// resident page is charged to one process that maps it, its payer, whose job's policy decides when
/// it goes from all. Only the loop calls it.
class Image {
 public:
  /// A process that maps it.
  class Mapper {
   public:
    virtual ~Mapper() = default;
    /// The image is being used, and has just got another page.
    virtual void grew() = 0;
    /// The kernel has taken the page from every process.
    virtual void gone(PageIndex index) = 0;
    /// Becomes the payer of the page, if it maps it and has room for it.
    virtual bool hold(PageIndex index) = 0;
    /// The same with another's charge, and also if it has yet to map the page.
    virtual bool take_over(PageIndex index, bool is_demanded, Charge& charge) = 0;
    virtual bool maps(PageIndex index) const = 0;
    /// The Claim::Client of its process.
    virtual const void* client() const = 0;

   private:
    friend class Image;
    /// The pages that it has loaded and others hold, less those that it has taken from others.
    int credit_ = 0;
  };

  /// One process's wish to map a page. The page is not punched while this exists.
  class Claim {
   public:
    class Client {
     public:
      virtual ~Client() = default;
      /// The claim that had to wait should ask again.
      virtual void resume(uint64_t key) = 0;
      /// Somebody now waits for the page that the claim is fetching.
      virtual void hurry(uint64_t key) = 0;
    };
    enum class Step : uint8_t { map, fetch, wait };

    Claim(std::shared_ptr<Image> image, PageIndex index, Client& client, uint64_t key);
    Claim(const Claim&) = delete;
    Claim& operator=(const Claim&) = delete;
    ~Claim();

    Step ask();
    /// Hurries whoever fetches the page, which may be this claim's own client.
    void hurry() const;
    /// The page's bytes have been written to the files.
    void publish();
    Image& image() const { return *image_; }
    PageIndex index() const { return index_; }

   private:
    friend class Image;
    std::shared_ptr<Image> image_;
    PageIndex index_;
    Client& client_;
    uint64_t key_;
  };

  /// `punchers` outlive it. `files` is dropped on the loop's thread.
  Image(EventLoop& loop, Workers& punchers, std::shared_ptr<const ImageFiles> files,
        std::string_view content, uid_t user);

  kept::Id record() const { return record_.id(); }
  const std::shared_ptr<const ImageFiles>& files() const { return files_; }
  /// For shards. The last owner must let go on the loop's thread.
  const std::shared_ptr<ImagePages>& pages() const { return pages_; }
  void add(Mapper& mapper) { mappers_.push_back(&mapper); }
  void remove(Mapper& mapper) { std::erase(mappers_, &mapper); }

  bool has(PageIndex index) const { return pages_->has(index); }
  /// Whether a process that has just mapped the page is to pay for it with this charge, which may
  /// be empty. If the page is better kept elsewhere, another process takes the charge over.
  bool needs_payer(PageIndex index, const Claim::Client& loader, bool is_demanded, Charge& charge);
  void add_payer(PageIndex index) { ++uses_[index].payers; }
  /// Unless another mapper takes the page over, it goes.
  void remove_payer(PageIndex index);

  /// From now on, a page that no process maps stays as a spare: it is charged to nobody, and has a
  /// new payer once it is mapped again. `grew` is called when there are more.
  void keep_spares(std::function<void()> grew) { spares_grew_ = std::move(grew); }
  size_t spares() const { return spares_; }
  /// Drops up to this many, and gives how many.
  size_t drop_spares(size_t pages);
  /// For a page that it has, which a process has just mapped on the loop's thread.
  void mapped(PageIndex index);
  /// A page that it has is not punched while a late call may still map it.
  void keep_while(PageIndex index, const std::weak_ptr<const void>& call);
  /// Takes a shard's pin out, once its process's table has the page if it is to have it.
  void unpin(PageIndex index, bool was_fetched);

  enum class Eviction : uint8_t { started, claimed, absent };
  /// For the payer. Once it has started, Mapper::gone follows.
  Eviction evict(PageIndex index);

 private:
  struct Use {
    uint16_t claims = 0;
    uint16_t payers : 15 = 0;
    bool spare : 1 = false;
  };
  /// Of a page that is being fetched or punched.
  struct Queue {
    Claim* fetcher = nullptr;
    Time since;
    std::vector<Claim*> waiters;
  };

  Use use_of(PageIndex index) const;
  void count_arrival();
  void look_at(PageIndex index);
  void set_spare(Use& use, bool spare);
  void settle();
  void resume_waiters(PageIndex index);
  /// Gives them sorted.
  std::vector<PageIndex> with_holes(std::vector<PageIndex> victims);
  void punch(const std::vector<PageIndex>& pages);
  void punched(const std::vector<PageIndex>& pages);
  void end_long_waits();
  void release_kept();

  EventLoop& loop_;
  Workers& punchers_;
  std::shared_ptr<const ImageFiles> files_;
  kept::Record<kept::Image> record_;
  std::vector<Mapper*> mappers_;
  std::shared_ptr<ImagePages> pages_ = std::make_shared<ImagePages>(files_);
  SparseArray<Use> uses_;
  tsl::robin_map<PageIndex, Queue, Hash> queues_;
  /// What `settle` has to do, at the end of the loop's turn.
  std::vector<PageIndex> changed_;
  std::vector<PageIndex> victims_;
  std::function<void()> spares_grew_;
  size_t spares_ = 0;
  /// Where the search for spares stands.
  PageIndex hand_ = 0;
  /// How many pages have been fetched into it.
  size_t arrivals_ = 0;
  Timer settle_;
  Timer end_long_waits_;
  std::vector<std::pair<PageIndex, std::weak_ptr<const void>>> kept_;
  Timer release_kept_{loop_.timers(), [this] { release_kept(); }};
  Lifetime lifetime_;
};

}  // namespace pagelend::pager
