#include "files/mount/ledger.h"

#include <sys/mman.h>

#include <cstring>

#include "files/mount/errors.h"
#include "os/fd.h"

namespace pagelend::mount {
namespace {

using Length = uint32_t;
constexpr Length kLengthBytes = sizeof(Length);

}  // namespace

Ledger& Ledger::map(int memory) {
  must(ftruncate(memory, sizeof(Ledger)), "ftruncate");
  void* ledger = mmap(nullptr, sizeof(Ledger), PROT_READ | PROT_WRITE, MAP_SHARED, memory, 0);
  must(ledger == MAP_FAILED ? -1 : 0, "mmap");
  // A core dump would give each of its pages memory.
  madvise(ledger, sizeof(Ledger), MADV_DONTDUMP);
  return *static_cast<Ledger*>(ledger);
}

Records::Records(Ledger& ledger) : ledger_(ledger) {
  for (Number number = kLengthBytes; number <= ledger_.record_bytes;
       number += static_cast<Length>(at(number).size()) + kLengthBytes) {
    numbers_.emplace(at(number), number);
  }
}

Records::Number Records::number_of(std::string_view record) {
  const std::scoped_lock lock(mutex_);
  if (const auto found = numbers_.find(record); found != numbers_.end()) return found->second;
  const Number number = ledger_.record_bytes + kLengthBytes;
  require(number + record.size() < ledger_.records.size(), ENFILE);
  const auto length = static_cast<Length>(record.size());
  std::memcpy(&ledger_.records.at(number - kLengthBytes), &length, kLengthBytes);
  record.copy(&ledger_.records.at(number), length);
  ledger_.record_bytes = number + length;
  numbers_.emplace(at(number), number);
  return number;
}

std::string_view Records::at(Number number) const {
  Length length = 0;
  std::memcpy(&length, &ledger_.records.at(number - kLengthBytes), kLengthBytes);
  return {&ledger_.records.at(number), length};
}

Openings::Openings(Ledger& ledger) : ledger_(ledger) {
  for (Ledger::Opening& opening : std::span(ledger_.openings).first(ledger_.used_openings)) {
    if (opening.handle == 0) free_.push_back(&opening);
  }
}

Ledger::Opening& Openings::reserve(const fuse_in_header& request, Records::Number rights) {
  const std::scoped_lock lock(mutex_);
  if (free_.empty()) {
    require(ledger_.used_openings < ledger_.openings.size(), ENFILE);
    free_.push_back(&ledger_.openings.at(ledger_.used_openings++));
  }
  Ledger::Opening* place = free_.back();
  free_.pop_back();
  return *new (place)
      Ledger::Opening{.request = request.unique, .node = request.nodeid, .rights = rights};
}

void Openings::publish(Ledger::Opening& opening) {
  const uint64_t serial = ++ledger_.opens | 1U << 31U;
  opening.handle = serial << 32U | static_cast<uint64_t>(&opening - ledger_.openings.data());
}

void Openings::free(Ledger::Opening& opening) {
  opening.handle = 0;
  const std::scoped_lock lock(mutex_);
  free_.push_back(&opening);
}

Ledger::Opening& Openings::at(uint64_t handle) const {
  Ledger::Opening& opening = ledger_.openings.at(static_cast<uint32_t>(handle));
  require(opening.handle == handle, EBADF);
  return opening;
}

std::vector<const Ledger::Opening*> Openings::all() const {
  std::vector<const Ledger::Opening*> published;
  for (const Ledger::Opening& opening : std::span(ledger_.openings).first(ledger_.used_openings)) {
    if (opening.handle != 0) published.push_back(&opening);
  }
  return published;
}

}  // namespace pagelend::mount
