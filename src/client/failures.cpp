#include "client/failures.h"

#include "client/thread_state.h"

namespace ff {
namespace {

// A message that needs no memory. While it is set, it stands for the thread's own.
thread_local const char* fixed_message = "";

bool is_bad_alloc(const std::exception& thrown) {
  return dynamic_cast<const std::bad_alloc*>(&thrown) != nullptr;
}

void keep_message(const std::exception& thrown) {
  fixed_message = is_bad_alloc(thrown) ? "the program is out of memory"
                                       : "the program has no memory left to describe the error";
  if (is_bad_alloc(thrown) || *thrown.what() == '\0') return;
  try {
    ThreadState::current().last_error = thrown.what();
    fixed_message = nullptr;
  } catch (const std::bad_alloc&) {
    return;
  }
}

}  // namespace

Status status_of(const std::exception& thrown) {
  if (const auto* error = dynamic_cast<const Error*>(&thrown)) return error->status();
  return is_bad_alloc(thrown) ? FF_LIMIT : FF_INTERNAL;
}

Status report_exception() noexcept {
  try {
    throw;
  } catch (const std::exception& thrown) {
    keep_message(thrown);
    return status_of(thrown);
  }
}

}  // namespace ff

const char* ff_last_error() {
  if (ff::fixed_message != nullptr) return ff::fixed_message;
  return ff::ThreadState::current().last_error.c_str();
}
