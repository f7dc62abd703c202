#pragma once

#include <poll.h>

#include <ctime>
#include <span>

namespace ff::paging {

// As ppoll with POLLIN, and returns whether any can be read or has ended. That call refuses more
// descriptors than the process may open, and a program that confines itself may open none.
bool await_readable(std::span<pollfd> descriptors, const timespec* timeout);

}  // namespace ff::paging
