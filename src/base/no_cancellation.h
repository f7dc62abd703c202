#pragma once

#include <pthread.h>

namespace ff {

// While one lives, a pthread_cancel of this thread waits. Its unwinding would end the process at
// the first destructor or noexcept function that makes a system call.
class NoCancellation {
 public:
  NoCancellation() { pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &before_); }
  NoCancellation(const NoCancellation&) = delete;
  NoCancellation& operator=(const NoCancellation&) = delete;
  ~NoCancellation() { pthread_setcancelstate(before_, &before_); }

 private:
  int before_ = PTHREAD_CANCEL_ENABLE;
};

}  // namespace ff
