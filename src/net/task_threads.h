#pragma once

#include "net/host.h"
#include "protocol/tasks.h"

namespace ff {

// Before the host starts. The threads prepare its machine's tasks, and read the bulk lanes of its
// links. Read links stay with the bulk threads.
void add_task_threads(Host& host, TaskSource& tasks, int count);

}  // namespace ff
