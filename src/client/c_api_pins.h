// What the C ABI's other calls must do for pins.
#pragma once

#include "client/c_api.h"

namespace ff {

// Before a close. The agent ends a pin only with its handle, which may have other users.
void end_shared_pin(ff_region& region) noexcept;
// After a seal, which drops what was cached under leases. What it fails to read is fetched later.
void refill_pin(ff_region& region) noexcept;

}  // namespace ff
