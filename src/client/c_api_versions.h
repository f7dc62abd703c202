// Calls that were made for the mount. They are no part of the C ABI.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "controller/receipts.h"
#include "fairfetch/fairfetch.h"

namespace ff {

// As ff_create, for a region that is to be sealed. In the same commit it deletes `old`, a hidden
// one of the job. It lacks no room unless it is larger, or `old` is gone.
ff_status create_in_place_of(const ff_region& old, const char* name,
                             const ff_region_options& options, ff_region** region);

// As ff_seal, but it gives FF_EXISTS unless the name means the version with that id, or with 0
// nothing. A repeat succeeds if any earlier try did, whatever the name means by then.
ff_status seal_after(ff_region* region, std::optional<std::uint64_t> predecessor);

// Gives a sealed version the time that every mount shows for it from then on.
ff_status set_time(const ff_region& region, std::int64_t modified_at);

// As ff_gather of one range, for a caller that caches it and reads ahead by itself. Prefetched
// blocks are used, but the job's cache gets no others, and the agent makes no guesses from it.
ff_status read_for_other_cache(const ff_region& region, std::uint64_t offset,
                               std::span<std::byte> out);

// Fails as a read of a sealed region would, unless only for a loss. It reads the last block through
// the job's cache, so it mostly makes no system call.
ff_status check_readable(const ff_region& region);

// Whether a failing disk has kept one of this thread's calls from replacing a synced region, since
// it last asked. Their status is that of an outage.
bool has_met_disk_failure();

// False if the entry in that place is known to be no table with optimizers' states.
bool may_have_states(const ff_page& page, std::size_t place);

// For a renaming that is repeated after outages. It changes nothing itself.
ff_status begin_change(ff_job* job, ChangeId* change);

// As ff_rename and ff_rename_folder. Of all the calls with one `change`, one at most takes effect,
// and the later ones then succeed, for as long as the catalog keeps its receipt.
ff_status rename_region(ff_job* job, const char* from, const char* to, bool replaces,
                        const ChangeId& change);
ff_status rename_folder(ff_job* job, const char* from, const char* to, bool replaces,
                        const ChangeId& change);

}  // namespace ff
