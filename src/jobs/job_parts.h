#pragma once

#include "abi/protocol.h"
#include "ahead/counters.h"
#include "core/owner/allowance.h"
#include "files/imports/imports.h"
#include "heap/limits/quota.h"
#include "heap/limits/rivals.h"
#include "heap/options/program_uses.h"
#include "heap/paging/address_space.h"
#include "heap/paging/job_status.h"
#include "heap/paging/slots.h"
#include "heap/paging/twins.h"
#include "heap/unpaged/unpaged_charges.h"
#include "store/scratch.h"

namespace pagelend::pager {

struct NodeParts;

/// Owns what all processes of a job share. Like NodeParts, it is only for putting things together.
struct JobParts {
  /// `fail` is as in JobStatus.
  JobParts(NodeParts& node, uid_t user, Quota::Caps caps,
           const std::function<void(const std::string&)>& fail, const kept::Place& place = {});

  std::unique_ptr<AddressSpace> make_space(NodeParts& node);

  Allowance allowance;
  BlockingCalls blocking;
  FileAccess files;
  JobStatus status;
  Quota quota;
  /// What the tables of its processes and files take.
  TableBudget::Account tables;
  Imports imports;
  Scratch scratch;
  Rivals::Entry rival;
  Patches patches;
  Twins twins;
  Slots slots;
  ahead::Counters run_ahead;
  ProgramUses programs;
  /// Those of its processes that divide its memory for lines.
  size_t missing_processes = 0;
  UnpagedCharges unpaged;
};

}  // namespace pagelend::pager
