#include "ahead/scout/machine.h"

#include <dlfcn.h>
#include <fcntl.h>
#include <gmock/gmock.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <algorithm>
#include <map>
#include <memory_resource>
#include <numeric>
#include <thread>

#include "unit/ahead/own_job.h"

namespace pagelend::ahead {
namespace {

using Function = uint64_t (*)(uint64_t);

/// Above AddressSanitizer's shadow, and below every heap.
constexpr uint64_t kUnmapped = uint64_t{3} << 44U;

/// Runs functions of this very process as a scout would.
class MachineTest : public testing::Test {
 protected:
  /// The function's result, if it gets as far as returning.
  std::optional<uint64_t> scout(Function function, uint64_t argument, int slices = 100'000) {
    constexpr uint64_t kNowhere = 8;
    Registers registers{.rip = reinterpret_cast<uint64_t>(function),
                        .thread_pointer = reinterpret_cast<uint64_t>(__builtin_thread_pointer())};
    // A scout takes all that lies near the stack pointer for the stack.
    uint64_t& top = stack_[stack_.size() / 2 + 1] = kNowhere;
    registers.general[kRsp] = reinterpret_cast<uint64_t>(&top);
    registers.general[kRdi] = argument;
    machine_.start(registers);
    while (slices-- > 0 && machine_.run(1000) == Machine::Status::running) {
    }
    if (machine_.registers().rip != kNowhere) return std::nullopt;
    return machine_.registers().general[kRax];
  }

  void expect_same_as_native(Function function) {
    for (uint64_t seed = 1; seed <= 20; ++seed) {
      const uint64_t native = function(seed);
      EXPECT_EQ(scout(function, seed), native) << "seed " << seed;
    }
  }

  void replace_allocator() {
    Dl_info library{};
    dladdr(dlsym(RTLD_DEFAULT, "malloc"), &library);
    machine_.stand_in_for(reinterpret_cast<uint64_t>(library.dli_fbase));
  }

  /// A page that the node says is present, and that is not.
  uint64_t vanished_page(int protection) {
    const auto page = reinterpret_cast<uint64_t>(
        mmap(nullptr, kSmallPageBytes, protection, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    job_.presence().directory[PresenceMap::entry_of(page)] = 1;
    job_.presence().leaves[1][PresenceMap::byte_of(page)] = static_cast<unsigned>(Presence::present)
                                                            << PresenceMap::shift_of(page);
    return page;
  }

  OwnJob job_;
  std::vector<uint64_t> missing_;
  std::vector<uint64_t> written_;

 private:
  std::vector<uint64_t> stack_ = std::vector<uint64_t>(size_t{1} << 18U);
  Machine machine_{job_.memory(), job_.runner(), [this](Sighting sighting) {
                     if (sighting.missing != 0) missing_.push_back(uint64_t{sighting.address});
                     if (sighting.written != 0) written_.push_back(uint64_t{sighting.address});
                   }};
};

TEST_F(MachineTest, SortsAsTheProcessorDoes) {
  expect_same_as_native([](uint64_t seed) {
    std::array<uint64_t, 3000> values{};
    std::ranges::generate(values, Random(seed));
    std::ranges::sort(values);
    return std::accumulate(values.begin(), values.end(), seed,
                           [](uint64_t sum, uint64_t value) { return mix(sum ^ value); });
  });
}

TEST_F(MachineTest, RunsTheLibrariesWithTheirVectorsAndFloatingPoint) {
  expect_same_as_native([](uint64_t seed) {
    Random random(seed);
    // The heap is no use here, since the machine under test changes it.
    std::array<std::byte, 32768> space{};
    std::pmr::monotonic_buffer_resource heap(space.data(), space.size());
    std::pmr::map<std::pmr::string, double> table(&heap);
    for (int i = 0; i < 100; ++i) {
      std::array<char, 64> text{};
      (void)std::snprintf(text.data(), text.size(), "%f", static_cast<double>(random()) / 7);
      table[std::pmr::string(text.data(), &heap)] += std::sqrt(i);
    }
    uint64_t sum = 0;
    for (const auto& [key, value] : table) {
      sum = mix(sum + std::hash<std::string_view>()(key) + static_cast<uint64_t>(value * 1e6));
    }
    return sum;
  });
}

TEST_F(MachineTest, AllocatesWithoutTheJobsHeapOrASystemCall) {
  replace_allocator();
  expect_same_as_native([](uint64_t seed) {
    // NOLINTBEGIN(*-no-malloc,*-realloc-usage): these are the functions under test.
    Random random(seed);
    std::map<uint64_t, uint64_t> table;
    void* volatile large = std::malloc(size_t{1} << 30U);
    std::free(large);
    uint64_t* grown = nullptr;
    for (size_t i = 0; i < 300; ++i) {
      auto* zeroed = static_cast<volatile uint64_t*>(std::calloc(3, sizeof(uint64_t)));
      grown = static_cast<uint64_t*>(std::realloc(grown, (i + 1) * sizeof *grown));
      grown[i] = random() + zeroed[2];
      zeroed[2] = i;
      std::free(const_cast<uint64_t*>(zeroed));
      table[random() % 64] += grown[i / 2];
      table.erase(random() % 64);
    }
    std::free(grown);
    // NOLINTEND(*-no-malloc,*-realloc-usage)
    for (const auto& [key, value] : table) seed = mix(seed + key) + value;
    return seed;
  });
}

TEST_F(MachineTest, KeepsStoresThatSpanTwoLines) {
  expect_same_as_native([](uint64_t seed) {
    Random random(seed);
    std::array<char, 4 * kLineBytes> bytes{};
    uint64_t sum = 0;
    for (int i = 0; i < 20'000; ++i) {
      uint64_t word = 0;
      char* place = &bytes[random() % (bytes.size() - sizeof word)];
      std::memcpy(&word, place, sizeof word);
      sum = mix(sum + word + 1);
      std::memcpy(place, &sum, sizeof sum);
    }
    return sum;
  });
}

TEST_F(MachineTest, KeepsItsStackWhileColdLinesComeAndGo) {
  static std::vector<uint64_t> table(16 * kScoutDataBytes / sizeof(uint64_t));
  std::ranges::generate(table, Random(1));
  expect_same_as_native([](uint64_t seed) {
    volatile uint64_t sum = seed;
    for (int i = 0; i < 5000; ++i) sum = mix(sum + table[sum % table.size()]);
    return uint64_t{sum};
  });
}

TEST_F(MachineTest, SeesItsOwnStoresAndLeavesTheOriginalAlone) {
  static volatile uint64_t original = 5;
  const Function add = [](uint64_t amount) {
    original = original + amount;
    return uint64_t{original};
  };
  EXPECT_EQ(scout(add, 2), 7);
  EXPECT_EQ(scout(add, 3), 8);
  EXPECT_EQ(original, 5);
}

TEST_F(MachineTest, ReadsZerosFromMissingPagesAndReportsThemInOrder) {
  const Function probe = [](uint64_t base) {
    uint64_t sum = 1;
    for (const int page : {7, 2, 9}) {
      sum += *reinterpret_cast<volatile uint64_t*>(base + page * kPageBytes);
    }
    return sum;
  };
  EXPECT_EQ(scout(probe, kUnmapped), 1);
  EXPECT_THAT(missing_, testing::ElementsAre(kUnmapped + 7 * kPageBytes, kUnmapped + 2 * kPageBytes,
                                             kUnmapped + 9 * kPageBytes));
}

TEST_F(MachineTest, ReportsAStoreThatFollowsALoad) {
  const Function copy = [](uint64_t base) {
    auto* words = reinterpret_cast<volatile uint64_t*>(base);
    words[1] = words[0] + words[kPageBytes];
    return base;
  };
  EXPECT_EQ(scout(copy, kUnmapped), kUnmapped);
  EXPECT_THAT(written_, testing::Contains(kUnmapped + sizeof(uint64_t)));
  EXPECT_THAT(written_, testing::Not(testing::Contains(missing_.at(1))));
}

TEST_F(MachineTest, LearnsToPassACheckOfMissingData) {
  const Function verify = [](uint64_t base) {
    for (uint64_t page = 1; page <= 100; ++page) {
      if (*reinterpret_cast<volatile uint64_t*>(base + page * kPageBytes) != page) std::abort();
    }
    return base;
  };
  EXPECT_EQ(scout(verify, kUnmapped), std::nullopt);
  missing_.clear();
  EXPECT_EQ(scout(verify, kUnmapped), kUnmapped);
  EXPECT_EQ(missing_.size(), 100);
}

TEST_F(MachineTest, MakesNoSystemCall) {
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe2(ends.data(), O_NONBLOCK), 0);
  const Fd in(ends[0]);
  const Fd out(ends[1]);
  EXPECT_EQ(scout([](uint64_t fd) -> uint64_t { return syscall(SYS_write, fd, "x", 1); }, ends[1]),
            1);
  EXPECT_EQ(scout([](uint64_t fd) -> uint64_t { return syscall(SYS_close, fd); }, ends[1]),
            std::nullopt);
  char byte = 0;
  EXPECT_EQ(read(in.get(), &byte, 1), -1);
}

TEST_F(MachineTest, SurvivesACrashAndAnEndlessLoop) {
  const Function divide = [](uint64_t divisor) { return 100 / divisor; };
  const Function spin = [](uint64_t value) {
    const volatile uint64_t forever = value;
    while (forever != 0) {
    }
    return value;
  };
  EXPECT_EQ(scout(divide, 0), std::nullopt);
  EXPECT_EQ(scout([](uint64_t) -> uint64_t { __builtin_trap(); }, 0), std::nullopt);
  EXPECT_EQ(scout(spin, 1, 100), std::nullopt);
  EXPECT_EQ(scout(divide, 5), 20);
}

uint64_t load(uint64_t address) { return *reinterpret_cast<volatile uint64_t*>(address); }

TEST_F(MachineTest, SurvivesALoadOfAPageThatHasGone) {
  const uint64_t page = vanished_page(PROT_NONE);
  for (int time = 0; time < 3; ++time) EXPECT_EQ(scout(load, page), std::nullopt);
  EXPECT_EQ(scout(load, reinterpret_cast<uint64_t>(&page)), page);
}

TEST_F(MachineTest, GivesUpALoadThatWaitsForTheNode) {
  const uint64_t page = vanished_page(PROT_READ);
  const Fd faults(static_cast<int>(syscall(SYS_userfaultfd, UFFD_USER_MODE_ONLY)));
  uffdio_api api{.api = UFFD_API, .features = UFFD_FEATURE_THREAD_ID};
  uffdio_register watch{.range = {page, kSmallPageBytes}, .mode = UFFDIO_REGISTER_MODE_MISSING};
  ASSERT_EQ(ioctl(faults.get(), UFFDIO_API, &api), 0);
  ASSERT_EQ(ioctl(faults.get(), UFFDIO_REGISTER, &watch), 0);
  const std::jthread node([&] {
    uffd_msg fault{};
    EXPECT_GT(read(faults.get(), &fault, sizeof fault), 0);
    EXPECT_EQ(fault.arg.pagefault.feat.ptid, job_.runners_thread());
    job_.interrupt();
  });
  EXPECT_EQ(scout(load, page), std::nullopt);
  EXPECT_EQ(scout(load, reinterpret_cast<uint64_t>(&page)), page);
}

// Zeros for a function pointer can send a run anywhere.
TEST_F(MachineTest, SurvivesRandomBytesAsCode) {
  static std::array<uint64_t, size_t{1} << 15U> bytes;
  std::ranges::generate(bytes, Random(1));
  const auto before = bytes;
  for (size_t start = 0; start < bytes.size(); ++start) {
    scout(reinterpret_cast<Function>(&bytes[start]), reinterpret_cast<uint64_t>(bytes.data()), 2);
  }
  EXPECT_EQ(bytes, before);
  EXPECT_EQ(scout([](uint64_t value) { return value + 1; }, 1), 2);
}

}  // namespace
}  // namespace pagelend::ahead
