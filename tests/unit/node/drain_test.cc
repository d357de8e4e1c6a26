#include "node/drain.h"

#include <gtest/gtest.h>

#include "sim/epochs/epoch_cluster.h"
#include "unit/config/temporary_folder.h"

namespace pagelend {
namespace {

TEST(Drain, AnOrderThatWasHeldUpDoesNotUndoALaterOne) {
  sim::EpochCluster cluster(1);
  const TemporaryFolder folder;
  Epochs& epochs = cluster[0].epochs;
  Drain drain(cluster[0].host.context().timers, epochs, {.store_dir = folder.path()});
  drain.obey({});
  drain.obey({.number = 2, .on = true});
  EXPECT_FALSE(epochs.draining());
  drain.obey({.number = 1, .on = true});
  EXPECT_TRUE(epochs.draining());
  drain.set(false);
  drain.obey({.number = 1, .on = true});
  drain.obey({.number = 2, .on = true});
  EXPECT_FALSE(epochs.draining());
  drain.obey({.number = 3, .on = true});
  EXPECT_TRUE(epochs.draining());
}

}  // namespace
}  // namespace pagelend
