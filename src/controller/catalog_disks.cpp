// The catalog's rules for what is on disk: a name that has been synced keeps a version there.
#include "base/pack.h"
#include "controller/catalog_keys.h"

namespace ff {

void Catalog::seal(RegionRecord& region, Epoch map_epoch, Edit& edit) const {
  if (region.info.kind != RegionKind::kSealed || region.info.sealed_epoch != 0) return;
  Counters counters = counters_;
  region.info = as_published(region.info, map_epoch);
  region.seal_count = ++counters.seals;
  region.syncing = Syncing::kUnasked;
  edit[std::string(kCountersKey)] = pack(counters);
}

void Catalog::seal_hidden(RegionId region_id, Epoch map_epoch, Edit& edit) const {
  RegionRecord region = regions_.at(region_id);
  if (region.info.kind != RegionKind::kSealed) {
    fail(FF_INVALID, "only a region that has been sealed is kept on disk");
  }
  seal(region, map_epoch, edit);
  region.syncing = Syncing::kBegun;
  edit[region_key(region_id)] = pack(region);
}

void Catalog::end_sync(TenantId tenant_id, std::uint32_t seals, Edit& edit) const {
  if (tenant_id != 0 && tenant(tenant_id).synced_seals < seals) {
    TenantRecord owner = tenant(tenant_id);
    owner.synced_seals = seals;
    update_tenant(owner, edit);
  } else if (tenant_id == 0 && counters_.synced_seals < seals) {
    Counters counters = counters_;
    counters.synced_seals = seals;
    edit[std::string(kCountersKey)] = pack(counters);
  }
}

void Catalog::owe_sync(RegionId region_id, Edit& edit) const {
  RegionRecord region = regions_.at(region_id);
  if (region.syncing == Syncing::kOwed || region.syncing == Syncing::kDone) return;
  region.syncing = Syncing::kOwed;
  edit[region_key(region_id)] = pack(region);
}

void Catalog::end_sync(RegionId region_id, Edit& edit) const {
  RegionRecord region = regions_.at(region_id);
  if (std::exchange(region.syncing, Syncing::kDone) != Syncing::kDone) {
    edit[region_key(region_id)] = pack(region);
  }
}

// A writable region is never on disk, so whoever gives it the name gives the old version up.
void Catalog::require_as_safe(const RegionRecord& next, const RegionRecord& old) const {
  if (old.info.kind != RegionKind::kSealed || next.info.kind != RegionKind::kSealed) return;
  const TenantRecord& owner = tenant(old.tenant);
  const std::uint32_t synced = std::max(owner.synced_seals, counters_.synced_seals);
  const bool is_promised =
      old.syncing == Syncing::kOwed || old.syncing == Syncing::kDone ||
      old.first_seal_count() <= std::max({synced, owner.asked_seals, counters_.asked_seals});
  const bool is_on_disk = next.syncing == Syncing::kDone ||
                          (next.syncing == Syncing::kUnasked && next.seal_count <= synced);
  if (is_promised && !is_on_disk) {
    fail(FF_PENDING, "'{}' has been synced, and what is to replace it has not", old.spec.name);
  }
}

}  // namespace ff
