// The catalog's rules for renaming a folder. Each region is renamed as it would be alone, by the
// steps of one intent.
#include "base/pack.h"
#include "controller/catalog_keys.h"
#include "controller/names.h"

namespace ff {
namespace {

// Each step goes through the owner's grants and may store them, so many leave time for fewer.
constexpr std::size_t kGrantsPerStep = 64;

void check_folder_name(const std::string& name) {
  check_region_name(name);
  if (!name.ends_with('/'))
    fail(FF_INVALID, "'{}' can't name a folder: it must end with '/'", name);
}

// A revocation stays on its old name, and is copied to the new one.
void require_room_for_revocations(const TenantRecord& owner, const FolderMove& move) {
  std::map<TenantId, Permission> on_all;
  for (const RegionGrant& grant : owner.grants) {
    if (grant.region == kEveryRegion) on_all[grant.grantee] = grant.permission;
  }
  const std::size_t copies = std::ranges::count_if(owner.grants, [&](const RegionGrant& grant) {
    return move.takes(grant.region) && grant.permission < on_all[grant.grantee];
  });
  if (owner.grants.size() + copies > kMaxGrantsPerTenant) {
    fail(FF_LIMIT, "the revocations in '{}' can't follow: a tenant has {} grants and revocations",
         move.from, kMaxGrantsPerTenant);
  }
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

// Returns how many more places it will take.
std::size_t Catalog::check_move(const RegionRecord& source, const FolderMove& move) const {
  RegionRecord moved = source;
  const std::string& name = moved.spec.name = move.destination_of(source.spec.name);
  check_region_name(name);
  check_new_name("region", name);
  const RegionRecord* present = named(move.owner, name);
  if (present != nullptr && (name != move.to || present->info.size_bytes != 0))
    fail(FF_EXISTS, "region '{}' exists", name);
  require_hiding_nothing(moved);
  return moved.places() - std::min(moved.places(), source.places());
}

bool Catalog::rename_folder(FolderMove move, Edit& edit) const {
  const TenantRecord& owner = tenant(move.owner);
  check_folder_name(move.from);
  check_folder_name(move.to);
  const RegionRecord* next = first_within(move.owner, move.from);
  if (next == nullptr) fail(FF_NOT_FOUND, "there is no folder '{}'", move.from);
  if (move.to.starts_with(move.from)) fail(FF_INVALID, "'{}' can't go into itself", move.from);
  const bool is_taken = first_within(move.owner, move.to, move.replace ? move.to : "") != nullptr;
  if (move.from.starts_with(move.to) || (is_taken && !move.merges))
    fail(FF_EXISTS, "the folder '{}' exists", move.to);
  const std::size_t most = kMaxMovedRegions / (1 + owner.grants.size() / kGrantsPerStep);
  std::size_t places = 0;
  for (std::size_t count = 0; next != nullptr && count < most; ++count) {
    places += check_move(*next, move);
    move.last = next->spec.name;
    next = first_within(move.owner, move.from, move.last);
  }
  if (places != 0) require_places(move.owner, places);
  require_room_for_revocations(owner, move);
  edit[std::string(kIntentKey)] = pack(Intent{.folder = std::move(move)});
  return next != nullptr;
}

bool Catalog::move_next_region(const FolderMove& move, Edit& edit) const {
  const RegionRecord* next = first_within(move.owner, move.from);
  if (next == nullptr || !move.takes(next->spec.name)) return false;
  // Its grants may need all of an edit.
  if (edit.empty()) change_name(*next, move.destination_of(next->spec.name), move.request, edit);
  return true;
}

}  // namespace ff
