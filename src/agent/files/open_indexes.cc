#include "agent/files/open_indexes.h"

#include <algorithm>
#include <utility>

#include "agent/base/far_memory.h"
#include "agent/files/named_indexes.h"
#include "agent/files/opened_files.h"

namespace pagelend::agent {
namespace {

using reads::Handle;
using Status = reads::Client::Status;

struct OpenIndex {
  Handle own_handle() const { return opening.handle == parents_handle ? 0 : opening.handle; }

  Opening opening;
  /// A forked child reads by it too, but leaves it open.
  Handle parents_handle;
};

constinit Lock table;
constinit std::array<OpenIndex, 128> first_indexes{};
/// Room for one at each descriptor, which is mapped once those are all in use.
constinit OpenIndex* more_indexes = nullptr;
/// No later place has been used.
constinit std::atomic<size_t> places = 0;
constinit std::atomic<size_t> index_count = 0;
constinit uint32_t last_number = 0;

OpenIndex& index_at(size_t place) {
  return place < first_indexes.size() ? first_indexes[place] : more_indexes[place];
}

bool add_place() {
  if (places == first_indexes.size()) {
    const long address = map_far_away(known.size() * sizeof(OpenIndex));
    if (failed(address)) return false;
    more_indexes = reinterpret_cast<OpenIndex*>(address);
  }
  if (places == known.size()) return false;
  ++places;
  return true;
}

template <class Fits>
std::optional<Opening> find(Fits fits) {
  const std::scoped_lock lock(table);
  for (size_t place = 0; place < places; ++place) {
    const OpenIndex& index = index_at(place);
    if (index.opening.number != 0 && fits(index.opening)) return index.opening;
  }
  return std::nullopt;
}

template <class Fits>
void forget(Fits fits, Known then) {
  while (const std::optional<Opening> opening = find(fits)) {
    Handle handle = 0;
    if (const std::scoped_lock lock(table);
        index_at(opening->place).opening.number == opening->number) {
      known[opening->fd] = then;
      --index_count;
      handle = std::exchange(index_at(opening->place), {}).own_handle();
    }
    ReadLane::close(handle);
  }
}

}  // namespace

constinit std::array<std::atomic<Known>, 65536> known{};

// The node looks at the file between two looks of ours, so it has found the same one. It may be
// able to open a seal that this process cannot. A fingerprint names the content, under any status.
Status Opening::open_at_node(ReadLane& lane, HandlersWait& waiter) {
  const bool was_sealed = seal != 0;
  const auto has_version = [this, was_sealed] {
    return was_sealed || (is_still_named(fd) && cached_version(fd) == version);
  };
  handle = 0;
  const bool is_same_file = has_version();
  if (!is_same_file && number != 0) return Status::refused;
  is_doubted |= !is_same_file;
  const bool is_named = is_same_file && (number != 0 || is_named_index(fd));
  using enum reads::Request::Verb;
  reads::Client* client =
      lane.show(fd, {.verb = is_named ? open_named : open, .fingerprint = fingerprint});
  if (client == nullptr) return Status::lost;
  const Status status = client->opened(handle, version.file.size, &waiter);
  if (status != Status::ok) return client->met_writer() ? Status::damaged : status;
  if (number == 0) seal = reads::tag_of(fingerprint = client->fingerprint());
  if (is_same_file && has_version()) return status;
  // The descriptor may read another file than the node has found, which only a seal can tell.
  if (seal != 0) {
    is_doubted = true;
    return status;
  }
  client->close(std::exchange(handle, 0));
  return Status::refused;
}

Status Opening::open_again(ReadLane& lane, HandlersWait& waiter) {
  const Handle forgotten = handle;
  const Status status = open_at_node(lane, waiter);
  if (status == Status::lost) handle = forgotten;
  const std::scoped_lock lock(table);
  Opening& kept = index_at(place).opening;
  if (kept.number != number || kept.version != version) return status;
  if (kept.handle == forgotten) kept.handle = handle;
  if (status == Status::ok && kept.handle != handle)
    ReadLane::close(std::exchange(handle, kept.handle));
  return status;
}

void Opening::keep_verdict() const {
  const std::scoped_lock lock(table);
  Opening& kept = index_at(place).opening;
  if (kept.number != number) return;
  kept.version = version;
  kept.is_doubted = is_doubted;
}

bool has_own_streams() {
  if (borrows_memory()) return false;
  if (process->has_own_read_lanes) return true;
  const Session one_at_a_time;
  if (process->has_own_read_lanes) return true;
  table.unlock();
  for (size_t place = 0; place < places; ++place)
    index_at(place).parents_handle = index_at(place).opening.handle;
  ReadLane::forget_parents();
  return process->has_own_read_lanes = true;
}

bool has_open_indexes() { return index_count > 0; }

bool keep_opening(Opening opening) {
  const std::scoped_lock lock(table);
  size_t place = 0;
  while (place < places && index_at(place).opening.number != 0) ++place;
  if (place == places && !add_place()) return false;
  opening.place = place;
  opening.number = last_number = std::max(last_number + 1, 1U);
  index_at(place).opening = opening;
  ++index_count;
  known[opening.fd] = Known::index;
  return true;
}

std::optional<Opening> find_opening(int fd) {
  return find([fd](const Opening& opening) { return opening.fd == fd; });
}

void forget_opening(int fd) {
  forget([fd](const Opening& opening) { return opening.fd == fd; }, Known::nothing);
}

void forget_openings_of(const Version& file) {
  forget([&](const Opening& opening) { return opening.version.is_of_same_file(file); },
         Known::plain);
}

}  // namespace pagelend::agent
