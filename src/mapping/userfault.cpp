#include "mapping/userfault.h"

#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>

#include <array>
#include <utility>

#include "base/error.h"
#include "base/types.h"

namespace ff::paging {
namespace {

constexpr int kFlags = O_CLOEXEC | O_NONBLOCK;
constexpr std::size_t kMostMessages = 64;  // In one read.

// struct uffdio_move and UFFDIO_MOVE, which Debian 12's headers lack.
struct MoveRequest {
  std::uint64_t to = 0;
  std::uint64_t from = 0;
  std::uint64_t bytes = 0;
  std::uint64_t mode = 1;  // Wake nobody.
  std::int64_t moved = 0;
};
constexpr auto kMove = _IOWR(UFFDIO, 5, MoveRequest);

int create(int flags) { return static_cast<int>(::syscall(SYS_userfaultfd, flags)); }

// Linux grants the full scope in two ways: through the system call, and through a device.
int create_for_system_calls() {
  if (const int descriptor = create(kFlags); descriptor >= 0) return descriptor;
  const FileDescriptor device(::open("/dev/userfaultfd", O_RDWR | O_CLOEXEC));
  return device.get() < 0 ? -1 : ::ioctl(device.get(), USERFAULTFD_IOC_NEW, kFlags);
}

// `done` is the ioctl's count of bytes, or its negated errno.
Filled filled(std::int64_t done) {
  if (done > 0) return {.pages = static_cast<std::size_t>(done) / kBlockBytes};
  if (errno == EEXIST) return {.present = true};
  if (errno == EAGAIN) return {.must_wait = true};
  // ENOENT: the range is in two mappings, as after mprotect. The caller goes on from one page.
  if (errno != ESRCH && errno != ENOENT) check_system(-1, "can't map a page");
  return {.is_unwatched = errno == ENOENT};
}

}  // namespace

FileDescriptor Userfault::open(Scope scope, Reports reports, bool and_forks) {
  if (::sysconf(_SC_PAGESIZE) != kBlockBytes) fail(FF_LIMIT, "mapping needs 4 KB pages");
  int created = create_for_system_calls();
  if (created < 0 && scope == Scope::kSystemCalls) {
    fail(FF_DENIED,
         "system calls on far memory need userfaultfd in full, which this user lacks: give it "
         "access to /dev/userfaultfd, set vm.unprivileged_userfaultfd=1, or run as root");
  }
  if (created < 0) created = create(kFlags | UFFD_USER_MODE_ONLY);
  FileDescriptor descriptor(check_system(created, "can't open a userfaultfd", FF_DENIED));
  uffdio_api api{.api = UFFD_API,
                 .features = UFFD_FEATURE_THREAD_ID | UFFD_FEATURE_PAGEFAULT_FLAG_WP |
                             UFFD_FEATURE_EXACT_ADDRESS};
  if (reports != Reports::kNoChanges)
    api.features |= UFFD_FEATURE_EVENT_UNMAP | UFFD_FEATURE_EVENT_REMAP;
  if (reports == Reports::kAllChanges) api.features |= UFFD_FEATURE_EVENT_REMOVE;
  if (and_forks) api.features |= UFFD_FEATURE_EVENT_FORK;
  check_system(::ioctl(descriptor.get(), UFFDIO_API, &api),
               "far memory needs the userfaultfd of Linux 5.18 or later", FF_LIMIT);
  // A kernel that knows the request goes on to read its argument.
  if (reports == Reports::kAllChanges &&
      (::ioctl(descriptor.get(), kMove, nullptr) == 0 || errno != EFAULT)) {
    fail(FF_LIMIT,
         "writable far memory needs UFFDIO_MOVE, of Linux 6.8 or later, without which an eviction "
         "can lose a write: install a newer kernel, such as Debian 12's from bookworm-backports");
  }
  return descriptor;
}

bool Userfault::may_report_forks() {
  const FileDescriptor descriptor(create_for_system_calls());
  uffdio_api api{.api = UFFD_API, .features = UFFD_FEATURE_EVENT_FORK};
  return ::ioctl(descriptor.get(), UFFDIO_API, &api) == 0;
}

Userfault Userfault::duplicate() const {
  return {FileDescriptor(::fcntl(descriptor(), F_DUPFD_CLOEXEC, 0)), base_};
}

std::uintptr_t Userfault::address(Place page) const { return base_ + page * kBlockBytes; }

Place Userfault::place(std::uintptr_t address) const {
  return static_cast<Place>(address / kBlockBytes - base_ / kBlockBytes);
}

void Userfault::watch(Place first, std::size_t pages) const {
  uffdio_register request{.range = {address(first), pages * kBlockBytes},
                          .mode = UFFDIO_REGISTER_MODE_MISSING | UFFDIO_REGISTER_MODE_WP};
  check_system(::ioctl(descriptor(), UFFDIO_REGISTER, &request), "can't watch for page faults");
}

bool Userfault::accept_moves(Place first, std::size_t pages) const {
  uffdio_register request{.range = {address(first), pages * kBlockBytes},
                          .mode = UFFDIO_REGISTER_MODE_WP};
  return ::ioctl(descriptor(), UFFDIO_REGISTER, &request) == 0;
}

void Userfault::unwatch(Place first, std::size_t pages) const {
  uffdio_range range{address(first), pages * kBlockBytes};
  if (::ioctl(descriptor(), UFFDIO_UNREGISTER, &range) == 0 || errno != EINVAL || pages < 2) return;
  unwatch(first, pages / 2);
  unwatch(first + Place(pages / 2), pages - pages / 2);
}

// To the end, since faults come first, and none can be served while a change is unread.
void Userfault::read(std::vector<Fault>& faults, std::vector<Change>& changes) const {
  while (read_some(kMostMessages, faults, changes)) continue;
}

bool Userfault::read_one(std::vector<Fault>& faults, std::vector<Change>& changes) const {
  return read_some(1, faults, changes);
}

bool Userfault::read_some(std::size_t count, std::vector<Fault>& faults,
                          std::vector<Change>& changes) const {
  std::array<uffd_msg, kMostMessages> messages;
  const ssize_t bytes = ::read(descriptor(), messages.data(), count * sizeof(uffd_msg));
  if (bytes < 0 && errno == EMFILE) fail(FF_LIMIT, "the pager has run out of file descriptors");
  if (bytes <= 0) return false;
  for (const uffd_msg& message : std::span(messages).first(bytes / sizeof(uffd_msg))) {
    if (message.event == UFFD_EVENT_PAGEFAULT) {
      const auto& fault = message.arg.pagefault;
      faults.push_back({.page = static_cast<PageIndex>(place(fault.address)),
                        .thread = fault.feat.ptid,
                        .offset = static_cast<std::uint32_t>(fault.address % kBlockBytes),
                        .place = place(fault.address),
                        .is_write = (fault.flags & UFFD_PAGEFAULT_FLAG_WRITE) != 0,
                        .is_protected = (fault.flags & UFFD_PAGEFAULT_FLAG_WP) != 0});
    } else if (message.event == UFFD_EVENT_FORK) {
      changes.push_back({.kind = Change::Kind::kForked,
                         .child = FileDescriptor(static_cast<int>(message.arg.fork.ufd))});
    } else if (message.event == UFFD_EVENT_REMAP) {
      fail(FF_INVALID, "{}", kMovedUnseen);  // The program has got past the fence.
    } else {
      const bool is_drop = message.event == UFFD_EVENT_REMOVE;
      changes.push_back({is_drop ? Change::Kind::kDropped : Change::Kind::kUnmapped,
                         place(message.arg.remove.start), place(message.arg.remove.end)});
    }
  }
  return std::cmp_equal(bytes, count * sizeof(uffd_msg));
}

Filled Userfault::copy(Place first, std::span<const std::byte> data, Then then) const {
  uffdio_copy request{.dst = address(first),
                      .src = reinterpret_cast<std::uintptr_t>(data.data()),
                      .len = data.size(),
                      .mode = then == Then::kLetSleep ? UFFDIO_COPY_MODE_DONTWAKE : 0};
  if (protects_copies_) request.mode |= UFFDIO_COPY_MODE_WP;
  ::ioctl(descriptor(), UFFDIO_COPY, &request);
  return filled(request.copy);
}

Mapped Userfault::copy_all(Place first, std::span<const std::byte> data) const {
  Mapped mapped;
  for (std::size_t done = 0; done * kBlockBytes < data.size();) {
    const auto rest = data.subspan(done * kBlockBytes);
    Filled some = copy(first + static_cast<Place>(done), rest);
    if (some.must_wait) return {mapped.filled, mapped.present, true};
    if (some.pages == 0 && !some.present)
      some = copy(first + static_cast<Place>(done), rest.first(kBlockBytes));
    if (some.pages == 0) mapped.present[done++] = some.present;
    for (; some.pages > 0; --some.pages) mapped.filled[done++] = true;
  }
  return mapped;
}

Filled Userfault::zero(Place first, std::size_t pages) const {
  uffdio_zeropage request{.range = {address(first), pages * kBlockBytes}};
  ::ioctl(descriptor(), UFFDIO_ZEROPAGE, &request);
  return filled(request.zeropage);
}

void Userfault::wake(Place page) const {
  uffdio_range range{address(page), kBlockBytes};
  ::ioctl(descriptor(), UFFDIO_WAKE, &range);
}

// Linux looks for changes before it finds that nothing is there.
bool Userfault::is_changing() const {
  constexpr std::uintptr_t kNowhere = 1 << 16;  // The lowest address that it takes.
  return !protect(place(kNowhere), 1, false) && errno == EAGAIN;
}

bool Userfault::protect(Place first, std::size_t pages, bool on) const {
  uffdio_writeprotect request{.range = {address(first), pages * kBlockBytes},
                              .mode = on ? UFFDIO_WRITEPROTECT_MODE_WP : 0};
  return ::ioctl(descriptor(), UFFDIO_WRITEPROTECT, &request) == 0;
}

std::size_t Userfault::move(Place first, std::size_t pages, Place to) const {
  MoveRequest request{.to = address(to), .from = address(first), .bytes = pages * kBlockBytes};
  ::ioctl(descriptor(), kMove, &request);
  return request.moved > 0 ? request.moved / kBlockBytes : 0;
}

}  // namespace ff::paging
