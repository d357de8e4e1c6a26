#include "jobs/process_files.h"

namespace pagelend::pager {

void ProcessFiles::answer(Channel& channel, const MappedFiles::Answer& file) {
  using enum job::Mapping;
  job::Mapping mapping = file.left ? kernels : unpaid;
  if (file.paged) mapping = file.image ? image : own_pages;
  if (file.copy) mapping = copy;
  channel.send({.kind = job::Kind::accepted, .number = static_cast<uint64_t>(mapping)}, {},
               file.copy ? file.copy->fd() : -1);
}

void ProcessFiles::offer(Channel& channel, MappedFiles::Answer file) {
  if (!agent_) return channel.refuse("the process has no agent");
  answer(channel, file);
  if (!file.paged) return kernel_mappings_.offer(file.copy ? file.copy->charge() : file.left);
  file.paged->pages();  // From now on the status lists an index, though no page has been touched.
  if (file.image) options_.tell(Option::images, OptionOutcome::used);
  offered_image_ = std::move(file.image);
  offered_ = std::move(file.paged);
  paging_.faults().suspect_files();
}

void ProcessFiles::map_file(const Call& call) {
  const std::optional<int64_t> result = map_offered(call);
  if (result && (call.value & job::Call::kMoreFollows) == 0) {
    offered_.reset();
    offered_image_.reset();
  }
  paging_.answer(result);
}

std::optional<int64_t> ProcessFiles::map_offered(const Call& call) {
  if (!call.has_valid_range()) return -EINVAL;
  const auto has = [&](uint64_t flag) { return (call.value & flag) != 0; };
  std::shared_ptr<MappedFile> file = offered_;
  std::shared_ptr<Image> image = has(job::Call::kInImage) ? offered_image_ : nullptr;
  if (!file || (has(job::Call::kInImage) && !image)) return -EAGAIN;
  const uint64_t offset = round_down(call.value, kOsPageBytes);
  const uint64_t end = round_up(file->bytes(), kOsPageBytes);
  if (offset > end || call.range.bytes() > end - offset) return -EINVAL;
  return paging_.map({.range = call.range,
                      .file = std::move(file),
                      .image = std::move(image),
                      .offset = offset,
                      .shared = has(job::Call::kSharedMapping),
                      .writable = has(job::Call::kWritableMapping)});
}

void ProcessFiles::note_read(const Call& call) {
  const auto done = lifetime_.guard([this] { paging_.answer(0); });
  if (!options_.is_on(Option::imports)) return paging_.answer(-ENOTSUP);
  if (!call.has_valid_range()) return imports_.close(done);
  if (!agent_ || !imports_.takes_notes()) return paging_.answer(-ENOTSUP);
  const auto from = std::bit_cast<job::ReadSource>(call.value);
  const auto used = [this] { options_.tell(Option::imports, OptionOutcome::used); };
  imports_.note(agent_->process(),
                {static_cast<int>(from.fd), from.is_named != 0, call.range, from.position,
                 lifetime_.guard(used), options_.is_on(Option::lines)},
                done);
}

void ProcessFiles::give_back_written(uintptr_t address) {
  agent_
      ? agent_->give_back_written(address)
      : status_.fail("a child that it forked behind the C library's back wrote to a mapped file");
}

}  // namespace pagelend::pager
