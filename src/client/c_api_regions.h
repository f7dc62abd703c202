// What the C ABI's calls on regions share with its other calls.
#pragma once

#include "client/c_api.h"
#include "client/many_calls.h"

namespace ff {

// The call for ff_create, or with `hidden` for ff_create_hidden.
JobCall creation(const char* name, const ff_region_options* options, bool hidden,
                 std::size_t row_bytes);

// As ff_open_many, with any calls of one verb that open regions.
ff_status open_each(ff_job* job, std::size_t count, ff_region** regions,
                    const ManyCalls::Make& make);

// Gives hidden regions of one job their names at one moment, however many they are. If it throws
// FF_UNAVAILABLE, all or none may have them. After any other failure, none has.
void publish_all(std::span<ff_region* const> regions);

}  // namespace ff
