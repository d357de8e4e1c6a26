// The configuration file, host lists, sizes, times and the key file: each text is refused with a
// message, or gives a value within the stated limits. No name is looked up.
#include "config/config_file.h"
#include "config/host_list.h"
#include "fuzz/input.h"
#include "fuzz/surroundings.h"
#include "os/units.h"
#include "wire/key_file.h"

namespace pagelend::fuzz {
namespace {

constexpr uint64_t kMachineBytes = uint64_t{64} << 30U;

template <class Refusal = std::invalid_argument>
void refused_or(const std::function<void()>& parse) try {
  parse();
} catch (const Refusal& refusal) {
  PL_CHECK(*refusal.what() != '\0');
}

void check_config(const Config& config) {
  PL_CHECK(!config.hosts.empty() && config.hosts.size() <= kMaxHosts);
  for (const Host& host : config.hosts) PL_CHECK(!host.name.empty() && host.address.port != 0);
  PL_CHECK(config.memory_bytes >= kMinMemoryBytes && config.memory_bytes <= kMachineBytes);
  PL_CHECK(config.keep_free_bytes <= kMachineBytes && config.epoch > 0s);
  PL_CHECK(config.run_dir.native().size() <= kMaxRunDirBytes && config.store_dir.is_absolute());
}

void check_numbers(std::vector<size_t> numbers) {
  std::ranges::sort(numbers);
  numbers.erase(std::unique(numbers.begin(), numbers.end()), numbers.end());
  PL_CHECK(numbers.empty() || expand_numbers(fold_numbers(numbers)) == numbers);
}

}  // namespace

void run(Input& input) {
  static const Folder folder("/dev/shm");
  const std::string_view text = input.text(SIZE_MAX);
  const auto file = folder.path() / "file";
  write_file(file, std::as_bytes(std::span(text)));

  refused_or([&] { check_config(read_config_file(file, kMachineBytes)); });
  refused_or([&] { PL_CHECK(expand_host_list(text).size() <= kMaxHosts); });
  refused_or([&] { check_numbers(expand_numbers(text)); });
  refused_or([&] { PL_CHECK(!format_size(parse_size(text)).empty()); });
  refused_or([&] { PL_CHECK(parse_duration(text) >= 0s); });
  refused_or<std::runtime_error>([&] {
    const size_t keys = load_key_file(file).size();
    PL_CHECK(keys >= 1 && keys <= kMaxKeys);
  });
}

}  // namespace pagelend::fuzz
