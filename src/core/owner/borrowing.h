#pragma once

#include "core/memory/memory.h"
#include "core/owner/fetch_client.h"
#include "core/owner/line_client.h"
#include "core/owner/push_client.h"
#include "core/replicas/known_mirrors.h"

namespace pagelend {

/// What all of a node's sets, private and shared, use to reach lenders.
struct Borrowing {
  Borrowing(Context& node_context, Memory& node_memory, Placement& node_placement)
      : context(node_context),
        memory(node_memory),
        placement(node_placement),
        links(context, placement, counters),
        fetches(context, links, memory.page_bytes(), counters),
        pushes(context, links) {}

  Context& context;
  Memory& memory;
  Placement& placement;
  /// False lets each set use its disk instead, as far as that is quicker: see SourceChoice.
  bool always = true;
  Time next_disk_sample{};
  OwnerCounters counters;
  Links links;
  FetchClient fetches;
  PushClient pushes;
  KnownMirrors mirrors{context, links};
  LineClient lines{context, links, mirrors, counters};
  /// Empty on a node without a real network. It throws if the machine has no socket to spare.
  std::function<std::unique_ptr<ShardLink>()> open_shard_link;
  /// Room for one decrypted page, and for one message's encrypted pages. Each is used within a
  /// call.
  std::vector<std::byte> plain = std::vector<std::byte>(memory.page_bytes());
  std::vector<std::byte> encrypted =
      std::vector<std::byte>(kMaxPagesInMessage * memory.hosted_page_bytes());
};

}  // namespace pagelend
