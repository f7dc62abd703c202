#include "controller/slicing.h"

#include <cmath>
#include <span>

#include "base/error.h"

namespace ff {
namespace {

// Up to this part of its room a group keeps its tenants' new regions. With the rest it can rebuild
// a dead server's copies by itself.
constexpr double kRoomy = 0.8;
// A stretch takes more groups rather than more than this part of one.
constexpr double kMostOfAGroup = 0.5;
// A slice is at most this part of a band's room. Smaller ones fill bands more evenly, and make
// longer records.
constexpr double kMostOfABand = 1.0 / 8;

class Slicer {
 public:
  Slicer(const Survey& survey, SliceRequest request)
      : groups_(survey.groups),
        request_(std::move(request)),
        blocks_(static_cast<double>(request_.blocks)),
        largest_slice_(std::max(1.0, kMostOfABand * static_cast<double>(survey.room_blocks) /
                                         static_cast<double>(request_.taken.size()))),
        taken_(groups_.size()) {
    for (std::size_t id = 0; id < groups_.size(); ++id) {
      for (const Slice& band : groups_[id].bands) taken_[id] += request_.taken[band.band];
      if (!groups_[id].bands.empty()) order_.push_back(id);
    }
    if (order_.empty()) fail(FF_UNAVAILABLE, "servers are down, and no shard takes writes");
  }

  std::vector<Slice> slices() {
    rank_groups();
    std::size_t width = least_width();
    const auto each = static_cast<std::size_t>(
        std::max(1.0, std::ceil(blocks_ / largest_slice_ / static_cast<double>(width))));
    std::vector<Slice> slices(each * width);
    const double size = blocks_ / static_cast<double>(slices.size());
    for (std::size_t index = 0; index < slices.size(); ++index) {
      std::size_t group = order_[index % width];
      if (fullness(group, size) > 1) group = emptiest(width, size);
      while (fullness(group, size) > 1 && width < order_.size()) group = emptiest(++width, size);
      slices[index] = std::ranges::min(
          groups_[group].bands, {}, [&](const Slice& band) { return request_.taken[band.band]; });
      request_.taken[slices[index].band] += size;
      taken_[group] += size;
    }
    return slices;
  }

 private:
  [[nodiscard]] double fullness(std::size_t group, double more) const {
    return (taken_[group] + more) / std::max(groups_[group].room_blocks, 1e-9);
  }

  [[nodiscard]] std::size_t emptiest(std::size_t width, double more) const {
    return std::ranges::min(std::span(order_).first(width), {},
                            [&](std::size_t group) { return fullness(group, more); });
  }

  void rank_groups() {
    const auto part = [&](std::size_t group) {
      return std::max(std::min(blocks_, kMostOfAGroup * groups_[group].room_blocks), 1.0);
    };
    const auto is_roomy = [&](std::size_t group) { return fullness(group, part(group)) <= kRoomy; };
    const auto is_home = [&](std::size_t group) {
      return request_.own[group] > 0 && is_roomy(group);
    };
    const std::vector<double> growth = order_.size() == 1 || std::ranges::any_of(order_, is_home) ||
                                               std::ranges::none_of(order_, is_roomy)
                                           ? std::vector<double>(groups_.size())
                                           : request_.growth();
    std::ranges::sort(order_, {}, [&](std::size_t group) {
      const bool has_room = is_roomy(group);
      return std::tuple(!has_room, has_room ? -request_.own[group] : 0,
                        fullness(group, part(group) + (has_room ? growth[group] : 0)), group);
    });
  }

  [[nodiscard]] std::size_t least_width() const {
    std::size_t width = 0;
    std::size_t servers = 0;
    double room = 0;
    for (const std::size_t group : order_) {
      ++width;
      servers += groups_[group].servers;
      room += kMostOfAGroup * groups_[group].room_blocks;
      if (servers >= request_.min_servers && room >= blocks_) break;
    }
    return width;
  }

  const std::vector<Survey::Group>& groups_;
  SliceRequest request_;
  double blocks_;
  double largest_slice_;
  std::vector<double> taken_;       // By group.
  std::vector<std::size_t> order_;  // The groups that have a served shard, best first.
};

}  // namespace

std::vector<Slice> choose_slices(const Survey& survey, SliceRequest request) {
  return Slicer(survey, std::move(request)).slices();
}

}  // namespace ff
