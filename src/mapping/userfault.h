// One userfaultfd, over one range of one process's memory. Any process that holds it may use it.
#pragma once

#include <bitset>
#include <cstdint>
#include <span>
#include <vector>

#include "base/file_descriptor.h"

namespace ff::paging {

using PageIndex = std::uint32_t;  // Counts 4 KB pages from the start of the range.
using Place = std::int64_t;       // The same, for a page that may lie outside it.

inline constexpr const char* kMovedUnseen = "the program has moved or grown a mapping by mremap";

constexpr std::size_t round_up(std::size_t size, std::size_t unit) {
  return (size + unit - 1) / unit * unit;
}

struct Fault {
  PageIndex page = 0;
  std::uint32_t thread = 0;
  std::uint32_t offset = 0;  // Of the byte that was touched, in its page.
  Place place = 0;           // `page` means nothing unless it equals this.
  bool is_write = false;
  bool is_protected = false;
};

// What a system call has done to watched pages. Its caller has waited until this was read.
struct Change {
  enum class Kind : std::uint8_t {
    kDropped,  // They are about to go or, after MADV_FREE, may stay until they are next written.
    kUnmapped,
    kForked,
  };

  Kind kind = Kind::kDropped;
  Place first = 0;
  Place end = 0;
  FileDescriptor child;  // Of kForked. It watches the child's copy of the pages.
};

// What a call that fills missing pages did. It stops at the first page that it can't fill.
struct Filled {
  std::size_t pages = 0;
  bool present = false;       // It filled none, because the first was there already.
  bool must_wait = false;     // It filled none, because a change is unread.
  bool is_unwatched = false;  // It filled none, because they are in no one mapping that it watches.
};

// What became of each page of a run.
struct Mapped {
  static constexpr std::size_t kMaxPages = 32;

  std::bitset<kMaxPages> filled;
  std::bitset<kMaxPages> present;  // It was there already.
  bool must_wait = false;          // It stopped, because a change is unread.
};

class Userfault {
 public:
  // Without privilege Linux reports only the program's own faults, and a system call that meets a
  // missing page fails with EFAULT.
  enum class Scope : std::uint8_t { kSystemCalls, kWhatIsAllowed };

  // What becomes of the threads that wait for the pages that a copy fills.
  enum class Then : std::uint8_t { kWake, kLetSleep };
  enum class Reports : std::uint8_t { kAllChanges, kAllButDrops, kNoChanges };

  // For the calling process. Throws FF_DENIED, saying what would grant the scope. kAllChanges is
  // for writable pages, so it throws FF_LIMIT if Linux has no `move`.
  static FileDescriptor open(Scope scope, Reports reports = Reports::kAllChanges,
                             bool and_forks = false);
  // It takes CAP_SYS_PTRACE.
  static bool may_report_forks();

  Userfault(FileDescriptor descriptor, std::uintptr_t base)
      : descriptor_(std::move(descriptor)), base_(base) {}

  [[nodiscard]] Userfault duplicate() const;
  // From now on, the first write to a page that `copy` has filled is a fault too.
  void protect_copies() { protects_copies_ = true; }

  // From now on, a thread that touches a missing or protected page waits for it.
  void watch(Place first, std::size_t pages) const;
  // Lets `move` fill the pages. No thread ever waits for them.
  [[nodiscard]] bool accept_moves(Place first, std::size_t pages) const;
  // It goes on past pages that are not its own.
  void unwatch(Place first, std::size_t pages) const;
  // Appends the faults and changes that are new. Never waits. Throws if pages have been moved.
  void read(std::vector<Fault>& faults, std::vector<Change>& changes) const;
  // Only the oldest fault or, if there is none, the oldest change. False if there is neither.
  bool read_one(std::vector<Fault>& faults, std::vector<Change>& changes) const;

  // These wake the threads that wait for the pages. They fill nothing while a change is unread, or
  // if the pages or the process have gone, and throw on any other failure.
  Filled copy(Place first, std::span<const std::byte> data, Then then = Then::kWake) const;
  // Goes on past the pages that it can't fill.
  [[nodiscard]] Mapped copy_all(Place first, std::span<const std::byte> data) const;
  Filled zero(Place first, std::size_t pages) const;
  void wake(Place page) const;

  // Whether a change is unread, or was a moment ago.
  [[nodiscard]] bool is_changing() const;

  // These fail with errno set, to EAGAIN while a change is unread.
  // Makes writers of present pages wait, or lets them go on.
  [[nodiscard]] bool protect(Place first, std::size_t pages, bool on) const;
  // Takes pages away, and returns how many. It needs writable pages of the calling
  // process. EBUSY: the first is shared with another process, or the kernel keeps hold of it.
  [[nodiscard]] std::size_t move(Place first, std::size_t pages, Place to) const;

  [[nodiscard]] int descriptor() const { return descriptor_.get(); }
  FileDescriptor take_descriptor() && { return std::move(descriptor_); }
  [[nodiscard]] std::uintptr_t address(Place page) const;
  [[nodiscard]] Place place(std::uintptr_t address) const;

 private:
  // Returns whether there were so many.
  bool read_some(std::size_t count, std::vector<Fault>& faults, std::vector<Change>& changes) const;

  FileDescriptor descriptor_;
  std::uintptr_t base_;
  bool protects_copies_ = false;
};

}  // namespace ff::paging
