// Reads and writes pass no controller, and a sealed hit passes no server either. So a node that is
// cut off would go on serving what has been revoked or deleted. To end that in a known time, an
// agent serves only while it has a *permit*: a lease that says that its map was lately the newest.
// The same ends its use of servers that have been replaced while they were cut off with it.
//
// A controller gives one for a term from its last read of etcd. Without controllers, leases from
// more than half of the map's voting servers make one, since a server grants none under an older
// map than its own. Once half of them have a map, neither way is open under an older one, and a
// term later no such permit is left.
#pragma once

#include "base/types.h"

namespace ff {

// The longest that a node serves under a map after most voters have a newer one.
inline constexpr Nanos kPermitNs = 5 * kSecond;
// How often a busy program looks at the permit, and whether its agent has been replaced.
inline constexpr Nanos kProgramLookNs = 50 * kMillisecond;
// Less 2% for the drift of clocks, and the time between two looks of a program.
inline constexpr Nanos kPermitTermNs = kPermitNs - 200 * kMillisecond;
// However long leases are, agents ask the controllers this often, and those read etcd half as
// often.
inline constexpr Nanos kPermitRenewalNs = 500 * kMillisecond;

}  // namespace ff
