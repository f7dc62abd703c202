// The link with its protection off, for drills to show what the protection prevents.
#pragma once

#include "link/scheduler/link_scheduler.h"

namespace ff {

// First come, first served: requests go straight into the wire's deep, priority-blind buffer.
std::unique_ptr<LinkScheduler> make_unprotected_scheduler(double gbps);

}  // namespace ff
