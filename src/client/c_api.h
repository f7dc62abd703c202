// What lies behind the C ABI's handles, and the way in from C.
#pragma once

#include <list>

#include "client/call_scope.h"
#include "client/client_job.h"
#include "client/failures.h"

namespace ff::keyed {
class Table;
}

struct ff_region {
  ff_job* job;
  std::shared_ptr<ff::RegionHandle> handle;  // Pending operations share it.
  bool has_pinned = false;                   // A ForkGuard guards it.
  std::list<ff_region>::iterator place;      // Among its job's.
  std::shared_ptr<ff::keyed::Table> keyed;   // If its ids are keys.
};

struct ff_job {
  explicit ff_job(ff::JobIdentity identity) : client(std::move(identity)) {}

  ff::ClientJob client;
  std::list<ff_region> regions;  // A ForkGuard guards it.
};

namespace ff {

// Runs a call's body, which returns a status or nothing.
template <typename Body>
Status guarded(Body body) noexcept {
  const CallScope scope;
  try {
    if constexpr (std::is_void_v<decltype(body())>) {
      body();
      return FF_OK;
    } else {
      return body();
    }
  } catch (...) {
    return report_exception();
  }
}

template <typename... Pointees>
void require(Pointees*... pointers) {
  if (((pointers == nullptr) || ...)) fail(FF_INVALID, "a required argument is NULL");
}

}  // namespace ff
