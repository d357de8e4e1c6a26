#pragma once

#include <memory>
#include <thread>

#include "config/config.h"

namespace pagelend {

/// Looks up those hosts that have no address, several at a time. While a name server is down, each
/// takes seconds, so nobody has to wait for them all.
class NameLookups {
 public:
  /// A host that is called `first`, in whichever domain, comes before the others.
  explicit NameLookups(const std::vector<Host>& hosts, std::string_view first = {});
  NameLookups(const NameLookups&) = delete;
  NameLookups& operator=(const NameLookups&) = delete;
  /// Leaves those that are under way to finish by themselves.
  ~NameLookups();

  /// Waits up to `patience`, and fills the addresses that it has into the same `hosts`. True once
  /// every name has been tried.
  bool fill(std::vector<Host>& hosts, Duration patience = 24h);

 private:
  struct Work;

  std::shared_ptr<Work> work_;
  std::vector<std::thread> threads_;
};

}  // namespace pagelend
