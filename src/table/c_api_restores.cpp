// The C ABI's restores.
#include "table/c_api_snapshots.h"
#include "table/restore.h"

struct ff_restoring : ff::Restore {
  using Restore::Restore;
};

ff_status ff_restore_start(const ff_restore_request* requests, size_t count,
                           ff_restoring** restore) {
  return ff::guarded([&] {
    ff::require(requests, restore);
    std::vector<ff::RestoreRequest> all;
    for (const auto& [part, name, saved_first_byte] : std::span(requests, count)) {
      if (part.region == nullptr) ff::require(name);
      all.push_back({part, name != nullptr ? name : "", /*is_anothers=*/false, saved_first_byte});
    }
    *restore = new ff_restoring(std::move(all));
  });
}

ff_status ff_restore_advance(ff_restoring* restore) {
  return ff::guarded([&] {
    ff::require(restore);
    return restore->advance() ? FF_OK : FF_PENDING;
  });
}

void ff_restore_free(ff_restoring* restore) {
  const ff::CallScope scope;
  delete restore;
}

ff_status ff_restore(const ff_restore_part* parts, size_t count) {
  return ff::guarded([&] {
    if (count == 0) return;
    ff::require(parts);
    std::vector<ff::RestoreRequest> requests;
    for (const ff_restore_part& part : std::span(parts, std::min(count, ff::kMostCutRegions + 1))) {
      ff::require(part.region);
      requests.push_back({part});
    }
    ff::restore(std::move(requests));
  });
}
