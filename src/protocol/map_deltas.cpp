#include "protocol/map_deltas.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "base/pack.h"

namespace ff {
namespace {

constexpr std::size_t kMapFields = std::tuple_size_v<decltype(std::declval<ClusterMap>().fields())>;

template <typename T>
constexpr bool kIsList = false;
template <typename T>
constexpr bool kIsList<std::vector<T>> = true;

// Gives `visit` the number of each field, and that field of each map.
template <typename Visit, typename... Maps>
void visit_fields(const Visit& visit, Maps&... maps) {
  const auto visit_one = [&]<std::size_t kField>() {
    visit(kField, std::get<kField>(maps.fields())...);
  };
  [&]<std::size_t... kField>(std::index_sequence<kField...> /*all*/) {
    (visit_one.template operator()<kField>(), ...);
  }
  (std::make_index_sequence<kMapFields>());
}

std::uint64_t digest_of(const ClusterMap& map) {
  const std::string bytes = pack(map);
  return XXH3_64bits(bytes.data(), bytes.size());
}

// Throws FF_INVALID if it doesn't fit.
template <typename Field>
void apply_to_field(const FieldDelta& delta, Field& field) {
  auto values = unpack<Field>(delta.values);
  if constexpr (kIsList<Field>) {
    if (values.size() != delta.places.size() || delta.size > field.size() + values.size() ||
        std::ranges::any_of(delta.places, [&](std::uint32_t at) { return at >= delta.size; })) {
      fail(FF_INVALID, "the changes are to another list");
    }
    field.resize(delta.size);
    for (std::size_t at = 0; at < values.size(); ++at)
      field[delta.places[at]] = std::move(values[at]);
  } else {
    field = values;
  }
}

}  // namespace

void MapDeltas::on_map(const MapPtr& map) {
  const MapPtr old = std::exchange(map_, map);
  digest_.reset();
  last_base_.reset();
  if (!old) first_ = map->epoch;
  stamps_.resize(kMapFields);
  const auto stamp = [&]<typename Field>(std::size_t number, const Field& was, const Field& is) {
    Stamps& stamps = stamps_[number];
    if constexpr (kIsList<Field>) {
      stamps.elements.resize(is.size());
      if (was.size() != is.size()) stamps.field = map->epoch;
      for (std::size_t at = 0; at < is.size(); ++at) {
        if (at >= was.size() || !(was[at] == is[at]))
          stamps.field = stamps.elements[at] = map->epoch;
      }
    } else if (was != is) {
      stamps.field = map->epoch;
    }
  };
  visit_fields(stamp, old ? *old : *map, *map);
}

const Message& MapDeltas::update_from(Epoch epoch) {
  if (std::exchange(last_base_, epoch) == epoch) return last_;
  if (epoch < first_) return last_ = MapUpdate{map_};
  if (!digest_) digest_ = digest_of(*map_);
  MapDelta delta{.epoch = map_->epoch, .digest = *digest_};
  const auto add = [&]<typename Field>(std::size_t number, const Field& field) {
    if (stamps_[number].field <= epoch) return;
    FieldDelta& change = delta.changes.emplace_back(FieldDelta{static_cast<std::uint8_t>(number)});
    if constexpr (kIsList<Field>) {
      change.size = static_cast<std::uint32_t>(field.size());
      Field values;
      for (std::uint32_t at = 0; at < change.size; ++at) {
        if (stamps_[number].elements[at] <= epoch) continue;
        change.places.push_back(at);
        values.push_back(field[at]);
      }
      change.values = pack(values);
    } else {
      change.values = pack(field);
    }
  };
  visit_fields(add, *map_);
  return last_ = std::move(delta);
}

MapPtr apply_delta(const ClusterMap& base, const MapDelta& delta) try {
  auto map = std::make_shared<ClusterMap>(base);
  const auto apply = [&](std::size_t number, auto& field) {
    const auto found = std::ranges::find(delta.changes, number, &FieldDelta::field);
    if (found != delta.changes.end()) apply_to_field(*found, field);
  };
  visit_fields(apply, *map);
  return digest_of(*map) == delta.digest && map->is_well_formed() ? map : nullptr;
} catch (const Error&) {
  return nullptr;
}

}  // namespace ff
