// The stages of ff_snapshot and ff_restore, for the Python package. Between them it takes
// signals, and it reads the copies' headers before they get their names.
#pragma once

#include "fairfetch/snapshots.h"

extern "C" {

struct ff_snapshotting;

FF_API ff_status ff_snapshot_start(ff_region* const* regions, const char* const* names,
                                   size_t count, const ff_snapshot_options* options,
                                   ff_snapshotting** snapshot);
// Is repeated while it gives FF_PENDING. With FF_OK it gives the copies, which are still hidden.
FF_API ff_status ff_snapshot_advance(ff_snapshotting* snapshot, ff_region** copies);
FF_API ff_status ff_snapshot_publish(ff_snapshotting* snapshot, ff_region* const* copies);
FF_API void ff_snapshot_free(ff_snapshotting* snapshot);

struct ff_restoring;

// As in ff::RestoreRequest.
struct ff_restore_request {
  ff_restore_part part;
  const char* name;
  uint64_t saved_first_byte;
};

// One thread makes all three calls.
FF_API ff_status ff_restore_start(const ff_restore_request* requests, size_t count,
                                  ff_restoring** restore);
// Is repeated while it gives FF_PENDING.
FF_API ff_status ff_restore_advance(ff_restoring* restore);
// It waits until the servers have stopped.
FF_API void ff_restore_free(ff_restoring* restore);
}
