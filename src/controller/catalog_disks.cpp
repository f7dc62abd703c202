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

void Catalog::begin_sync(TenantId tenant_id, RegionId region_id, Epoch map_epoch,
                         Edit& edit) const {
  if (region_id != 0) {
    const auto found = regions_.find(region_id);
    if (found == regions_.end()) return;
    RegionRecord region = found->second;
    seal(region, map_epoch, edit);
    if (region.syncing != Syncing::kUnasked) return;
    region.syncing = Syncing::kAsked;
    edit[region_key(region_id)] = pack(region);
  } else if (tenant_id != 0) {
    TenantRecord owner = tenant(tenant_id);
    if (std::exchange(owner.synced_seals, counters_.seals) != counters_.seals) {
      update_tenant(owner, edit);
    }
  } else if (counters_.synced_seals != counters_.seals) {
    Counters counters = counters_;
    counters.synced_seals = counters.seals;
    edit[std::string(kCountersKey)] = pack(counters);
  }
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
  const std::uint32_t synced = std::max(tenant(old.tenant).synced_seals, counters_.synced_seals);
  const bool is_promised = old.syncing != Syncing::kUnasked || old.seal_count <= synced;
  if (is_promised && next.syncing != Syncing::kDone) {
    fail(FF_PENDING, "'{}' has been synced, and what is to replace it has not", old.spec.name);
  }
}

}  // namespace ff
