// What the C ABI's calls on regions share with its other calls.
#pragma once

#include "client/c_api.h"
#include "client/many_calls.h"

namespace ff {

// As ff_open_many, with any calls of one verb that open regions.
ff_status open_each(ff_job* job, std::size_t count, ff_region** regions,
                    const ManyCalls::Make& make);

}  // namespace ff
