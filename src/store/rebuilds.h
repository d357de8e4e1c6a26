#pragma once

#include "core/owner/page_set.h"
#include "os/page_buffers.h"
#include "os/work_ring.h"
#include "os/worker_pool.h"
#include "store/patch.h"

namespace pagelend {

/// All that Patches does to the bytes of one fetched page.
struct Rebuild {
  class Client {
   public:
    virtual ~Client() = default;
    virtual void rebuilt(Rebuild& rebuild) = 0;
  };

  /// Applies the patch to `fetched.own_bytes`, checks the page and sketches it. Any thread may.
  void run();

  const Sketcher* sketcher = nullptr;
  /// It is packed, or empty.
  std::vector<std::byte> patch;
  Fetched fetched;
  /// The result: the page's Sketch, and the Words that are not its base's. Empty if it is damaged.
  std::vector<std::byte> watch;

  /// For the client.
  PageIndex slot = 0;
  bool is_watched = false;
  FetchDone done;
};

/// Has workers rebuild the pages that nobody waits for yet. The loop's thread only.
class Rebuilds final : WorkerPool::Queue {
 public:
  Rebuilds(WorkerPool& workers, PageBuffers& buffers);
  Rebuilds(const Rebuilds&) = delete;
  Rebuilds& operator=(const Rebuilds&) = delete;
  ~Rebuilds() override { workers_.remove(*this); }

  /// One that has this page, and is to be filled in and posted. Null if the caller is to do it.
  Rebuild* vacancy(Rebuild::Client& client, const Fetched& fetched);
  void post() { ring_.post(); }
  /// The client hears no more, and none of its tasks is running when this returns.
  void withdraw(const Rebuild::Client& client);

 private:
  struct Task : Rebuild {
    Client* client = nullptr;
    PageBuffers::Buffer buffer;
  };

  bool has_work() const override { return ring_.has_waiting(); }
  bool run_one() override;
  bool collect() override;

  WorkerPool& workers_;
  PageBuffers& buffers_;
  WorkRing<Task, 128> ring_;
  size_t uncollected_ = 0;
};

}  // namespace pagelend
