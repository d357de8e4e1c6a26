#include "core/replicas/bequest.h"

namespace pagelend {
namespace {

constexpr size_t kPagesInParcel = 8;
constexpr size_t kLeasesInParcel = 1024;

}  // namespace

/// The first ones have the leases, and the others the pages, whose bytes follow.
struct Bequest::Parcel {
  struct Page {
    SetId set;
    PageIndex index = 0;
    Age age = 0;
    bool is_mirrored = false;
    static auto fields(auto& self) {
      return std::tie(self.set, self.index, self.age, self.is_mirrored);
    }
  };

  uint32_t format = kept::kFormat;
  /// The pages that come after these.
  uint64_t left = 0;
  Mirrors mirrors;
  std::vector<Leases::Entry> leases;
  std::vector<Page> pages;
  static auto fields(auto& self) {
    return std::tie(self.format, self.left, self.mirrors, self.leases, self.pages);
  }
};

Bequest::Bequest(Context& context, Lender& lender, Replicator& replicator)
    : context_(context), lender_(lender), pages_(lender.pages()), replicator_(replicator) {
  lender.give_up_expected = [this] { end(); };
}

bool Bequest::announce() {
  end();
  if (pages_.size() == 0) return false;
  leases_ = lender_.leases().all();
  tell_owners(false);
  replicator_.send_all_changes();
  return true;
}

void Bequest::tell_owners(bool is_last) {
  news_.flush();
  for (auto& [set, owner] : leases_) {
    if (const Peer* latest = lender_.owner_of(set)) owner = *latest;
    if (lender_.leases().extend(set, owner))
      context_.router.send(owner, KeptPages{set, {}, is_last});
  }
  is_last ? repeat_.cancel() : repeat_.start_in(kAwaitedFor / 4);
}

void Bequest::pack(const std::function<bool(Bytes)>& send) const {
  Parcel parcel{.left = pages_.size(), .mirrors = replicator_.mirrors()};
  std::vector<std::byte> bytes;
  std::vector<std::byte> payload;
  bool is_wanted = true;
  const auto post = [&] {
    bytes.clear();
    encode(parcel, bytes);
    bytes.insert(bytes.end(), payload.begin(), payload.end());
    parcel.leases.clear();
    parcel.pages.clear();
    payload.clear();
    return is_wanted = is_wanted && send(bytes);
  };
  for (const Leases::Entry& lease : lender_.leases().all()) {
    parcel.leases.push_back(lease);
    if (parcel.leases.size() == kLeasesInParcel) post();
  }
  pages_.give_away([&](const HostedPages::Key& key) {
    --parcel.left;
    parcel.pages.push_back({key.set, key.index, pages_.age(key), replicator_.is_copied(key)});
    for (const Bytes piece : pages_.as_stored(key))
      payload.insert(payload.end(), piece.begin(), piece.end());
    return parcel.pages.size() < kPagesInParcel || post();
  });
  parcel.left = 0;
  post();
}

void Bequest::take(Bytes bytes) {
  Parcel parcel;
  const size_t each = pages_.stored_bytes();
  if (!decode(bytes, parcel) || parcel.format != kept::kFormat ||
      bytes.size() != parcel.pages.size() * each) {
    return end();
  }
  replicator_.inherit(parcel.mirrors);
  std::ranges::copy(parcel.leases, std::back_inserter(leases_));
  if (!parcel.leases.empty()) tell_owners(false);
  if (!lender_.expect(parcel.left + parcel.pages.size())) return;
  for (size_t i = 0; const auto& [set, index, age, is_mirrored] : parcel.pages) {
    const Bytes page = bytes.subspan(i++ * each, each);
    pages_.expect(parcel.left + parcel.pages.size() - i);
    if (!lender_.take_over({set, index}, page, age)) continue;
    if (is_mirrored) replicator_.count_on({set, index});
    if (const Peer* owner = lender_.owner_of(set)) news_.add(*owner, set, index);
  }
  if (parcel.left == 0) end();
}

void Bequest::end() {
  replicator_.end_inheriting(pages_.expected() == 0);
  pages_.expect(0);
  tell_owners(true);
  leases_.clear();
  if (ended) std::exchange(ended, nullptr)();
}

}  // namespace pagelend
