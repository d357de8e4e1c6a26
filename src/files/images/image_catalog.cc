#include "files/images/image_catalog.h"

#include <fmt/ranges.h>

namespace pagelend::pager {
namespace {

constexpr size_t kPunchers = 4;
/// An empty image takes up to a 256th of its size, so this is a 16th of the node's memory.
constexpr uint64_t kMaxMemories = 16;
/// Each takes some of its first user's descriptors.
constexpr size_t kMaxWarm = 8;

struct Making {
  std::unique_ptr<ImageFiles> files;
  std::string why_not;
};

}  // namespace

ImageCatalog::ImageCatalog(EventLoop& loop, BlockingPool& blocking, DescriptorBudget& descriptors,
                           Memory& memory, ResidentSet& resident, bool has_shards)
    : Guest(memory, Rank::images),
      loop_(loop),
      blocking_(blocking),
      descriptors_(descriptors),
      memory_(memory),
      resident_(resident),
      has_shards_(has_shards),
      punchers_(loop.timers(), kPunchers) {}

void ImageCatalog::open(const Index& index, uid_t user, Opened done) {
  std::erase_if(entries_, [](const auto& each) {
    return each.second.waiting.empty() && each.second.image.expired();
  });
  const auto [fingerprint, sealer] = index.content();
  const std::string content = fmt::format("{:02x} {}", fmt::join(fingerprint, ""), sealer);
  Entry& entry = entries_[content];
  if (const auto image = entry.image.lock()) return done(image, {});
  entry.waiting.push_back(std::move(done));
  if (entry.waiting.size() == 1) make_image(content, round_up(index.bytes(), kPageBytes), user);
}

void ImageCatalog::keep_warm(const std::shared_ptr<Image>& image) {
  image->keep_spares([this] { give_way(); });
  std::erase(warm_, image);
  warm_.push_back(image);
  if (warm_.size() <= kMaxWarm) return;
  warm_.front()->keep_spares({});
  warm_.front()->drop_spares(SIZE_MAX);
  warm_.erase(warm_.begin());
}

// Punching takes a moment, so an eighth of the node stays free of spares.
void ImageCatalog::give_way() {
  size_t spares = 0;
  for (const auto& image : warm_) spares += image->spares();
  if (spares == 0 || spares + memory_.limit() / 8 <= memory_.unused()) return;
  size_t surplus = spares + memory_.limit() / 8 - memory_.unused() + kRunPages;
  for (const auto& image : warm_) surplus -= image->drop_spares(surplus);
}

void ImageCatalog::make_image(const std::string& content, uint64_t bytes, uid_t user) {
  const size_t overhead = ImageFiles::overhead_bytes(bytes, has_shards_) / kPageBytes;
  const size_t most = memory_.limit() * kMaxMemories / (has_shards_ ? 256 : 512);
  if (overhead_ + overhead > most / 2)
    std::erase_if(warm_, [](const auto& image) { return image.use_count() == 1; });
  if (overhead_ + overhead > most) {
    return made(content, nullptr,
                "the files that are shared would be over 16 times the node's memory");
  }
  DescriptorBudget::Ticket ticket =
      descriptors_.take_for_file(user, ImageFiles::kDescriptors, bytes);
  if (!ticket) return made(content, nullptr, "the user has too many files mapped on this node");
  const auto release = count_overhead(overhead, std::move(ticket));
  charge_overhead(overhead, [this, content, bytes, user, release] {
    make_files(content, bytes, user, {nullptr, release});
  });
}

std::function<void(void*)> ImageCatalog::count_overhead(size_t pages,
                                                        DescriptorBudget::Ticket ticket) {
  overhead_ += pages;
  return lifetime_.guard([this, pages, ticket = std::move(ticket)](void* /*none*/) {
    overhead_ -= pages;
    resident_.add_fixed(-static_cast<ptrdiff_t>(pages));
    memory_.release(pages);
  });
}

std::shared_ptr<Image> ImageCatalog::inherit(const kept::Found<kept::Image>& earlier) {
  const auto making = blocking_.keep(earlier->user, Making{std::make_unique<ImageFiles>(earlier)});
  if (has_shards_) making->files->open_window();
  const size_t overhead = ImageFiles::overhead_bytes(earlier->bytes, has_shards_) / kPageBytes;
  memory_.force_charge(overhead);
  resident_.add_fixed(static_cast<ptrdiff_t>(overhead));
  const std::shared_ptr<void> charge(
      nullptr,
      count_overhead(overhead, descriptors_.overdraw(earlier->user, ImageFiles::kDescriptors)));
  const std::shared_ptr<const ImageFiles> files(making->files.get(),
                                                [making, charge](const ImageFiles* /*files*/) {});
  auto image =
      std::make_shared<Image>(loop_, punchers_, files, std::string(earlier.text()), earlier->user);
  entries_[std::string(earlier.text())].image = image;
  return image;
}  // NOLINT(*NewDeleteLeaks): the analyzer loses track of a pointer in an aggregate.

void ImageCatalog::charge_overhead(size_t pages, const std::function<void()>& charged) {
  if (pages == 0) return charged();
  const size_t run = std::min<size_t>(pages, kRunPages);
  memory_.charge(run, lifetime_.guard([this, pages, run, charged] {
    resident_.add_fixed(static_cast<ptrdiff_t>(run));
    charge_overhead(pages - run, charged);
  }));
}

void ImageCatalog::make_files(const std::string& content, uint64_t bytes, uid_t user,
                              const std::shared_ptr<void>& charge) {
  const std::shared_ptr<Making> making = blocking_.keep(user, Making{});
  const auto work = [&making = *making, bytes, has_shards = has_shards_] {
    try {
      making.files = std::make_unique<ImageFiles>(bytes);
      if (has_shards) making.files->open_window();
    } catch (const std::runtime_error& error) {
      making.why_not = error.what();
    }
  };
  blocking_.run(user, work, lifetime_.guard([this, content, making, charge, user] {
    if (!making->files) return made(content, nullptr, making->why_not);
    const std::shared_ptr<const ImageFiles> files(making->files.get(),
                                                  [making, charge](const ImageFiles* /*files*/) {});
    made(content, std::make_shared<Image>(loop_, punchers_, files, content, user), {});
  }));
}

void ImageCatalog::made(const std::string& content, const std::shared_ptr<Image>& image,
                        std::string_view why_not) {
  Entry& entry = entries_.at(content);
  entry.image = image;
  for (const Opened& done : std::exchange(entry.waiting, {})) done(image, why_not);
}

}  // namespace pagelend::pager
