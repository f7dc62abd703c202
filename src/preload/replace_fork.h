#pragma once

#include <functional>

namespace ff::paging {

// For a call that forks, and runs no handlers. The child may start no thread, so its memory is
// local.
long copy_process(const std::function<long()>& call);

// Whether this thread is adding to the C library's list of fork handlers. A child reads that before
// the pager knows it, so its memory comes from the function below.
[[gnu::tls_model("initial-exec")]] inline thread_local bool is_adding_handler = false;
void* resize_handler_list(void* list, std::size_t size);

}  // namespace ff::paging
