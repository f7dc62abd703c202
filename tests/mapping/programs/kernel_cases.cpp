// Ways for the kernel to touch memory outside of a system call's own copying.
#include <fcntl.h>
#include <linux/io_uring.h>
#include <linux/userfaultfd.h>
#include <pthread.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <cstdlib>
#include <cstring>
#include <thread>

#include "rings.h"

namespace {

Words evict_others(Words memory) {
  evict_everything();
  return memory;
}

Words evict_read_only(Words memory) {
  expect(::mprotect(memory.data(), memory.size_bytes(), PROT_READ) == 0);
  evict_everything();
  expect(::mprotect(memory.data(), memory.size_bytes(), kReadWrite) == 0);
  return memory;
}

// Gives the number by which the ring is known from then on.
long register_and_close(long ring) {
  io_uring_rsrc_update own{.offset = -1U, .data = static_cast<std::uint64_t>(ring)};
  if (::syscall(SYS_io_uring_register, ring, IORING_REGISTER_RING_FDS, &own, 1) != 1) ::_exit(77);
  ::close(static_cast<int>(ring));
  return own.offset;
}

// Since Linux 6.5 its queues may lie in the program's own memory. Older headers lack the names.
void put_in_own_memory(io_uring_params& layout, const std::uint64_t* entries,
                       const std::uint64_t* rings) {
  constexpr unsigned kNoMmap = 1U << 14;
  layout.flags = kNoMmap;
  std::memcpy(reinterpret_cast<char*>(&layout.sq_off + 1) - 8, static_cast<const void*>(&entries),
              8);
  std::memcpy(reinterpret_cast<char*>(&layout.cq_off + 1) - 8, static_cast<const void*>(&rings), 8);
}

long set_up_by_number(io_uring_params& layout) { return ::syscall(SYS_io_uring_setup, 1, &layout); }

long set_up_directly(io_uring_params& layout) {
  const long ring = direct(SYS_io_uring_setup, 1, &layout);
  if (ring < 0) ::_exit(errno == ENOSYS ? 0 : 1);
  return ring;
}

long set_up_by_liburing(io_uring_params& layout) {
  if (::dlopen("liburing.so.2", RTLD_LAZY | RTLD_GLOBAL) == nullptr) ::_exit(77);
  auto* const set_up = reinterpret_cast<int (*)(unsigned, void*, io_uring_params*)>(
      ::dlsym(RTLD_DEFAULT, "io_uring_queue_init_params"));
  const int next_descriptor = ::dup(STDERR_FILENO);
  ::close(next_descriptor);
  static std::array<std::uint64_t, 64> ring;
  expect(set_up(1, ring.data(), &layout) == 0 && (layout.flags & IORING_SETUP_R_DISABLED) == 0);
  return next_descriptor;
}

// No seccomp filter sees it.
template <long (*kSetUp)(io_uring_params&)>
void guard_by_ring() {
  io_uring_params layout{};
  if (set_up_by_number(layout) < 0 || direct(SYS_madvise, 0, 0, kInstallGuard) != 0) ::_exit(77);
  const Words memory = filled(1);
  evict_everything();
  layout = {};
  const long ring = kSetUp(layout);
  expect_guard_by_ring(ring, layout, memory);
}

// io_uring keeps hold of a registered buffer's frames, and writes to those.
template <Words (*kMeanwhile)(Words), bool kClosesRing = false, bool kMapsRing = true>
void registered_buffer() {
  const Words memory = map_words(kBytes);
  const Words buffer = fill(memory.first(4 * kWordsInPage), 1);
  io_uring_params layout{};
  std::pair<std::uint64_t*, std::uint64_t*> queues;
  if (!kMapsRing) {
    const Words own =
        words(::mmap(nullptr, 2 * kPage, kReadWrite, MAP_SHARED | MAP_ANONYMOUS, -1, 0), 2 * kPage);
    queues = {own.data(), &own[kWordsInPage]};
    put_in_own_memory(layout, queues.first, queues.second);
  }
  long ring = ::syscall(SYS_io_uring_setup, 1, &layout);
  if (ring < 0) ::_exit(77);  // This machine forbids it.
  const iovec range{buffer.data(), buffer.size_bytes()};
  expect(::syscall(SYS_io_uring_register, ring, IORING_REGISTER_BUFFERS, &range, 1) == 0);
  if (kClosesRing) {
    if (kMapsRing) queues = map_queues(ring);
    ring = register_and_close(ring);
  }
  const Words now = kMeanwhile(memory).first(buffer.size());
  if (!kClosesRing) queues = map_queues(ring);

  io_uring_sqe& read = *reinterpret_cast<io_uring_sqe*>(queues.first);
  read.opcode = IORING_OP_READ_FIXED;
  read.fd = ::memfd_create("zeros", 0);
  expect(::ftruncate(read.fd, kBytes) == 0);
  read.addr = reinterpret_cast<std::uintptr_t>(buffer.data());
  read.len = buffer.size_bytes();
  reinterpret_cast<std::uint32_t*>(queues.second)[layout.sq_off.tail / 4] = 1;
  const unsigned flags = IORING_ENTER_GETEVENTS | (kClosesRing ? IORING_ENTER_REGISTERED_RING : 0);
  expect(::syscall(SYS_io_uring_enter, ring, 1, 1, flags, nullptr, 0) == 1);
  expect(is_zero(now));
}

template <std::size_t kGrownBytes>
void robust_mutex() {
  auto* mutex = static_cast<pthread_mutex_t*>(std::malloc(kPage));
  pthread_mutexattr_t attributes;
  ::pthread_mutexattr_init(&attributes);
  ::pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
  ::pthread_mutex_init(mutex, &attributes);
  if (kGrownBytes != 0) {
    mutex = reinterpret_cast<pthread_mutex_t*>(words(std::realloc(mutex, kGrownBytes), 0).data());
  }
  std::jthread([&] {
    ::pthread_mutex_lock(mutex);
    evict_everything();
  }).join();
  expect(::pthread_mutex_trylock(mutex) == EOWNERDEAD);
}

constexpr auto kByName = [](long, auto... words) { return ::vmsplice(words...); };

// The reader gets what the pages hold by then.
template <auto kCall>
void spliced_pages() {
  const Words memory = fill(map_words(kBytes).first(2 * kWordsInPage), 1);
  std::array<int, 2> ends{};
  const iovec range{memory.data(), memory.size_bytes()};
  expect(::pipe(ends.data()) == 0 && kCall(SYS_vmsplice, ends[1], &range, 1, 0) == 2 * kPage);
  evict_everything();
  fill(memory, 2);
  std::array<std::uint64_t, 2 * kWordsInPage> got{};
  expect(::read(ends[0], got.data(), sizeof got) == sizeof got && holds(got, 2));
}

// The thread forks there too, and ends without having touched its descriptor for a while.
void own_stack() {
  pthread_attr_t attributes;
  ::pthread_attr_init(&attributes);
  ::pthread_attr_setstack(&attributes, std::aligned_alloc(kPage, kBytes), kBytes);
  const auto body = [](void*) -> void* {
    std::array<std::uint64_t, 16 * kWordsInPage> local;
    fill(local, 1);
    evict_everything();
    join(in_child([&] { expect(holds(local, 1)); }));
    filled(2);
    ::syscall(SYS_exit, 0);
    return nullptr;
  };
  pthread_t thread{};
  expect(::pthread_create(&thread, &attributes, body, nullptr) == 0);
  expect(::pthread_join(thread, nullptr) == 0);
}

void memory_file() {
  const Words memory = filled(1);
  std::uint64_t word = 0;
  const auto address = reinterpret_cast<off_t>(&memory[1]);
  expect(::pread(::open("/proc/self/mem", O_RDONLY), &word, 8, address) == 8 && word == memory[1]);
}

void own_userfaultfd() {
  const Words memory = filled(1);
  const Words fresh = map_words(kBytes);
  const int file = static_cast<int>(::syscall(SYS_userfaultfd, UFFD_USER_MODE_ONLY));
  uffdio_api api{.api = UFFD_API};
  expect(::ioctl(file, UFFDIO_API, &api) == 0);
  const auto start = [](Words range) { return reinterpret_cast<std::uintptr_t>(range.data()); };
  for (const Words range : {memory, fresh}) {
    uffdio_register request{.range = {start(range), kBytes}, .mode = UFFDIO_REGISTER_MODE_MISSING};
    expect(::ioctl(file, UFFDIO_REGISTER, &request) == 0);
  }
  evict_everything();
  uffdio_copy copy{.dst = start(fresh), .src = start(memory), .len = kBytes};
  expect(::ioctl(file, UFFDIO_COPY, &copy) == 0 && holds(fresh, 1));
  join(in_child([&] { expect(holds(memory, 1)); }));
}

}  // namespace

Cases kernel_cases() {
  return {{"registered_buffer", registered_buffer<evict_others>},
          {"grown_registered_buffer", registered_buffer<grow_elsewhere>},
          {"grown_buffer_of_closed_ring", registered_buffer<grow_elsewhere, true>},
          {"read_only_registered_buffer", registered_buffer<evict_read_only>},
          {"read_only_buffer_of_closed_ring", registered_buffer<evict_read_only, true>},
          {"buffer_of_hidden_ring", registered_buffer<evict_read_only, true, false>},
          {"guard_by_ring", guard_by_ring<set_up_by_number>},
          {"guard_by_direct_ring", guard_by_ring<set_up_directly>},
          {"guard_by_liburing", guard_by_ring<set_up_by_liburing>},
          {"spliced_pages", spliced_pages<kByName>},
          {"numbered_spliced_pages", spliced_pages<kByNumber>},
          {"robust_mutex", robust_mutex<0>},
          {"grown_robust_mutex", robust_mutex<kBytes>},
          {"own_stack", own_stack},
          {"memory_file", memory_file},
          {"own_userfaultfd", own_userfaultfd}};
}
