#pragma once

#include "base/no_cancellation.h"
#include "cache/write_guard.h"

namespace ff {

// Prepares one of the program's threads to run the library's code. Every way in starts with one.
class CallScope {
 public:
  CallScope() { allow_cache_reads(); }

 private:
  NoCancellation uncancelled_;
};

}  // namespace ff
