#include "sim/experiments/traces.h"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <utility>

namespace pagelend::sim {
namespace {

using Records = std::vector<PageTrace::Record>;
constexpr uint64_t kMaxPages = uint64_t{1} << 26U;

// A line is a first block, a count of blocks and two unused numbers. The database's trace has a
// page in each block, and the workstations' have blocks of 512 bytes.
Records read_blocks(std::ifstream& file, const std::filesystem::path& path) {
  const uint64_t blocks_in_page = path.stem() == "OLTP" ? 1 : kPageBytes / 512;
  Records records;
  for (uint64_t first = 0, count = 0, unused = 0; file >> first >> count >> unused >> unused;) {
    if (count == 0 || std::max(first, count) >= kMaxPages / 2 * blocks_in_page) break;
    for (uint64_t page = first / blocks_in_page; page <= (first + count - 1) / blocks_in_page;
         ++page) {
      records.push_back(PageTrace::Record{PageTrace::Kind::read, static_cast<PageIndex>(page)});
    }
  }
  return file.eof() ? records : Records{};
}

Records read_pages(std::ifstream& file, const std::filesystem::path& path) {
  Records records(std::filesystem::file_size(path) / sizeof(PageTrace::Record));
  const auto bytes = std::as_writable_bytes(std::span(records));
  file.read(reinterpret_cast<char*>(bytes.data()), static_cast<std::streamsize>(bytes.size()));
  const bool sound = std::ranges::all_of(records, [](auto each) { return each.page < kMaxPages; });
  return file && sound ? std::move(records) : Records{};
}

}  // namespace

PageTrace read_trace(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  if (!file) throw std::runtime_error(fmt::format("cannot open the trace '{}'", path.string()));
  PageTrace trace{path.extension() == ".lis" ? read_blocks(file, path) : read_pages(file, path)};
  if (trace.records.empty()) throw std::runtime_error(fmt::format("{} is no trace", path.string()));

  std::vector<PageIndex> numbers;
  for (const PageTrace::Record record : trace.records) {
    if (record.page >= numbers.size()) numbers.resize(record.page + 1);
    numbers[record.page] = 1;
  }
  for (PageIndex& number : numbers) trace.pages += std::exchange(number, trace.pages);
  for (PageTrace::Record& record : trace.records) record.page = numbers[record.page];
  return trace;
}

}  // namespace pagelend::sim
