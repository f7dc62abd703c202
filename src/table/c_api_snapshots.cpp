// The C ABI's snapshots.
#include "table/c_api_snapshots.h"

#include "table/snapshot.h"

struct ff_snapshotting : ff::TableSnapshot {
  ff_snapshotting(std::vector<Copy> copies, bool writable, std::size_t copies_count)
      : TableSnapshot(std::move(copies), writable), count(copies_count) {}

  const std::size_t count;
};

namespace {

std::unique_ptr<ff_snapshotting> start_snapshot(ff_region* const* regions, const char* const* names,
                                                size_t count, const ff_snapshot_options* given) {
  ff::require(regions, names);
  const ff_snapshot_options options = given != nullptr ? *given : ff_snapshot_options{};
  std::vector<ff::TableSnapshot::Copy> copies;
  for (size_t at = 0; at < std::min(count, ff::kMostCutRegions + 1); ++at) {
    ff::require(regions[at], names[at]);
    copies.push_back({regions[at], names[at], options.replace != 0});
  }
  return std::make_unique<ff_snapshotting>(std::move(copies), options.writable != 0, count);
}

void hand_over_copies(ff::OwnedRegions copies, ff_region** out) {
  for (auto& copy : copies) *out++ = copy.release();
}

}  // namespace

ff_status ff_snapshot_start(ff_region* const* regions, const char* const* names, size_t count,
                            const ff_snapshot_options* options, ff_snapshotting** snapshot) {
  return ff::guarded([&] {
    ff::require(snapshot);
    *snapshot = start_snapshot(regions, names, count, options).release();
  });
}

ff_status ff_snapshot_advance(ff_snapshotting* snapshot, ff_region** copies) {
  return ff::guarded([&] {
    ff::require(snapshot, copies);
    if (!snapshot->advance()) return FF_PENDING;
    hand_over_copies(snapshot->take_copies(), copies);
    return FF_OK;
  });
}

ff_status ff_snapshot_publish(ff_snapshotting* snapshot, ff_region* const* copies) {
  return ff::guarded([&] {
    ff::require(snapshot, copies);
    ff::publish_all(snapshot->with_states({copies, copies + snapshot->count}));
  });
}

void ff_snapshot_free(ff_snapshotting* snapshot) {
  const ff::CallScope scope;
  delete snapshot;
}

ff_status ff_snapshot(ff_region* const* regions, const char* const* names, size_t count,
                      const ff_snapshot_options* options, ff_region** copies) {
  return ff::guarded([&] {
    if (count == 0) return;
    ff::require(copies);
    std::fill_n(copies, count, nullptr);
    const auto snapshot = start_snapshot(regions, names, count, options);
    while (!snapshot->advance()) continue;
    ff::OwnedRegions made = snapshot->take_copies();
    ff::publish_all(snapshot->with_states(ff::joined({}, made)));
    hand_over_copies(std::move(made), copies);
  });
}
