#pragma once

#include <sys/epoll.h>

#include <array>
#include <optional>

#include "base/file_descriptor.h"
#include "base/types.h"

namespace ff::net {

// An epoll set that other threads can interrupt. One thread waits. The rest is thread-safe.
class Poller {
 public:
  static constexpr std::size_t kMostEvents = 64;  // From one wait.

  // Only one that `can_doze` may call doze().
  explicit Poller(bool can_doze = false);

  // The tag is an aligned pointer. An interrupt is an event with a null one.
  void add(int fd, std::uint32_t events, void* tag);
  // Each write to this eventfd is an event, which also ends a doze.
  void add_bell(int fd);
  // The descriptor, if the event is a bell's.
  static std::optional<int> bell_of(const epoll_event& event);
  void change(int fd, std::uint32_t events, void* tag);
  void remove(int fd);
  // It turns readable with each event, so another set can watch it as a bell.
  [[nodiscard]] int descriptor() const { return epoll_.get(); }
  // Ends the current wait, or else the next.
  void interrupt();
  // The result is valid until the next call. `timeout_ns` may be 0 or kNever.
  std::span<const epoll_event> wait(Nanos timeout_ns);
  // Like wait, but only bells and interrupts end it early.
  std::span<const epoll_event> doze(Nanos timeout_ns);

 private:
  std::span<const epoll_event> wait_on(const FileDescriptor& set, Nanos timeout_ns);

  void add_edges(int fd, epoll_data_t data);

  FileDescriptor epoll_;
  FileDescriptor untagged_;  // A second set, of those alone.
  FileDescriptor interrupts_;
  std::array<epoll_event, kMostEvents> events_{};
};

}  // namespace ff::net
