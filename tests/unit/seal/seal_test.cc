#include "seal/seal.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/mount.h>

#include <fstream>

#include "seal/checker.h"
#include "seal/sealer.h"
#include "seal/shifted_content.h"

namespace pagelend {
namespace {

namespace fs = std::filesystem;
using testing::Each;
using testing::HasSubstr;

constexpr size_t kFileBytes = 130 * kPageBytes + 77;

class SealTest : public testing::Test {
 protected:
  SealTest() {
    fs::create_directory(folder);
    std::ranges::generate(content, [random = Random(1)]() mutable { return random(); });
    std::ofstream(path) << content;
    seal(path);
  }
  void TearDown() override { fs::remove_all(folder); }

  static Sealed seal(const fs::path& file, size_t threads = 3) {
    return seal_file(file, threads, [](uint64_t) {});
  }
  Seal load() const { return {Fd(open(path.c_str(), O_RDONLY | O_CLOEXEC)).get(), {geteuid()}}; }
  std::string refusal() const try {
    load();
    return "";
  } catch (const std::runtime_error& error) {
    return error.what();
  }
  static void flip(const fs::path& file, size_t offset) {
    std::fstream stream(file);
    const int byte = stream.seekg(static_cast<off_t>(offset)).get();
    stream.seekp(static_cast<off_t>(offset)).put(static_cast<char>(byte ^ 1));
  }
  Frame page_at(size_t offset) {
    std::string bytes = content.substr(std::min(offset, content.size()), kPageBytes);
    bytes.resize(kPageBytes);
    return memory.copy_to_frame(std::as_bytes(std::span(bytes)));
  }
  std::vector<PageRead> pages(std::initializer_list<PageIndex> indexes) {
    std::vector<PageRead> all;
    for (const PageIndex index : indexes) all.push_back({index, page_at(index * kPageBytes)});
    return all;
  }

  // Not in the temporary folder, which may be in memory.
  fs::path folder = fs::current_path() / ("seal_test." + std::to_string(getpid()));
  fs::path path = folder / "index";
  std::string content = std::string(kFileBytes, '\0');
  Timers timers;
  Memory memory{timers, 64, kPageBytes};
};

TEST_F(SealTest, APageThatMatchedBeforeIsRecognisedOnlyInItsPlaceAndUnchanged) {
  EventLoop loop;
  Checker checker(loop, 1);  // Two places, so pages 0 and 2 share one.
  using Answer = std::pair<Seal::Verdict, bool>;
  const auto check = [&](PageIndex index, const Frame& frame) {
    std::optional<Seal::Verdict> verdict;
    checker.check(std::make_shared<Seal>(load()), {{index, frame}},
                  [&](const auto&, const auto& all) {
                    verdict = all.at(0);
                    loop.stop();
                  });
    const bool at_once = verdict.has_value();
    if (!at_once) loop.run();
    return Answer(verdict.value(), at_once);
  };
  using enum Seal::Verdict;
  const Frame first = page_at(0);
  const Frame damaged = page_at(0);
  damaged.bytes().back() ^= std::byte{1};
  EXPECT_EQ(check(0, first), Answer(matches, false));
  EXPECT_EQ(check(0, first), Answer(matches, true));
  EXPECT_EQ(check(2, first), Answer(differs, false));
  EXPECT_EQ(check(0, damaged), Answer(differs, false));
  EXPECT_EQ(check(0, damaged), Answer(differs, false));
  for (char other = 'a'; other < 'i'; ++other) {
    std::ofstream(path) << std::string(kFileBytes, other);
    seal(path);
    EXPECT_EQ(check(0, first), Answer(differs, false));
  }
}

TEST_F(SealTest, OnAMountThatAUserCouldHaveMadeNoSealCountsAsRoots) {
  if (unshare(CLONE_NEWNS) != 0) GTEST_SKIP() << "needs the right to mount";
  ASSERT_EQ(mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr), 0);
  ASSERT_EQ(mount(folder.c_str(), folder.c_str(), nullptr, MS_BIND, nullptr), 0);
  const auto maker_for = [this](uid_t user) {
    return Seal(Fd(open(path.c_str(), O_RDONLY | O_CLOEXEC)).get(), {user}).maker();
  };
  ASSERT_EQ(mount(nullptr, folder.c_str(), nullptr, MS_BIND | MS_REMOUNT, nullptr), 0);
  EXPECT_EQ(maker_for(1000), 0);
  ASSERT_EQ(mount(nullptr, folder.c_str(), nullptr, MS_BIND | MS_REMOUNT | MS_NOSUID, nullptr), 0);
  EXPECT_EQ(maker_for(1000), 1000);
  EXPECT_EQ(maker_for(0), Seal::kRootAlone);
  umount(folder.c_str());
}

// The path of a file in a user's own mount namespace can lead back there by a link into /proc.
TEST_F(SealTest, ASealIsNotLookedForBehindALink) {
  if (unshare(CLONE_NEWNS) != 0) GTEST_SKIP() << "needs the right to mount";
  ASSERT_EQ(mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr), 0);
  const Fd real(open(folder.c_str(), O_PATH | O_CLOEXEC));
  const Fd file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  ASSERT_EQ(mount("none", folder.parent_path().c_str(), "tmpfs", 0, nullptr), 0);
  fs::create_symlink(fmt::format("/proc/self/fd/{}", real.get()), folder);
  EXPECT_TRUE(fs::exists(seal_path(path)));
  EXPECT_THROW(Seal(file.get(), {geteuid()}), std::runtime_error);
  umount(folder.parent_path().c_str());
}

TEST_F(SealTest, TheFingerprintDependsOnTheContentAlone) {
  const Sealed again = seal(path);
  EXPECT_TRUE(again.already);
  fs::copy(path, folder / "copy");
  EXPECT_EQ(seal(folder / "copy", 1).fingerprint, again.fingerprint);
  flip(folder / "copy", kFileBytes - 1);
  EXPECT_NE(seal(folder / "copy").fingerprint, again.fingerprint);
  std::ofstream(folder / "longer") << content << '\0';
  EXPECT_NE(seal(folder / "longer").fingerprint, again.fingerprint);
}

TEST_F(SealTest, EachPageMatchesAtItsOwnIndexOnly) {
  std::vector<PageRead> read = pages({0, 127, 128, 130});
  EXPECT_THAT(load().check(read), Each(Seal::Verdict::matches));
  for (PageRead& page : read) page.index ^= 1U + page.index / 130;
  EXPECT_THAT(load().check(read), Each(Seal::Verdict::differs));
}

TEST_F(SealTest, AnEditAtOnceAfterSealingIsNoticedThoughSizeAndMtimeAreKept) {
  const auto time = fs::last_write_time(path);
  flip(path, 5);
  fs::last_write_time(path, time);
  EXPECT_THAT(refusal(), HasSubstr("has changed"));
}

TEST_F(SealTest, NoDamageToTheSealGoesUnnoticed) {
  const size_t size = fs::file_size(seal_path(path));
  for (size_t offset = 0; offset < size; offset += offset < 200 ? 1 : 37) {
    flip(seal_path(path), offset);
    EXPECT_TRUE(!refusal().empty() || !load().is_whole()) << offset;
    flip(seal_path(path), offset);
  }
  flip(seal_path(path), size - 1);
  EXPECT_EQ(load().check(pages({0, 129})),
            (std::vector{Seal::Verdict::matches, Seal::Verdict::unknown}));
  EXPECT_FALSE(seal(path).already);
  for (const size_t wrong : {size + 1, size - 1, size_t{79}, size_t{0}}) {
    fs::resize_file(seal_path(path), wrong);
    EXPECT_THAT(refusal(), HasSubstr("damaged"));
  }
}

TEST_F(SealTest, OnlyARegularFileThatOthersCannotWriteIsASeal) {
  fs::permissions(seal_path(path), fs::perms(0664));
  EXPECT_THAT(refusal(), HasSubstr("others can write"));
  fs::rename(seal_path(path), folder / "moved");
  fs::permissions(folder / "moved", fs::perms(0644));
  fs::create_symlink(folder / "moved", seal_path(path));
  EXPECT_EQ(refusal(), "it has no seal");
  fs::remove(seal_path(path));
  mkfifo(seal_path(path).c_str(), 0644);
  EXPECT_EQ(refusal(), "it has no seal");
}

TEST_F(SealTest, AFileThatIsOpenForWritingIsNotSealed) {
  const std::ofstream writer(path, std::ios::app);
  EXPECT_THROW(seal(path), std::runtime_error);
}

TEST_F(SealTest, ALinkThatIsPutOnTheWayAfterAFileWasFoundIsNotFollowed) {
  fs::create_directory(folder / "private");
  fs::copy(path, folder / "private" / "secret");
  fs::create_symlink("private/secret", folder / "file");
  fs::create_symlink("private", folder / "way");
  EXPECT_THROW(seal(folder / "file"), std::runtime_error);
  EXPECT_THROW(seal(folder / "way" / "secret"), std::runtime_error);
  EXPECT_FALSE(fs::exists(seal_path(folder / "private" / "secret")));
}

TEST_F(SealTest, AShiftedPageIsTheEndOfOnePageAndTheStartOfTheNext) {
  struct File final : SharedContent {
    bool vouched() const override { return true; }
    void read(std::vector<PageRead> pages, std::shared_ptr<const Precedence>,
              ReadDone done) override {
      for (PageRead& page : pages) page = {page.index, page_at(page.index), page.index != 9};
      done(std::move(pages));
    }
    std::function<Frame(PageIndex)> page_at;
  };
  auto file = std::make_unique<File>();
  file->page_at = [&](PageIndex index) { return page_at(index * kPageBytes); };
  size_t checked = 0;
  ShiftedContent(memory, std::move(file), 100)
      .read(pages({3, 4, 6, 8, 129}), {}, [&](const auto& read) {
        for (const PageRead& page : read) {
          EXPECT_EQ(page.intact, page.index != 8);
          checked += std::ranges::equal(page.frame.bytes(),
                                        page_at(page.index * kPageBytes + 100).bytes());
        }
      });
  EXPECT_EQ(checked, 5);
  EXPECT_EQ(memory.own(), 0);
}

/// Forty reads of three lone pages each, on a node whose memory is all charged.
class ManyShiftedReads : public testing::Test {
 protected:
  /// Page i is filled with i. Reads end when the test says.
  struct SlowFile final : SharedContent {
    explicit SlowFile(std::deque<std::function<void()>>& reads) : reads(reads) {}
    bool vouched() const override { return true; }
    void read(std::vector<PageRead> pages, std::shared_ptr<const Precedence>,
              ReadDone done) override {
      for (PageRead& page : pages) {
        std::ranges::fill(page.frame.bytes(), static_cast<std::byte>(page.index));
        page.intact = true;
      }
      reads.emplace_back([pages, done]() mutable { done(std::move(pages)); });
    }
    std::deque<std::function<void()>>& reads;
  };

  ManyShiftedReads() {
    memory.force_charge(memory.usable());
    for (PageIndex first = 0; first < 240; first += 6) {
      std::vector<PageRead> pages;
      for (const PageIndex index : {first, first + 2, first + 4}) {
        pages.push_back({index, memory.take_prepaid_frame()});
      }
      content->read(std::move(pages), {}, [this](const std::vector<PageRead>& read) {
        answered += read.size();
        for (const PageRead& page : read) {
          right += page.intact && page.frame.bytes().front() == std::byte(page.index) &&
                   page.frame.bytes().back() == std::byte(page.index + 1);
        }
      });
    }
  }

  void finish() {
    for (; !reads.empty(); reads.pop_front()) {
      ASSERT_LE(memory.own(), memory.limit());
      reads.front()();
    }
  }

  Timers timers;
  Memory memory{timers, 2048, kPageBytes};
  std::deque<std::function<void()>> reads;
  std::optional<ShiftedContent> content{std::in_place, memory, std::make_unique<SlowFile>(reads),
                                        100};
  size_t answered = 0;
  size_t right = 0;
};

TEST_F(ManyShiftedReads, StayWithinTheLimit) {
  finish();
  EXPECT_EQ(right, 120);
  EXPECT_EQ(memory.own(), memory.usable());
}

TEST_F(ManyShiftedReads, AreAllAnsweredThoughTheFileIsClosed) {
  content.reset();
  finish();
  EXPECT_EQ(answered, 120);
  EXPECT_EQ(right, 8);
}

}  // namespace
}  // namespace pagelend
