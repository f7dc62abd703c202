// The catalog's rules for changes that need several commits. All that could refuse one is checked
// before its intent is recorded. Its steps check nothing, since the change has been made by then.
#include "base/pack.h"
#include "controller/catalog_keys.h"

namespace ff {

Epoch Catalog::publish_all(const Intent& intent, Edit& edit) const {
  std::optional<Epoch> done;  // Some may have been deleted since an earlier copy of the call.
  for (const RegionId id : intent.regions) {
    const RegionRecord* region = made_by(intent.job, id);
    if (region != nullptr && region->published)
      done = std::max(done.value_or(intent.map_epoch), region->info.sealed_epoch);
  }
  if (done) return *done;
  std::set<std::string_view> names;
  for (const RegionId id : intent.regions) {
    Edit trial;
    publish(intent.job, id, intent.map_epoch, trial);
    const std::string& name = regions_.at(id).spec.name;
    if (!names.insert(name).second) fail(FF_INVALID, "two regions are to be named '{}'", name);
  }
  for (const std::string_view name : names) {
    const std::string folder = std::string(name) + '/';
    if (const auto below = names.lower_bound(folder);
        below != names.end() && below->starts_with(folder))
      fail(FF_INVALID, "'{}' can't be both a region and the folder of '{}'", name, *below);
  }
  edit[std::string(kIntentKey)] = pack(intent);
  return intent.map_epoch;
}

void Catalog::pursue_intent(Edit& edit) const {
  if (!intent_) return;
  const auto is_hidden = [&](RegionId id) {
    return regions_.contains(id) && !regions_.at(id).published;
  };
  const auto is_named = [&](RegionId id) { return regions_.contains(id) && !is_hidden(id); };
  const auto end = intent_->regions.end();
  const auto next =
      std::find_if(std::ranges::partition_point(intent_->regions, is_named), end, is_hidden);
  if (next != end) {
    give_name(regions_.at(*next), intent_->map_epoch, intent_->wall_time, edit);
  } else if (move_some_versions(intent_->versions, edit)) {
    if (!move_next_region(intent_->folder, edit)) edit[std::string(kIntentKey)].reset();
  }
}

bool Catalog::move_next_region(const FolderMove& move, Edit& edit) const {
  const RegionRecord* next = first_within(move.owner, move.from);
  if (next == nullptr || move.last < next->spec.name) return false;
  // Its grants may need all of an edit.
  if (edit.empty()) change_name(*next, move.destination_of(next->spec.name), move.request, edit);
  return true;
}

void Catalog::move_versions(const VersionMove& move, Edit& edit) const {
  if (move_some_versions(move, edit)) return;
  const FolderMove rest = intent_ ? intent_->folder : FolderMove{};
  edit[std::string(kIntentKey)] = pack(Intent{.versions = move, .folder = rest});
}

bool Catalog::move_some_versions(const VersionMove& move, Edit& edit) const {
  constexpr std::size_t kOtherKeys = 2;  // The intent's, and a receipt's.
  for (const RegionId id : earlier_versions(move.from.owner, move.from.name)) {
    if (regions_.at(id).lineage != move.from.first || regions_.at(id).is_unlinked) continue;
    if (edit.size() + kOtherKeys >= kMaxEdit) return false;
    RegionRecord version = regions_.at(id);
    version.is_unlinked = move.to.name.empty();
    if (!version.is_unlinked) {
      version.spec.name = move.to.name;
      version.lineage = move.to.first;
      version.named_at = counters_.moves;
    }
    edit[region_key(id)] = pack(version);
  }
  return true;
}

}  // namespace ff
