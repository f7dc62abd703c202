#include "mapping/fork_order.h"

#include <utility>

#include "base/error.h"

namespace ff::paging {

Place ForkOrder::add() {
  const Place stamp = first_ + static_cast<Place>(next_++ % kPages);
  const bool is_made = ++count_ < kPages / 2 && userfault_.accept_moves(stamp, 1);
  if (!is_made && userfault_.is_changing()) {
    fail(FF_LIMIT,
         "a fork can't be followed: the process has too many mappings, or is stuck in it");
  }
  return stamp;
}

void ForkOrder::clear() {
  if (std::exchange(count_, 0) != 0) userfault_.unwatch(first_, kPages);
}

}  // namespace ff::paging
