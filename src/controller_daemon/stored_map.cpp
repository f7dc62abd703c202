#include "controller_daemon/stored_map.h"

#include "base/deflate.h"
#include "base/pack.h"

namespace ff {
namespace {

constexpr const char* kWholeKey = "map";
constexpr const char* kDifferenceKey = "map-difference";
// A difference is written again with every map, so a long one costs more than a new whole.
constexpr std::size_t kMostToggled = 128;
// etcd takes 1.5 MiB in a request. A larger map than this is deflated, behind a byte with which no
// map begins.
constexpr std::size_t kMostPlainBytes = 1 << 20;
constexpr char kDeflated = 'z';

std::string encode_map(const ClusterMap& map) {
  std::string plain = pack(map);
  if (plain.size() <= kMostPlainBytes) return plain;
  return kDeflated + pack(std::pair(plain.size(), deflate(plain)));
}

ClusterMap decode_map(std::string_view value) {
  if (!value.starts_with(kDeflated)) return unpack<ClusterMap>(value);
  const auto [size, deflated] = unpack<std::pair<std::uint32_t, std::string>>(value.substr(1));
  return unpack<ClusterMap>(inflate(deflated, size));
}

template <typename T>
std::vector<T> toggle(const std::vector<T>& one, const std::vector<T>& other) {
  std::vector<T> result;
  std::ranges::set_symmetric_difference(one, other, std::back_inserter(result));
  return result;
}

}  // namespace

bool StoredMap::apply(const std::string& key, const std::optional<std::string>& value) {
  if (key == kWholeKey) {
    whole_ = std::make_shared<ClusterMap>(decode_map(value.value()));
  } else if (key == kDifferenceKey) {
    difference_ = unpack<Difference>(value.value());
  } else {
    return false;
  }
  map_ = whole_ && difference_.epoch > whole_->epoch
             ? std::make_shared<ClusterMap>(with(difference_))
             : whole_;
  return true;
}

void StoredMap::put(const ClusterMap& next, Edit& edit) const {
  if (whole_) {
    const Difference difference{.epoch = next.epoch,
                                .region_horizon = next.old_region_horizon,
                                .toggled_regions = toggle(whole_->old_regions, next.old_regions),
                                .terms = next.terms,
                                .tenant_horizon = next.tenant_horizon,
                                .toggled_losses = toggle(whole_->losses, next.losses),
                                .deletions = next.deletions,
                                .catalog_floor = next.catalog_floor,
                                .recalls = next.recalls};
    const auto toggled = difference.toggled_regions.size() + difference.toggled_losses.size();
    if (toggled <= kMostToggled && with(difference) == next) {
      edit[kDifferenceKey] = pack(difference);
      return;
    }
  }
  edit[kWholeKey] = encode_map(next);
}

ClusterMap StoredMap::with(const Difference& difference) const {
  ClusterMap map = *whole_;
  map.epoch = difference.epoch;
  map.old_region_horizon = difference.region_horizon;
  map.terms = difference.terms;
  map.tenant_horizon = difference.tenant_horizon;
  map.losses = toggle(whole_->losses, difference.toggled_losses);
  map.old_regions = toggle(whole_->old_regions, difference.toggled_regions);
  map.deletions = difference.deletions;
  map.catalog_floor = difference.catalog_floor;
  map.recalls = difference.recalls;
  return map;
}

}  // namespace ff
