#include "net/poller.h"

#include <sys/eventfd.h>

#include "base/error.h"

namespace ff::net {
namespace {

FileDescriptor new_set() {
  return FileDescriptor(check_system(epoll_create1(EPOLL_CLOEXEC), "epoll_create1"));
}

}  // namespace

Poller::Poller(bool can_doze)
    : epoll_(new_set()),
      untagged_(can_doze ? new_set() : FileDescriptor()),
      interrupts_(check_system(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd")) {
  add_edges(interrupts_.get(), {.ptr = nullptr});
}

void Poller::add(int fd, std::uint32_t events, void* tag) {
  epoll_event event{events, {tag}};
  check_system(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, fd, &event), "epoll_ctl");
}

void Poller::add_bell(int fd) { add_edges(fd, {.u64 = 2 * static_cast<std::uint64_t>(fd) + 1}); }

std::optional<int> Poller::bell_of(const epoll_event& event) {
  const std::uint64_t tag = event.data.u64;
  return tag % 2 == 1 ? std::optional(static_cast<int>(tag / 2)) : std::nullopt;
}

// Each write is an edge, so the counter never needs reading.
void Poller::add_edges(int fd, epoll_data_t data) {
  epoll_event event{EPOLLIN | EPOLLET, data};
  check_system(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, fd, &event), "epoll_ctl");
  if (untagged_.get() < 0) return;
  check_system(epoll_ctl(untagged_.get(), EPOLL_CTL_ADD, fd, &event), "epoll_ctl");
}

// This and remove fail only if the descriptor has already been removed, which is harmless.
void Poller::change(int fd, std::uint32_t events, void* tag) {
  epoll_event event{events, {tag}};
  epoll_ctl(epoll_.get(), EPOLL_CTL_MOD, fd, &event);
}

void Poller::remove(int fd) {
  epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, fd, nullptr);
  if (untagged_.get() >= 0) epoll_ctl(untagged_.get(), EPOLL_CTL_DEL, fd, nullptr);
}

void Poller::interrupt() { eventfd_write(interrupts_.get(), 1); }

std::span<const epoll_event> Poller::wait(Nanos timeout_ns) { return wait_on(epoll_, timeout_ns); }

std::span<const epoll_event> Poller::doze(Nanos timeout_ns) {
  if (timeout_ns > 0) wait_on(untagged_, timeout_ns);
  return wait(0);
}

std::span<const epoll_event> Poller::wait_on(const FileDescriptor& set, Nanos timeout_ns) {
  const int room = static_cast<int>(events_.size());
  const timespec timeout{timeout_ns / kSecond, timeout_ns % kSecond};
  const int count = timeout_ns <= 0
                        ? epoll_wait(set.get(), events_.data(), room, 0)
                        : epoll_pwait2(set.get(), events_.data(), room,
                                       timeout_ns == kNever ? nullptr : &timeout, nullptr);
  if (count < 0 && errno == EINTR) return {};
  return std::span(events_).first(check_system(count, "epoll_pwait2"));
}

}  // namespace ff::net
