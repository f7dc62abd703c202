// Calls that only the mount makes. They are no part of the C ABI.
#pragma once

#include <cstdint>
#include <optional>

#include "fairfetch/fairfetch.h"

namespace ff {

// As ff_create, for a region that is to be sealed. In the same commit it deletes `old`, a hidden
// one of the job. It lacks no room unless it is larger, or `old` is gone.
ff_status create_in_place_of(const ff_region& old, const char* name,
                             const ff_region_options& options, ff_region** region);

// As ff_seal, but it gives FF_EXISTS unless the name means the version with that id, or with 0
// nothing. A repeat succeeds if any earlier try did, whatever the name means by then.
ff_status seal_after(ff_region* region, std::optional<std::uint64_t> predecessor);

// Whether a failing disk has kept one of this thread's calls from replacing a synced region, since
// it last asked. Their status is that of an outage.
bool has_met_disk_failure();

// Renames the regions in one of the tenant's folders at one moment: all, or of a large folder the
// first. The names are as listings spell them. It gives FF_EXISTS if there is a folder `to`, unless
// it `merges`, or that is empty and it `replaces`.
ff_status rename_folder(ff_job* job, const char* from, const char* to, bool replaces, bool merges,
                        bool* has_more);

}  // namespace ff
