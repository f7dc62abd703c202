#pragma once

#include <functional>

namespace ff::paging {

// For a call that forks, and runs no handlers. The child may start no thread, so its memory is
// local.
long copy_process(const std::function<long()>& call);

}  // namespace ff::paging
