// Tells whether anything has come to a descriptor, even if it has gone again.
//
// An epoll forgets an arrival if the descriptor is no longer readable when it is asked. So this one
// watches another epoll, which passes each arrival on, and is always readable.
#pragma once

#include <sys/epoll.h>
#include <sys/eventfd.h>

#include "base/error.h"
#include "base/file_descriptor.h"

namespace ff::paging {

class ArrivalWatch {
 public:
  static constexpr std::size_t kDescriptors = 3;

  ArrivalWatch() {
    control(inner_, EPOLL_CTL_ADD, ever_readable_.get(), EPOLLIN);
    control(outer_, EPOLL_CTL_ADD, inner_.get(), EPOLLIN | EPOLLET);
  }

  bool trips_during(int descriptor, const auto& call) {
    control(inner_, EPOLL_CTL_ADD, descriptor, EPOLLIN);
    reset();
    call();
    const bool has_tripped = reset();
    control(inner_, EPOLL_CTL_DEL, descriptor, 0);
    return has_tripped;
  }

 private:
  static int checked(int result) { return check_system(result, "can't watch a descriptor"); }
  static void control(const FileDescriptor& set, int operation, int member, std::uint32_t events) {
    epoll_event event{.events = events};
    checked(::epoll_ctl(set.get(), operation, member, &event));
  }
  bool reset() {
    epoll_event event{};
    return ::epoll_wait(outer_.get(), &event, 1, 0) != 0;
  }

  FileDescriptor ever_readable_{checked(::eventfd(1, EFD_CLOEXEC))};
  FileDescriptor inner_{checked(::epoll_create1(EPOLL_CLOEXEC))};
  FileDescriptor outer_{checked(::epoll_create1(EPOLL_CLOEXEC))};
};

}  // namespace ff::paging
