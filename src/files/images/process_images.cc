#include "files/images/process_images.h"

#include "files/mapped/offered_file.h"

namespace pagelend::pager {
namespace {

/// One load in this many is looked at. It is prime, so that no stride hides a file.
constexpr size_t kLoadsASample = 31;
/// Changing over holds up the process's faults for a millisecond or more, and so do this many
/// loads.
constexpr size_t kFirstSamples = 4;
constexpr size_t kMaxSetbacks = 24;
constexpr size_t kMaxRefusals = 16;
/// A write takes this much of a forked heap out of its image, and twice as much for each two
/// earlier.
constexpr size_t kUnsharedBlockBytes = size_t{1} << 20U;

}  // namespace

ProcessImages::ProcessImages(ImageCatalog& catalog, Slicer& slicer, AddressSpace& space,
                             Loader& loader, uid_t user, JobStatus& status, Slots& slots,
                             ForkedHeap& forked_heap, ProcessOptions& options)
    : catalog_(catalog),
      slicer_(slicer),
      space_(space),
      loader_(loader),
      user_(user),
      status_(status),
      slots_(slots),
      forked_heap_(forked_heap),
      options_(options) {
  loader_.loaded_privately = std::bind_front(&ProcessImages::loaded, this);
  loader_.unvouched = [this](Range range) { unshare(range, {}, Kinds::files_too); };
}

// The loader reports its last pages when it is destroyed.
ProcessImages::~ProcessImages() { loader_.pause(); }

void ProcessImages::use(Remapper* remapper, MayShare may_share, CheckPages check,
                        std::function<size_t()> room) {
  remapper_ = remapper;
  may_share_ = std::move(may_share);
  check_ = std::move(check);
  room_ = std::move(room);
  if (remapper_ != nullptr && !to_unshare_.empty()) start_unsharing();
}

void ProcessImages::loaded(PageRef page) {
  if (++loads_ % kLoadsASample != 0 || remapper_ == nullptr) return;
  const Content* content = content_of(page, slots_);
  if (!options_.is_on(Option::images)) {
    if (content != nullptr || ForkedHeap::is_inherited(page))
      options_.loads_privately(content != nullptr ? content->name : forked_heap_.name());
  } else if (content != nullptr) {
    count_sample(content->file, *content);
  } else if (const auto forked = forked_heap_.content_of(page)) {
    count_sample(forked->forked, *forked);
  }
}

void ProcessImages::count_sample(const std::weak_ptr<const void>& source, const Content& content) {
  if (!readers_.contains(source)) {
    std::erase_if(readers_, [](const auto& entry) { return entry.first.expired(); });
  }
  readers_.try_emplace(source, *this, content).first->second.loaded_some();
}

void ProcessImages::Reader::loaded_some() {
  if (++samples_ < asks_at_ + (kFirstSamples << process_.setbacks_) || is_planned_ ||
      !placing_.expired() || !is_reading())
    return;
  asks_at_ = samples_;
  process_.catalog_.ask(content_.name, uint64_t{content_.pages} * kPageBytes, process_.user_,
                        *this);
}

void ProcessImages::Reader::share(const std::shared_ptr<Image>& image) {
  if (process_.remapper_ == nullptr || std::exchange(is_planned_, true)) return;
  process_.remapper_->add([self = std::weak_ptr(self_), image](const auto& actual) {
    const auto reader = self.lock();
    return reader ? (*reader)->plan(image, actual) : std::vector<Remapper::Replacement>{};
  });
}

std::vector<Remapper::Replacement> ProcessImages::Reader::plan(
    const std::shared_ptr<Image>& image, const std::vector<KernelMapping>& actual) {
  is_planned_ = false;
  std::vector<Remapper::Replacement> replacements;
  if (is_reading() && process_.may_share_(content_, actual)) {
    const auto placing = std::make_shared<bool>();
    placing_ = placing;
    // The agent refuses while a hook is under way, and no further load may come to ask again.
    const auto refused = [self = std::weak_ptr(self_), image, placing] {
      const auto reader = self.lock();
      if (reader && ++(*reader)->refusals_ <= kMaxRefusals) (*reader)->share(image);
    };
    replacements = plan_sharing(process_.space_, content_, image, actual, process_.check_, refused);
  }
  // What is still private may have to stay so, and looking for it is not free.
  asks_at_ = replacements.empty() ? 2 * samples_ + 64 : samples_;
  return replacements;
}

void ProcessImages::Reader::cannot_share(std::string_view reason) {
  asks_at_ = 2 * samples_ + 1024;
  const auto file = content_.file.lock();
  if (!file && !content_.forked) return;
  process_.status_.note(fmt::format("each process has its own copy of {}: {}",
                                    file ? file->name : "the forked heap", reason));
}

void ProcessImages::follow_areas() {
  const uint64_t version = space_.areas().version_of_images();
  if (std::exchange(followed_version_, version) != version) update_mappers();
  for (auto& [image, mapper] : mappers_) mapper.go_on();
}

void ProcessImages::update_mappers() {
  std::map<const Image*, std::vector<Area>> by_image;
  for (Area& area : space_.areas().within(job::kEverywhere)) {
    if (area.image) by_image[area.image.get()].push_back(std::move(area));
  }
  std::erase_if(mappers_, [&](const auto& entry) { return !by_image.contains(entry.first); });
  if (!by_image.empty()) options_.tell(Option::images, OptionOutcome::used);
  for (const auto& [image, areas] : by_image) {
    mappers_.try_emplace(image, areas.front().image, space_, loader_, slicer_, status_)
        .first->second.set_areas(areas);
  }
}

std::vector<Area> ProcessImages::areas_to_unshare(const Unsharing& wanted) const {
  std::vector<Area> areas;
  for (const Area& part : space_.areas().within(wanted.range)) {
    if (!part.image) continue;
    const Area& whole = *space_.areas().find(part.range.start);
    const PageRef page = space_.table().find(whole.range.start);
    if (!part.file && (!page || content_of(page, slots_) == nullptr)) {
      const size_t block = kUnsharedBlockBytes << (setbacks_ / 2);
      const uintptr_t start =
          part.range.start - std::min(part.offset % block, part.offset - whole.offset);
      const uint64_t end = round_up(part.offset + part.range.bytes(), block);
      areas.push_back(whole.within({start, part.range.start + (end - part.offset)}));
    } else if (wanted.kinds >= (part.file ? Kinds::files_too : Kinds::heap)) {
      areas.push_back(whole);
    }
  }
  return areas;
}

void ProcessImages::unshare(Range range, std::function<void()> done, Kinds kinds) {
  Unsharing wanted{range, kinds, std::move(done)};
  const std::vector<Area> areas =
      space_.areas().version_of_images() == 0 ? std::vector<Area>{} : areas_to_unshare(wanted);
  if (areas.empty()) return wanted.done ? wanted.done() : void();
  const auto covers = [&](const Unsharing& other) {
    return other.range.within(range) == range && other.kinds == kinds;
  };
  if (!wanted.done && std::ranges::any_of(to_unshare_, covers)) return;
  wanted.range = {areas.front().range.start, areas.back().range.end};
  to_unshare_.push_back(std::move(wanted));
  if (remapper_ != nullptr && to_unshare_.size() == 1) start_unsharing();
}

void ProcessImages::start_unsharing() {
  const auto refused = [this] {
    status_.fail(
        "it changes memory that it shares with other processes, and the node cannot give it its "
        "own copy; is it at its limit of addresses, or has a device been "
        "reading that memory?");
  };
  const auto plan = [this, refused](const std::vector<KernelMapping>& actual) {
    const size_t room = room_();
    std::vector<Remapper::Replacement> all;
    for (const Area& area : areas_to_unshare(to_unshare_.front())) {
      const auto replacements = plan_unsharing(space_, area, actual, room, refused);
      if (replacements.empty()) refused();
      std::ranges::copy(replacements, std::back_inserter(all));
    }
    return all;
  };
  remapper_->add(plan, [this] {
    setbacks_ = std::min(setbacks_ + 1, kMaxSetbacks);
    const Unsharing finished = std::move(to_unshare_.front());
    to_unshare_.pop_front();
    if (!to_unshare_.empty()) start_unsharing();
    if (finished.done) finished.done();
  });
}

}  // namespace pagelend::pager
