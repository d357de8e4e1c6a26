#pragma once

#include "files/imports/imports.h"
#include "files/mapped/mapped_file.h"
#include "heap/link/agent_link.h"
#include "heap/options/process_options.h"

namespace pagelend::pager {

/// What one process does with its job's files: it maps those that it is offered, reads others into
/// its heap, and gives paged ones back to the kernel.
class ProcessFiles {
 public:
  ProcessFiles(JobStatus& status, Imports& imports, AddressSpace& space, Paging& paging,
               ProcessOptions& options, std::optional<AgentLink>& agent)
      : status_(status),
        imports_(imports),
        paging_(paging),
        options_(options),
        agent_(agent),
        kernel_mappings_(space, status) {}

  /// Tells the agent on `channel` what becomes of its new mapping.
  void offer(Channel& channel, MappedFiles::Answer file);
  /// Only the message to the agent.
  static void answer(Channel& channel, const MappedFiles::Answer& file);
  const Image* offered_image() const { return offered_image_.get(); }
  KernelMappings& kernel_mappings() { return kernel_mappings_; }

  /// These answer the agent's calls of their names. The second needs the options to be known.
  void map_file(const Call& call);
  void note_read(const Call& call);

  /// The process has written to a paged file.
  void give_back_written(uintptr_t address);

 private:
  std::optional<int64_t> map_offered(const Call& call);

  JobStatus& status_;
  Imports& imports_;
  Paging& paging_;
  ProcessOptions& options_;
  std::optional<AgentLink>& agent_;
  /// The file for the next `map_file`.
  std::shared_ptr<MappedFile> offered_;
  std::shared_ptr<Image> offered_image_;
  KernelMappings kernel_mappings_;
  Lifetime lifetime_;
};

}  // namespace pagelend::pager
