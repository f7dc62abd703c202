#include "client/checked_bags.h"

#include "client/c_api.h"

namespace ff {

void CheckedBags::assign(const ff_bags& bags, std::size_t rows, std::size_t row_bytes,
                         ff_element element) {
  constexpr std::size_t kMostCount = std::size_t{1} << 31;
  require(bags.starts);
  if (row_bytes % stored_bytes(element) != 0) {
    fail(FF_INVALID, "{} bytes are no whole number of {}-byte elements", row_bytes,
         stored_bytes(element));
  }
  if (std::max(bags.count, rows) > kMostCount) {
    fail(FF_INVALID, "a table may have {} bags and as many ids in one call", kMostCount);
  }
  if (bags.count != 0 && row_bytes != 0) require(bags.data);
  if (bags.count > 1 && bags.stride < sum_bytes(element, row_bytes)) {
    fail(FF_INVALID, "vectors of {} bytes can't be {} apart", sum_bytes(element, row_bytes),
         bags.stride);
  }
  starts_.assign(bags.starts, bags.starts + bags.count + 1);
  if (starts_.front() != 0 || !std::ranges::is_sorted(starts_)) {
    fail(FF_INVALID, "the bags' starts must begin at 0, and never fall");
  }
  if (starts_.back() != 0) require(bags.places);
  places_.assign(bags.places, bags.places + starts_.back());
  if (!places_.empty() && std::ranges::max(places_) >= rows) {
    fail(FF_INVALID, "a bag has place {}, but there are {} ids", std::ranges::max(places_), rows);
  }
  places_.resize(places_.size() + kRowsAhead);
  width_ = row_bytes / stored_bytes(element);
  vectors_ = {static_cast<std::byte*>(bags.data), static_cast<std::ptrdiff_t>(bags.stride)};
}

}  // namespace ff
