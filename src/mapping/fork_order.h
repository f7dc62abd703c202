// Tells whether a child's memory was copied before some moment, or after it.
//
// Linux reports a fork only after it has copied the memory, so another thread's later drop can be
// reported first. Its reports name neither a thread nor a time. But a child inherits which pages
// are watched. So before the pager reads such a report, it starts to watch one more page of a range
// that has no other use: a stamp. A child that lacks the stamp was made while the call still
// waited, and one that has it was made after the call had begun.
#pragma once

#include "mapping/userfault.h"

namespace ff::paging {

class ForkOrder {
 public:
  // So many pages follow the brake's. They are only addresses.
  static constexpr std::size_t kPages = 1 << 24;

  ForkOrder(const Userfault& userfault, Place first) : userfault_(userfault), first_(first) {}

  // Throws if it can't, and a fork may be waiting.
  Place add();
  // Only while no fork is unreported.
  void clear();
  // Only before the child runs.
  static bool has(const Userfault& child, Place stamp) { return child.protect(stamp, 1, false); }

 private:
  const Userfault& userfault_;
  Place first_;
  std::size_t next_ = 0;  // It never starts again: a child may be made just as they are cleared.
  std::size_t count_ = 0;
};

}  // namespace ff::paging
