#include "sim/trials/volume_client.h"

#include <fmt/format.h>

#include "sim/world/dice.h"

namespace pagelend::sim {
namespace {

constexpr const char* kName = "trial";
constexpr size_t kThreads = 4;
constexpr Duration kLongestThink = 8ms;

}  // namespace

VolumeClient::VolumeClient(Node& node, SetOpener& opener, const EpochOptions& epochs,
                           StoredVolume& stored)
    : node_(node),
      stored_(stored),
      resources_{node.cache.context.timers, node.cache.memory, node.disk, opener},
      witnesses_(node.cache.context, node.cache.epochs.members(), {epochs.seeds, epochs.epoch},
                 [this](const std::string&) { begin_if_allowed(); }) {
  resources_.committed = std::bind_front(&volume::WitnessClient::saved, &witnesses_);
  resources_.number_commit = std::bind_front(&volume::WitnessClient::number_commit, &witnesses_);
  if (stored.file) {
    open();
    return;
  }
  const auto file = std::make_shared<MemoryFile>();
  volume::create_contents(
      node.cache.memory, node.disk, file,
      {.size_bytes = stored.record.size() * kPageBytes, .id = {stored.generation}},
      lifetime_.guard([this, file](std::error_code error) {
        if (error) return fail_to_open(error.message());
        stored_.file = file;
        witnesses_.began(kName, {stored_.generation});
        open();
      }));
}

Time VolumeClient::waiting_since() const {
  Time since = threads_.empty() ? Time::min() : kNever;
  for (const Thread& thread : threads_) since = std::min(since, thread.waiting_since);
  return since;
}

void VolumeClient::open() {
  volume::load_contents(
      node_.cache.memory, node_.disk, stored_.file, stored_.file->size(),
      lifetime_.guard([this](std::unique_ptr<volume::Contents> contents, const std::string& error) {
        if (!contents) return fail_to_open(error);
        witnesses_.found(kName, contents->root.id, {.past = contents->root.past});
        if (contents->synced) witnesses_.saved(kName, contents->root.id);
        volume_.emplace(resources_, node_.cache.resident, kName, std::move(contents));
        begin_if_allowed();
      }));
}

void VolumeClient::begin_if_allowed() {
  const volume::Standing standing = witnesses_.standing(kName);
  if (standing == volume::Standing::outdated) {
    node_.broken(Promise::saved_survives, "witnesses refused the volume's newest disk");
  }
  if (!volume_ || standing == volume::Standing::asking) return;
  node_.verdict.probe(standing == volume::Standing::current ? "volume current"
                                                            : "volume unverified");
  while (threads_.size() < kThreads) threads_.emplace_back(*this).next.soon();
}

void VolumeClient::fail_to_open(const std::string& reason) {
  failed_to_open_ = true;
  if (!node_.disk_has_failed)
    node_.broken(Promise::saved_survives, "the volume did not open: " + reason);
}

void VolumeClient::ask(Thread& thread) {
  Random& random = node_.cache.context.random;
  VolumeRecord& record = stored_.record;
  thread.waiting_since = node_.cache.context.now();
  const auto index = static_cast<PageIndex>(below(random, record.size()));
  const uint64_t kind = below(random, 100);
  if (verified_ < record.size() && kind < 50) {
    volume_->read_ahead(verified_, std::min(verified_ + kRunPages, record.size()));
    read(thread, verified_++);
  } else if (kind < 55) {
    read(thread, index);
  } else if (kind < 96) {
    write(thread, index);
  } else if (kind < 97) {
    thread.content = 0;
    thread.first = index;
    thread.end = std::min(index + 4, record.size());
    volume_->erase(index, thread.end,
                   [this, &thread](std::error_code error) { changed(thread, error); });
  } else {
    volume_->flush([this, &thread, &record, asked = record.now()](std::error_code error) {
      if (answered(thread, error)) record.saved(asked);
    });
  }
}

void VolumeClient::read(Thread& thread, PageIndex index) {
  volume_->read(index, [this, &thread, index](std::error_code error, const Frame& frame) {
    if (!answered(thread, error)) return;
    const bool known = stored_.record.known(index);
    if (!known) node_.verdict.probe("volume page read after a crash");
    const Content content = frame ? content_of(frame.bytes()).value_or(~Content{0}) : 0;
    const bool being_written = std::ranges::any_of(threads_, [&](const Thread& other) {
      return other.content == content && other.first <= index && index < other.end;
    });
    if (being_written || stored_.record.read(index, content)) return;
    node_.broken(known ? Promise::newest_version : Promise::saved_survives,
                 fmt::format("the volume's page {} holds {:x}", index, content));
  });
}

void VolumeClient::write(Thread& thread, PageIndex index) {
  volume_->begin_write(index, [this, &thread, index](std::error_code refusal, const Frame& frame) {
    if (refusal) return (void)answered(thread, refusal);
    thread.content = node_.cache.context.random();
    thread.first = index;
    thread.end = index + 1;
    fill_page(frame.bytes(), thread.content);
    volume_->write(index, frame, 0, kPageBytes,
                   [this, &thread](std::error_code error) { changed(thread, error); });
  });
}

void VolumeClient::changed(Thread& thread, std::error_code error) {
  const PageIndex end = std::exchange(thread.end, 0);
  if (!answered(thread, error)) return;
  for (PageIndex index = thread.first; index < end; ++index)
    stored_.record.wrote(index, thread.content);
}

bool VolumeClient::answered(Thread& thread, std::error_code error) {
  thread.waiting_since = kNever;
  thread.next.start_in(between(node_.cache.context.random, 0ms, kLongestThink));
  if (error) node_.verdict.probe("volume request failed");
  if (error && !node_.disk_has_failed) {
    node_.broken(Promise::saved_survives, "on a sound disk, a volume said: " + error.message());
  }
  return !error;
}

}  // namespace pagelend::sim
