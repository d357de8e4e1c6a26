#pragma once

#include "core/directory/directory.h"
#include "core/epochs/epochs.h"
#include "core/lender/passer.h"
#include "core/memory/resident_set.h"
#include "core/owner/owner.h"
#include "core/replicas/bequest.h"

namespace pagelend {

struct CacheOptions {
  size_t memory_pages = 0;
  size_t page_bytes = kPageBytes;
  EpochOptions epochs;
  /// As Borrowing::always.
  bool always_borrow = true;
};

/// One node's core, put together the same way for the daemon and the simulator. It outlives every
/// set, frame and disk request.
struct Cache {
  /// `cipher` has the key for private pages.
  Cache(Context& node_context, PageCipher& cipher, const CacheOptions& options)
      : context(node_context),
        memory(context.timers, options.memory_pages, options.page_bytes),
        resident(context, memory),
        lender(context, memory, options.epochs.epoch),
        epochs(context, memory, resident, lender, options.epochs),
        owner(context, memory, resident, epochs.placement(), cipher, options.epochs.epoch),
        directory(owner.borrowing(), owner.refill(), resident, lender, epochs.members(),
                  options.epochs.epoch) {
    owner.borrowing().always = options.always_borrow;
    epochs.on_members_changed([this](auto, auto) { directory.members_changed(); });
  }

  Context& context;
  Memory memory;
  ResidentSet resident;
  Lender lender;
  Epochs epochs;
  Owner owner;
  Directory directory;
  Passer passer{owner.borrowing(), lender};
  Replicator replicator{context, lender, owner.borrowing().links, epochs.placement()};
  Bequest bequest{context, lender, replicator};
};

}  // namespace pagelend
