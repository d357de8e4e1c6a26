#include "heap/images/image_files.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <cstring>
#include <filesystem>
#include <fstream>
#include <numeric>
#include <thread>

#include "heap/linux/userfault.h"
#include "os/inherit_descriptor.h"

namespace pagelend::pager {
namespace {

constexpr uint64_t kHugeBytes = uint64_t{2} << 20U;
/// Writing and punching lock a whole file, so an image has several.
constexpr uint64_t kMaxParts = ImageFiles::kDescriptors / 3;
constexpr uint64_t kMinPartBytes = 4 * kHugeBytes;

/// A small page for each huge page's worth, which is what the guards take, and a window's tables.
size_t one_in_512(uint64_t bytes) { return (bytes / kHugeBytes + 1) * kOsPageBytes; }

uint64_t part_bytes_for(uint64_t bytes) {
  return std::max(round_up(bytes / kMaxParts + 1, kHugeBytes), kMinPartBytes);
}

bool allows_large_pages(const std::filesystem::path& folder) {
  std::string setting;
  std::getline(std::ifstream(folder / "shmem_enabled"), setting);
  return !setting.empty() && setting.find("[never]") == std::string::npos &&
         setting.find("[deny]") == std::string::npos &&
         setting.find("[inherit]") == std::string::npos;
}

bool may_get_large_pages() {
  const std::filesystem::path top = "/sys/kernel/mm/transparent_hugepage";
  std::error_code none;
  return allows_large_pages(top) ||
         std::ranges::any_of(std::filesystem::directory_iterator(top, none),
                             [](const auto& entry) { return allows_large_pages(entry.path()); });
}

}  // namespace

size_t ImageFiles::overhead_bytes(uint64_t bytes, bool has_window) {
  return (has_window ? 2 : 1) * one_in_512(bytes);
}

ImageFiles::ImageFiles(uint64_t bytes) : bytes_(bytes), part_bytes_(part_bytes_for(bytes)) {
  if (may_get_large_pages()) {
    throw std::runtime_error("the machine has turned huge pages on for shared memory");
  }
  for (uint64_t done = 0; done < bytes; done += part_bytes_) {
    parts_.push_back(make_part(std::min(part_bytes_, bytes - done)));
  }
}

ImageFiles::ImageFiles(const kept::Found<kept::Image>& earlier)
    : bytes_(earlier->bytes), part_bytes_(part_bytes_for(bytes_)) {
  const auto fd = [&](size_t place) {
    return inherit_descriptor(earlier, earlier->descriptors.at(place));
  };
  for (size_t place = 0; parts_.size() * part_bytes_ < bytes_; place += 3) {
    parts_.push_back({fd(place), fd(place + 1), fd(place + 2)});
  }
  std::vector<std::jthread> punchers;
  for (uint64_t start = 0; start < bytes_; start += part_bytes_) {
    const auto empty_part = [this, start] {
      std::vector<PageIndex> pages(std::min(part_bytes_, bytes_ - start) / kPageBytes);
      std::iota(pages.begin(), pages.end(), static_cast<PageIndex>(start / kPageBytes));
      punch(pages);
    };
    try {
      punchers.emplace_back(empty_part);
    } catch (const std::system_error&) {
      empty_part();
    }
  }
}

kept::Record<kept::Image> ImageFiles::keep(std::string_view content, uid_t user) const {
  kept::Image image{.bytes = bytes_, .user = user};
  image.descriptors.fill(-1);
  for (size_t place = 0; const Part& part : parts_) {
    for (const Fd* fd : {&part.writable, &part.for_jobs, &part.guards})
      image.descriptors.at(place++) = fd->get();
  }
  return {0, image, kept::tail_of(content)};
}

void ImageFiles::open_window() {
  void* whole = mmap(nullptr, bytes_, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (whole == MAP_FAILED) return;
  auto* start = static_cast<std::byte*>(whole);
  bool is_open = true;
  for (uint64_t done = 0; done < bytes_ && is_open; done += part_bytes_) {
    is_open = mmap(start + done, std::min(part_bytes_, bytes_ - done), PROT_READ | PROT_WRITE,
                   MAP_SHARED | MAP_FIXED, place_of(done).writable, 0) != MAP_FAILED;
  }
  is_open = is_open && madvise(start, bytes_, MADV_DONTFORK) == 0 &&
            madvise(start, bytes_, MADV_DONTDUMP) == 0;
  is_open ? void(window_ = start) : void(munmap(start, bytes_));
}

// A job may have kept a descriptor. The loop needs the daemon's mapping lock too, so no call holds
// that for long.
ImageFiles::~ImageFiles() {
  for (const Part& part : parts_) std::ignore = ftruncate(part.writable.get(), 0);
  constexpr uint64_t kStep = 256 * kHugeBytes;
  for (uint64_t done = 0; window_ != nullptr && done < bytes_; done += kStep)
    munmap(window_ + done, std::min(kStep, bytes_ - done));
}

// Punching a part of a large page fills it with zeros, under whoever is sending it to a pipe or a
// disk. Any reader could make such pages with MADV_COLLAPSE, but not where one has a reference.
ImageFiles::Part ImageFiles::make_part(uint64_t bytes) {
  constexpr const char* kRefused = "the kernel gives the node no shared memory for it";
  Part part{Fd(must(memfd_create("pagelend-image", MFD_CLOEXEC), kRefused))};
  const int file = part.writable.get();
  must(ftruncate(file, static_cast<off_t>(bytes)), kRefused);
  part.for_jobs =
      Fd(must(open(fmt::format("/proc/self/fd/{}", file).c_str(), O_RDONLY | O_CLOEXEC), kRefused));
  // Otherwise anybody could open it anew for writing.
  must(fchmod(file, 0), kRefused);

  std::array<int, 2> ends{};
  must(pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK), kRefused);
  part.guards = Fd(ends[0]);
  const Fd inlet(ends[1]);
  must(fcntl(inlet.get(), F_SETPIPE_SZ, one_in_512(bytes)), kRefused);
  for (uint64_t start = 0; start < bytes; start += kHugeBytes) {
    auto offset = static_cast<loff_t>(start);
    must(pwrite(file, "", 1, offset), kRefused);
    must(splice(file, &offset, inlet.get(), nullptr, 1, SPLICE_F_NONBLOCK), kRefused);
  }
  return part;
}

ImageFiles::Place ImageFiles::place_of(uint64_t position) const {
  const Part& part = parts_[position / part_bytes_];
  const uint64_t offset = position % part_bytes_;
  return {part.writable.get(), part.for_jobs.get(), offset, part_bytes_ - offset};
}

// A store alone would kill the daemon where the kernel has no memory.
bool ImageFiles::write(PageIndex index, Bytes page) const {
  if (std::byte* to = window_ != nullptr ? window_ + uint64_t{index} * kPageBytes : nullptr;
      to != nullptr && madvise(to, kPageBytes, MADV_POPULATE_WRITE) == 0) {
    std::memcpy(to, page.data(), kPageBytes);
    return true;
  }
  const Place place = place_of(uint64_t{index} * kPageBytes);
  return pwrite(place.writable, page.data(), kPageBytes, static_cast<off_t>(place.offset)) ==
         kPageBytes;
}

bool ImageFiles::read(PageIndex index, MutableBytes page) const {
  const Place place = place_of(uint64_t{index} * kPageBytes);
  return pread(place.writable, page.data(), kPageBytes, static_cast<off_t>(place.offset)) ==
         kPageBytes;
}

bool ImageFiles::can_punch_at_once(PageIndex first, PageIndex last) {
  return first / (kHugeBytes / kPageBytes) == last / (kHugeBytes / kPageBytes);
}

// Each call interrupts every core on which one of the mappers runs, so neighbours go together.
void ImageFiles::punch(std::span<const PageIndex> pages) const {
  for (size_t first = 0, end = 0; first < pages.size(); first = end) {
    const auto joins = [&](size_t next) {
      return pages[next] == pages[next - 1] + 1 && can_punch_at_once(pages[first], pages[next]);
    };
    for (end = first + 1; end < pages.size() && joins(end);) ++end;
    const Place place = place_of(uint64_t{pages[first]} * kPageBytes);
    const size_t guard = place.offset % kHugeBytes == 0 ? kOsPageBytes : 0;
    fallocate(place.writable, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
              static_cast<off_t>(place.offset + guard),
              static_cast<off_t>((end - first) * kPageBytes - guard));
  }
}

}  // namespace pagelend::pager
