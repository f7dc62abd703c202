// Where the catalog's records are stored.
#pragma once

#include <fmt/format.h>

#include <charconv>

#include "controller/catalog.h"

namespace ff {

inline constexpr std::string_view kCountersKey = "counters";
inline constexpr std::string_view kIntentKey = "intent";
inline constexpr std::string_view kLostGrantsKey = "lost-grants";
inline constexpr std::string_view kMovePrefix = "move/";

// They sort by number.
inline std::string move_key(MoveNumber number) {
  return fmt::format("{}{:020}", kMovePrefix, number);
}
inline std::string tenant_key(TenantId id) { return fmt::format("tenant/{}", id); }
inline std::string region_key(RegionId id) { return fmt::format("region/{}", id); }
inline std::string agent_key(NodeId id) { return fmt::format("agent/{}", id); }
inline std::string holds_key(NodeId id) { return fmt::format("holds/{}", id); }
// It sorts before its owner's key, so it is applied first.
inline std::string granted_name_key(TenantId owner, std::uint32_t number) {
  return fmt::format("granted/{}/{}", owner, number);
}

// 0 unless it is a region's.
inline RegionId region_in_key(std::string_view key) {
  constexpr std::string_view kPrefix = "region/";
  RegionId id = 0;
  if (key.starts_with(kPrefix)) std::from_chars(key.begin() + kPrefix.size(), key.end(), id);
  return id;
}

// The request's id is random, and every release has stored it.
inline std::uint32_t key_of(const RegionRecord& region) {
  return static_cast<std::uint32_t>(region.request >> 32);
}

}  // namespace ff
