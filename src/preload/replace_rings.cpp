#include "preload/replace_rings.h"

#include <linux/io_uring.h>
#include <sys/syscall.h>

#include <array>
#include <cerrno>
#include <cstdint>
#include <cstring>

#include "mapping/fence.h"
#include "preload/next.h"

namespace ff::paging {
namespace {

constexpr unsigned kHasNoDescriptor = 1U << 15;  // IORING_SETUP_REGISTERED_FD_ONLY, of Linux 6.5.
constexpr unsigned kByIndex = 1U << 31;          // IORING_REGISTER_USE_REGISTERED_RING
constexpr unsigned kMostCodes = 128;             // Of each kind. Linux 7 has about half as many.

struct Ring {
  long ask(unsigned request, const void* argument = nullptr, unsigned count = 0) const {
    return own_call(SYS_io_uring_register, number, request | (is_index ? kByIndex : 0), argument,
                    count);
  }
  void close() const {
    const io_uring_rsrc_update own{.offset = static_cast<unsigned>(number)};
    is_index ? ask(IORING_UNREGISTER_RING_FDS, &own, 1) : own_call(SYS_close, number);
  }

  long number = -1;
  bool is_index = false;
};

// Linux takes only a list of what is allowed, and refuses a list with a code that it doesn't know.
bool forbid_advice(const Ring& ring) {
  io_uring_probe probe{};
  if (ring.ask(IORING_REGISTER_PROBE, &probe) != 0) return false;
  std::array<io_uring_restriction, 2 * kMostCodes + 1> allowed;
  unsigned count = 0;
  allowed[count++] = {.opcode = IORING_RESTRICTION_SQE_FLAGS_ALLOWED, .sqe_flags = UINT8_MAX};
  for (std::uint8_t code = 0; code < kMostCodes && code <= probe.last_op; ++code) {
    if (code == IORING_OP_MADVISE) continue;
    allowed[count++] = {.opcode = IORING_RESTRICTION_SQE_OP, .sqe_op = code};
  }
  const unsigned least = count;
  for (std::uint8_t code = 0; code < kMostCodes; ++code) {
    allowed[count++] = {.opcode = IORING_RESTRICTION_REGISTER_OP, .register_op = code};
  }
  for (; ring.ask(IORING_REGISTER_RESTRICTIONS, allowed.data(), count) != 0; --count) {
    if (errno != EINVAL || count == least) return false;
  }
  return true;
}

// A ring can be restricted only before it is enabled, so it is made with IORING_SETUP_R_DISABLED.
bool finish(const Ring& ring, unsigned wanted_flags) {
  const bool stays_disabled = (wanted_flags & IORING_SETUP_R_DISABLED) != 0;
  return forbid_advice(ring) && (stays_disabled || ring.ask(IORING_REGISTER_ENABLE_RINGS) == 0);
}

}  // namespace

// How `struct io_uring` begins in liburing.so.2, on a 64-bit machine.
struct LibraryRing {
  std::array<std::byte, 192> queues;
  unsigned flags;
  int descriptor;
  unsigned features;
  int index;
};

namespace {

// A plug-in may have loaded liburing for itself alone.
template <typename Function>
Function* find_in_liburing(const char* name) {
  void* found = ::dlsym(RTLD_NEXT, name);
  if (void* library = found ? nullptr : ::dlopen("liburing.so.2", RTLD_LAZY | RTLD_NOLOAD)) {
    found = ::dlsym(library, name);
    ::dlclose(library);
  }
  return reinterpret_cast<Function*>(found);
}

// liburing makes a direct call, which passes the fence by the odd address of its parameters.
template <typename... Rest>
int set_up_by(const char* name, unsigned entries, LibraryRing* ring, io_uring_params* layout,
              Rest... rest) {
  auto* const set_up = find_in_liburing<int(unsigned, LibraryRing*, void*, Rest...)>(name);
  auto* const close = find_in_liburing<void(LibraryRing*)>("io_uring_queue_exit");
  if (set_up == nullptr || close == nullptr) return -ENOSYS;
  const unsigned wanted = layout->flags;
  layout->flags |= IORING_SETUP_R_DISABLED;
  alignas(2) std::array<std::byte, 1 + sizeof *layout> copy;
  std::memcpy(&copy[1], layout, sizeof *layout);
  const int result = set_up(entries, ring, &copy[1], rest...);
  std::memcpy(layout, &copy[1], sizeof *layout);
  layout->flags &= wanted | ~IORING_SETUP_R_DISABLED;
  if (result < 0) return result;
  ring->flags &= wanted | ~IORING_SETUP_R_DISABLED;
  const bool is_index = (wanted & kHasNoDescriptor) != 0;
  if (finish({is_index ? ring->index : ring->descriptor, is_index}, wanted)) return result;
  const int error = errno;
  close(ring);
  return -error;
}

}  // namespace

long set_up_ring(unsigned entries, io_uring_params* layout) noexcept {
  if (layout == nullptr) return own_call(SYS_io_uring_setup, entries, layout);
  const unsigned wanted = layout->flags;
  layout->flags |= IORING_SETUP_R_DISABLED;
  const Ring ring{own_call(SYS_io_uring_setup, entries, layout), (wanted & kHasNoDescriptor) != 0};
  layout->flags = wanted;
  if (ring.number < 0 || finish(ring, wanted)) return ring.number;
  const int error = errno;
  ring.close();
  errno = error;
  return -1;
}

FF_REPLACE int io_uring_queue_init_params(unsigned entries, LibraryRing* ring,
                                          io_uring_params* layout) noexcept {
  return set_up_by("io_uring_queue_init_params", entries, ring, layout);
}

FF_REPLACE int io_uring_queue_init(unsigned entries, LibraryRing* ring, unsigned flags) noexcept {
  io_uring_params layout{.flags = flags};
  return io_uring_queue_init_params(entries, ring, &layout);
}

FF_REPLACE int io_uring_queue_init_mem(unsigned entries, LibraryRing* ring, io_uring_params* layout,
                                       void* memory, std::size_t bytes) noexcept {
  return set_up_by("io_uring_queue_init_mem", entries, ring, layout, memory, bytes);
}

}  // namespace ff::paging
