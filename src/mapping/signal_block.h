#pragma once

#include <pthread.h>

#include <csignal>

namespace ff::paging {

// Holds back every signal from this thread while it lives, and from threads started meanwhile. It
// holds back this thread's cancellation too.
class SignalBlock {
 public:
  SignalBlock() {
    sigset_t all;
    sigfillset(&all);
    ::pthread_sigmask(SIG_SETMASK, &all, &before_);
    ::pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &cancel_state_);
  }
  ~SignalBlock() {
    ::pthread_setcancelstate(cancel_state_, nullptr);
    ::pthread_sigmask(SIG_SETMASK, &before_, nullptr);
  }
  SignalBlock(const SignalBlock&) = delete;
  SignalBlock& operator=(const SignalBlock&) = delete;

 private:
  sigset_t before_{};
  int cancel_state_ = 0;
};

}  // namespace ff::paging
