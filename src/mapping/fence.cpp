#include "mapping/fence.h"

#include <linux/audit.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/shm.h>
#include <sys/syscall.h>

#include <cerrno>
#include <vector>

#include "base/error.h"

namespace ff::paging {
namespace {

// An own call has one of these as its sixth argument. Only mmap reads that, as an offset, which for
// anonymous memory may be any multiple of a page.
constexpr std::uint64_t kRunsMark = 0x7a17'fe7c'a4e2'a000;
constexpr std::uint64_t kMappingsMark = 0x7a17'fe7c'3a99'1000;
#ifdef FF_IN_PRELOAD
constexpr std::uint64_t kOwnMark = kRunsMark;
#else
constexpr std::uint64_t kOwnMark = kMappingsMark;
#endif

// The mark's register is cleared at once, or a later call with fewer arguments would have it too.
// The words are plain values: a sanitizer calls a function for each load, which changes registers.
#if defined(__x86_64__)
constexpr std::uint32_t kArchitecture = AUDIT_ARCH_X86_64;
constexpr std::uint32_t kCallBits = ~0x4000'0000U;  // An x32 call takes the same addresses.

long enter_kernel(long call, long a, long b, long c, long d, long e, std::uint64_t mark) {
  register long fourth asm("r10") = d;
  register long fifth asm("r8") = e;
  register std::uint64_t sixth asm("r9") = mark;
  asm volatile("syscall; xor %%r9d, %%r9d"
               : "+a"(call), "+r"(sixth)
               : "D"(a), "S"(b), "d"(c), "r"(fourth), "r"(fifth)
               : "rcx", "r11", "memory", "cc");
  return call;
}
#elif defined(__aarch64__) && defined(__AARCH64EL__)
constexpr std::uint32_t kArchitecture = AUDIT_ARCH_AARCH64;
constexpr std::uint32_t kCallBits = ~0U;

long enter_kernel(long call, long a, long b, long c, long d, long e, std::uint64_t mark) {
  register long number asm("x8") = call;
  register long first asm("x0") = a;
  register long second asm("x1") = b;
  register long third asm("x2") = c;
  register long fourth asm("x3") = d;
  register long fifth asm("x4") = e;
  register std::uint64_t sixth asm("x5") = mark;
  asm volatile("svc 0; mov x5, xzr"
               : "+r"(first), "+r"(sixth)
               : "r"(number), "r"(second), "r"(third), "r"(fourth), "r"(fifth)
               : "memory", "cc");
  return first;
}
#else
#error "the fence is written for x86-64 and little-endian aarch64"
#endif

constexpr std::uint32_t kCollapse = 25;  // Debian 12's headers lack these.
constexpr std::uint32_t kRemoveGuard = 103;

// Each of these is reported, changes no byte, or is read from /proc at a fork.
constexpr auto kFollowedAdvice = std::to_array<std::uint32_t>(
    {MADV_DONTNEED,  MADV_DONTNEED_LOCKED, MADV_FREE,           MADV_REMOVE,     MADV_NORMAL,
     MADV_RANDOM,    MADV_SEQUENTIAL,      MADV_WILLNEED,       MADV_HUGEPAGE,   MADV_NOHUGEPAGE,
     MADV_MERGEABLE, MADV_UNMERGEABLE,     MADV_DONTDUMP,       MADV_DODUMP,     MADV_COLD,
     MADV_PAGEOUT,   MADV_POPULATE_READ,   MADV_POPULATE_WRITE, MADV_WIPEONFORK, MADV_KEEPONFORK,
     kCollapse,      kRemoveGuard});

// Writes a classic BPF program. Linux remembers which calls it allows without a look at their
// arguments, so those don't run it.
class Rules {
 public:
  // The other ABIs, i386 and aarch32, have 32-bit addresses, which reach no zone.
  explicit Rules(const Zone& zone) : zone_(zone) {
    load(offsetof(seccomp_data, arch));
    add(BPF_JMP | BPF_JEQ, kArchitecture, 1, 0);
    allow();
    load(offsetof(seccomp_data, nr));
    add(BPF_ALU | BPF_AND, kCallBits);
  }

  // What `write` adds is for this call without the mark. Whatever that doesn't refuse is allowed.
  template <typename Write>
  void for_call(std::uint32_t call, const Write& write) {
    const std::uint64_t mark = zone_.first_tib == kArenaZone.first_tib ? kRunsMark : kMappingsMark;
    const std::size_t jump = code_.size();
    add(BPF_JMP | BPF_JEQ, call);
    load(high(5));
    add(BPF_JMP | BPF_JEQ, mark >> 32, 0, 3);
    load(low(5));
    allow_if(static_cast<std::uint32_t>(mark));
    write();
    allow();
    code_[jump].jf = static_cast<std::uint8_t>(code_.size() - jump - 1);
  }

  void allow_followed_advice(unsigned argument) {
    load(low(argument));
    for (const std::uint32_t advice : kFollowedAdvice) allow_if(advice);
  }
  void allow_without_flag(unsigned argument, std::uint32_t flag) {
    load(low(argument));
    add(BPF_JMP | BPF_JSET, flag, 1, 0);
    allow();
  }
  void allow_with_flag(unsigned argument, std::uint32_t flag) {
    load(low(argument));
    add(BPF_JMP | BPF_JSET, flag, 0, 1);
    allow();
  }
  // By the high halves of two arguments. Linux ignores a tag in an address's top byte.
  void refuse_in_zone(unsigned start, unsigned length, std::uint32_t error) {
    load_high_address(start);
    add(BPF_JMP | BPF_JGE, zone_.end_tib << 8, 6, 0);
    add(BPF_MISC | BPF_TAX, 0);
    load(high(length));
    add(BPF_JMP | BPF_JGE, zone_.first_tib << 8, 2, 0);  // So the sum can't overflow.
    add(BPF_ALU | BPF_ADD | BPF_X, 0);
    add(BPF_JMP | BPF_JGE, zone_.first_tib << 8, 0, 1);
    refuse(error);
  }
  // By the start alone, if that is in the zone or so many TiB below it.
  void refuse_near_zone(unsigned start, std::uint32_t below_tib, std::uint32_t error) {
    load_high_address(start);
    add(BPF_JMP | BPF_JGE, zone_.end_tib << 8, 2, 0);
    add(BPF_JMP | BPF_JGE, (zone_.first_tib - below_tib) << 8, 0, 1);
    refuse(error);
  }
  void refuse(std::uint32_t error) { add(BPF_RET, SECCOMP_RET_ERRNO | error); }
  void allow() { add(BPF_RET, SECCOMP_RET_ALLOW); }

  sock_fprog program() { return {static_cast<std::uint16_t>(code_.size()), code_.data()}; }

 private:
  static std::uint32_t low(unsigned argument) {
    return offsetof(seccomp_data, args) + 8 * argument;
  }
  static std::uint32_t high(unsigned argument) { return low(argument) + 4; }

  // A jump skips so many instructions.
  void add(std::uint16_t code, std::uint32_t value, std::uint8_t if_so = 0,
           std::uint8_t if_not = 0) {
    code_.push_back({code, if_so, if_not, value});
  }
  void load(std::uint32_t offset) { add(BPF_LD | BPF_W | BPF_ABS, offset); }
  void load_high_address(unsigned argument) {
    load(high(argument));
    add(BPF_ALU | BPF_AND, 0x00ff'ffff);
  }
  void allow_if(std::uint32_t value) {
    add(BPF_JMP | BPF_JEQ, value, 0, 1);
    allow();
  }

  Zone zone_;
  std::vector<sock_filter> code_;
};

Rules rules_for(const Zone& zone) {
  Rules rules(zone);
  rules.for_call(SYS_madvise, [&] {
    rules.allow_followed_advice(2);
    rules.refuse_in_zone(0, 1, EINVAL);
  });
  rules.for_call(SYS_mremap, [&] {
    rules.refuse_in_zone(0, 1, ENOMEM);
    rules.allow_without_flag(3, MREMAP_FIXED);
    rules.refuse_in_zone(4, 2, ENOMEM);
  });
  rules.for_call(SYS_shmat, [&] {
    rules.allow_without_flag(2, SHM_REMAP);
    rules.refuse_near_zone(1, 16, EINVAL);  // Its arguments don't give its length.
  });
  // A filter can't read the lists of addresses that these two take.
  rules.for_call(SYS_process_madvise, [&] {
    rules.allow_followed_advice(3);
    rules.refuse(EINVAL);
  });
  rules.for_call(SYS_vmsplice, [&] { rules.refuse(ENOSYS); });
  // A mapping has no preloaded library to set up a safe ring in its place. Only that library gives
  // parameters an odd address.
  if (zone.first_tib == kArenaZone.first_tib) {
    rules.for_call(SYS_io_uring_setup, [&] {
      rules.allow_with_flag(1, 1);
      rules.refuse(ENOSYS);
    });
  }
  // Sealed pages are evicted by dropping them, which would also drop whatever has replaced them.
  // A range that begins below the zone takes in addresses that no mapping's user owns. It is a
  // descendant's reservation, such as ThreadSanitizer's.
  if (zone.is_sealed) {
    rules.for_call(SYS_munmap, [&] { rules.refuse_near_zone(0, 0, ENOMEM); });
    rules.for_call(SYS_mmap, [&] {
      rules.allow_without_flag(3, MAP_FIXED);
      rules.refuse_near_zone(0, 0, ENOMEM);
    });
  }
  rules.allow();
  return rules;
}

}  // namespace

void fence(const Zone& zone) {
  // Without the last, older kernels would turn speculation off for the process.
  constexpr int kFlags =
      SECCOMP_FILTER_FLAG_TSYNC | SECCOMP_FILTER_FLAG_TSYNC_ESRCH | SECCOMP_FILTER_FLAG_SPEC_ALLOW;
  if (is_fenced(zone)) return;
  Rules rules = rules_for(zone);
  const sock_fprog program = rules.program();
  const auto install = [&] {
    return own_call(SYS_seccomp, SECCOMP_SET_MODE_FILTER, kFlags, &program) == 0;
  };
  if (install()) return;
  if (errno == EACCES && ::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 && install()) return;
  if (errno == ESRCH) fail(FF_DENIED, "far memory can't be guarded: a thread has its own filter");
  if (errno == ENOMEM) fail(FF_LIMIT, "far memory can't be guarded: no room for a seccomp filter");
  check_system(-1, "far memory needs a seccomp filter, which is refused", FF_DENIED);
}

// Advice for no pages does nothing.
bool is_fenced(const Zone& zone) {
  return enter_kernel(SYS_madvise, long{zone.first_tib} << 40, 0, MADV_DOFORK, 0, 0, 0) == -EINVAL;
}

long own_call_with(long call, const std::array<long, 5>& words) noexcept {
  constexpr long kLastError = -4095;
  const auto [a, b, c, d, e] = words;
  const long result = enter_kernel(call, a, b, c, d, e, kOwnMark);
  if (result >= 0 || result < kLastError) return result;
  errno = static_cast<int>(-result);
  return -1;
}

bool advise(std::span<std::byte> pages, int advice) {
  return own_call(SYS_madvise, pages.data(), pages.size(), advice) == 0;
}

}  // namespace ff::paging
