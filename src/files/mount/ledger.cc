#include "files/mount/ledger.h"

#include <sys/mman.h>

#include <cstring>

#include "os/fd.h"

namespace pagelend::mount {
namespace {

using Length = uint32_t;
constexpr Length kLengthBytes = sizeof(Length);

}  // namespace

Ledger& Ledger::create() {
  void* memory = mmap(nullptr, sizeof(Ledger), PROT_READ | PROT_WRITE,
                      MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  must(memory == MAP_FAILED ? -1 : 0, "mmap");
  return *static_cast<Ledger*>(memory);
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
  if (number + record.size() >= ledger_.records.size())
    throw std::system_error(ENFILE, std::generic_category());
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

}  // namespace pagelend::mount
