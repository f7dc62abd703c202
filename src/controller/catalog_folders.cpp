// The catalog's rules for renaming a folder.
//
// A commit holds too few records for a large folder. So it stores one numbered FolderMove, and a
// region's name is its stored one as changed by all the moves that came after it got that. In
// memory every record has its true name, so no other rule need know of moves. The stored records
// follow at leisure, and the move is erased after the last.
#include "base/pack.h"
#include "controller/catalog_keys.h"
#include "controller/names.h"

namespace ff {
namespace {

// Of a tenant's record. The most grants take less, unless long names have yet to move out of it.
constexpr std::size_t kMostTenantBytes = 240 << 10;

void check_folder_name(const std::string& name) {
  check_region_name(name);
  if (!name.ends_with('/'))
    fail(FF_INVALID, "'{}' can't name a folder: it must end with '/'", name);
}

}  // namespace

const RegionRecord* Catalog::first_within(TenantId owner, std::string_view folder,
                                          std::string_view after) const {
  const auto first = after.empty() ? region_names_.lower_bound({owner, folder})
                                   : region_names_.upper_bound({owner, after});
  const bool is_within = first != region_names_.end() && first->first.first == owner &&
                         first->first.second.starts_with(folder);
  return is_within ? first->second : nullptr;
}

// The new folder is empty, so a name that was sound within the old one can be wrong there only by
// its length, by the folders above it, or by a folder that spells a tenant's name.
void Catalog::check_move(const FolderMove& move) const {
  const auto check_first_within = [&](const std::string& folder) {
    const RegionRecord* first = first_within(move.owner, folder);
    if (first == nullptr) return;
    RegionRecord moved = *first;
    moved.spec.name = move.destination_of(first->spec.name);
    require_hiding_nothing(moved);
  };
  check_new_name("region", move.to);
  check_first_within(move.from);
  const std::string in_full = tenant(move.owner).name + '/' + move.to;
  for (auto other = tenant_names_.lower_bound(in_full);
       other != tenant_names_.end() && other->first.starts_with(in_full); ++other) {
    check_first_within(move.from + other->first.substr(in_full.size()) + '/');
  }
  std::size_t more_places = 0;
  const auto end = region_names_.lower_bound({move.owner, past(move.from)});
  for (auto each = region_names_.lower_bound({move.owner, move.from}); each != end; ++each) {
    const RegionRecord& region = *each->second;
    const std::string& name = region.spec.name;
    if (region.info.state_of != 0)
      fail(FF_INVALID, "'{}' is an optimizer's state, which its table finds by that name", name);
    const std::size_t bytes = name.size() - move.from.size() + move.to.size();
    if (bytes > kMaxPathBytes)
      fail(FF_INVALID, "'{}' would get a name of over {} bytes", name, kMaxPathBytes);
    more_places += std::max(RegionRecord::places_for(bytes), region.places()) - region.places();
  }
  if (more_places != 0) require_places(move.owner, more_places);
}

Catalog::NextNames Catalog::names_with_grants(const FolderMove& move) const {
  NextNames names;
  for (const RegionGrant& grant : tenant(move.owner).grants) {
    const std::string name = grant.region.starts_with(move.to)
                                 ? move.from + grant.region.substr(move.to.size())
                                 : grant.region;
    for (const std::string& old_name : {name, grant.region}) {
      if (old_name.starts_with(move.from) && named(move.owner, old_name) != nullptr)
        names[old_name] = move.destination_of(old_name);
    }
  }
  return names;
}

bool Catalog::rename_folder(const FolderMove& move, Edit& edit) const {
  std::ignore = tenant(move.owner);
  check_folder_name(move.from);
  check_folder_name(move.to);
  if (!has_folder(move.owner, move.from)) fail(FF_NOT_FOUND, "there is no folder '{}'", move.from);
  if (move.to.starts_with(move.from)) fail(FF_INVALID, "'{}' can't go into itself", move.from);
  const RegionRecord* marker = named(move.owner, move.to);
  const bool may_replace = move.replace && marker != nullptr && marker->info.size_bytes == 0;
  if (has_folder(move.owner, move.to, may_replace ? marker->info.id : 0))
    fail(FF_EXISTS, "the folder '{}' exists", move.to);
  check_move(move);

  Counters counters = counters_;
  edit[move_key(++counters.moves)] = pack(move);
  edit[std::string(kCountersKey)] = pack(counters);
  if (marker != nullptr && named(move.owner, move.from) != nullptr) unname(*marker, edit);
  const bool takes_a_right = move_grants(move.owner, names_with_grants(move), edit);
  if (const auto owner = edit.find(tenant_key(move.owner));
      owner != edit.end() && owner->second.value_or("").size() > kMostTenantBytes) {
    fail(FF_LIMIT, "the revocations in '{}' have too many long names to follow in one step",
         move.from);
  }
  return takes_a_right;
}

std::optional<FolderMove> Catalog::move_in(const Edit& edit) const {
  const auto added = edit.find(move_key(counters_.moves + 1));
  if (added == edit.end() || !added->second) return std::nullopt;
  return unpack<FolderMove>(added->second.value_or(""));
}

bool Catalog::is_moved_by(const RegionRecord& region, MoveNumber number, const FolderMove& move) {
  return region.tenant == move.owner && region.published && !region.is_unlinked &&
         region.named_at < number && region.spec.name.starts_with(move.from);
}

void Catalog::follow_move(RegionRecord& region, MoveNumber number, const FolderMove& move) {
  region.spec.name.replace(0, move.from.size(), move.to);
  region.named_at = number;
  region.renamed_by = move.request;
  if (region.lags_since == 0) region.lags_since = number;
}

// Every call waits for this, so it touches only the indexes that depend on names.
void Catalog::apply_move(MoveNumber number, const std::optional<std::string>& value) {
  moves_.erase(number);
  if (!value) return;
  const FolderMove& move = moves_[number] = unpack<FolderMove>(*value);
  const std::string end = past(move.from);
  const auto rename = [&](RegionRecord& region) {
    const std::size_t old_places = region.places();
    follow_move(region, number, move);
    places_ += region.places() - old_places;
    holdings_[move.owner].places += region.places() - old_places;
    lagging_.emplace_hint(lagging_.end(), region.lags_since, region.info.id);
  };
  std::vector<decltype(region_names_)::node_type> names;
  const auto last_name = region_names_.lower_bound({move.owner, end});
  for (auto each = region_names_.lower_bound({move.owner, move.from}); each != last_name;) {
    const auto entry = each++;
    if (is_moved_by(*entry->second, number, move)) names.push_back(region_names_.extract(entry));
  }
  if (!names.empty() && names.front().key().second == move.from)
    region_names_.erase({move.owner, move.to});  // It is replaced in the same commit.
  const auto after = region_names_.lower_bound({move.owner, past(move.to)});
  for (auto& entry : names) {
    RegionRecord& region = regions_.at(entry.mapped()->info.id);
    rename(region);
    entry.key().second = region.spec.name;
    region_names_.insert(after, std::move(entry));
  }
  const std::vector versions(versions_.lower_bound({move.owner, move.from, 0}),
                             versions_.lower_bound({move.owner, end, 0}));
  for (const auto& version : versions) {
    RegionRecord& region = regions_.at(std::get<2>(version));
    if (!is_moved_by(region, number, move)) continue;
    versions_.erase(version);
    rename(region);
    versions_.emplace(move.owner, region.spec.name, region.info.id);
    review_version(region.info.id);
  }
}

// A record may need several moves, so they go in their order.
void Catalog::retire_moves(Edit& edit) const {
  auto next = lagging_.begin();
  for (const auto& [number, move] : moves_) {
    for (; next != lagging_.end() && next->first == number; ++next) {
      if (edit.size() >= kMaxEdit) return;
      edit[region_key(next->second)] = pack(regions_.at(next->second));
    }
    if (edit.size() >= kMaxEdit) return;
    edit[move_key(number)].reset();
  }
}

}  // namespace ff
