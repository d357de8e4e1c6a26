#pragma once

#include <gtest/gtest.h>

#include "unit/store/rig.h"
#include "volume/volume.h"

namespace pagelend::volume {

/// Carries out each request after a random delay, so that requests overtake each other. Reads
/// of `bad_byte` fail until it is written.
class ShuffledFile : public DiskFile {
 public:
  ShuffledFile(Timers& timers, Random& random, std::shared_ptr<DiskFile> file,
               std::optional<uint64_t>& bad_byte)
      : timers_(timers), random_(random), file_(std::move(file)), bad_byte_(bad_byte) {}

  void start(const Transfer& transfer, DiskDone done) override {
    if (bad_byte_ && *bad_byte_ - transfer.offset < transfer.bytes()) {
      if (transfer.kind == Transfer::Kind::read) return done(make_error_code(std::errc::io_error));
      bad_byte_.reset();
    }
    delays_.remove_if([](const Timer& timer) { return !timer.running(); });
    // The discard of one slot may outlast several commits.
    const bool lags = transfer.kind == Transfer::Kind::discard && transfer.bytes() == kPageBytes &&
                      random_() % 200 == 0;
    delays_.emplace_back(timers_, [this, &transfer, done] { file_->start(transfer, done); })
        .start_in((lags ? 2s : 0s) +
                  static_cast<int64_t>(random_() % 16 == 0 ? random_() % 50 : random_() % 8) * 1ms);
  }

 private:
  Timers& timers_;
  Random& random_;
  std::shared_ptr<DiskFile> file_;
  std::optional<uint64_t>& bad_byte_;
  std::list<Timer> delays_;
};

/// One life of a node with one volume, on a given file.
class VolumeRig : public Rig, Transport {
 public:
  /// What `read` gives for a page of zeros, and for an error. Other contents are those of `fill`.
  static constexpr uint64_t kZeros = 0;
  static constexpr uint64_t kError = UINT64_MAX;

  explicit VolumeRig(std::shared_ptr<MemoryFile> on, size_t memory_pages = 1024)
      : Rig("hdd", memory_pages), file(std::move(on)) {}
  ~VolumeRig() override { volume.reset(); }

  static std::shared_ptr<MemoryFile> create(uint64_t pages) {
    VolumeRig rig(std::make_shared<MemoryFile>());
    EXPECT_FALSE(rig.await([&](const DiskDone& done) {
      create_contents(rig.memory, rig.disk, rig.file, {.size_bytes = pages * kPageBytes}, done);
    }));
    return rig.file;
  }

  void start_opening() {
    load_contents(memory, disk, std::make_shared<ShuffledFile>(timers, random, file, bad_byte),
                  file->size(),
                  [this](std::unique_ptr<Contents> contents, const std::string& error) {
                    open_error = error;
                    if (contents) volume.emplace(resources, resident, "test", std::move(contents));
                  });
  }
  bool open() {
    start_opening();
    run_until([this] { return volume || !open_error.empty(); });
    return volume.has_value();
  }

  std::error_code await(const std::function<void(const DiskDone&)>& start) {
    std::optional<std::error_code> result;
    start([&](std::error_code error) { result = error; });
    EXPECT_TRUE(run_until([&] { return result.has_value(); }, 60s));
    return result.value();
  }

  /// A page starts with its content's number, so that `read` can name it.
  std::error_code write(PageIndex page, uint64_t content) {
    return await([&](const DiskDone& done) {
      const auto begun = [&, done](std::error_code error, const Frame& frame) {
        if (error) return done(error);
        stamp(frame.bytes(), content);
        volume->write(page, frame, 0, kPageBytes, done);
      };
      writes_as_a_trim ? volume->begin_erasing_part(false, begun)
                       : volume->begin_write(page, begun);
    });
  }
  std::error_code erase(PageIndex first, PageIndex end) {
    return await([&](const DiskDone& done) { volume->erase(first, end, done); });
  }
  std::error_code flush() {
    return await([&](const DiskDone& done) { volume->flush(done); });
  }

  uint64_t read(PageIndex page) {
    uint64_t content = kZeros;
    const std::error_code failure = await([&](const DiskDone& done) {
      volume->read(page, [&, done](std::error_code error, const Frame& frame) {
        if (frame) {
          std::memcpy(&content, frame.bytes().data(), sizeof content);
          std::array<std::byte, kPageBytes> expected{};
          stamp(expected, content);
          EXPECT_EQ(std::memcmp(frame.bytes().data(), expected.data(), kPageBytes), 0);
        }
        done(error);
      });
    });
    return failure ? kError : content;
  }

  Random random;
  Router router{*this};
  Context context{{}, timers, random, router};
  ResidentSet resident{context, memory};
  Resources resources{timers, memory, disk, owner};
  std::shared_ptr<MemoryFile> file;
  std::optional<uint64_t> bad_byte;
  bool writes_as_a_trim = false;
  std::optional<Volume> volume;
  std::string open_error;

 private:
  static void stamp(MutableBytes page, uint64_t content) {
    fill(page, content);
    std::memcpy(page.data(), &content, sizeof content);
  }
  void send(const Peer& /*to*/, const Outgoing& /*message*/) override {}
};

}  // namespace pagelend::volume
