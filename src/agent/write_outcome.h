// How an operation ends that is made of several writes.
#pragma once

#include <tuple>

#include "base/error.h"
#include "base/types.h"

namespace ff {

// After FF_UNAVAILABLE the library even sends the write again, to the next agent.
constexpr bool says_nothing_was_written(ff_status status) {
  return status == FF_TIMEOUT || status == FF_UNAVAILABLE;
}

// So does the refusal of a step's whole region, since a trainer must not take a step twice.
constexpr bool says_nothing_was_written(ff_status status, bool is_step) {
  return says_nothing_was_written(status) ||
         (is_step && (status == FF_DENIED || status == FF_READ_ONLY || status == FF_NOT_FOUND));
}

// It never says that nothing was written, or that nothing more will be, unless that is so of all.
class WriteOutcome {
 public:
  explicit WriteOutcome(std::size_t writes) : unended_(writes) {}

  // True if that was the last.
  bool note_end(RegionId region, ff_status status, bool is_step) {
    const bool says_nothing = says_nothing_was_written(status, is_step);
    may_have_written_ = may_have_written_ || !says_nothing;
    if (gravity(status) > gravity(gravest_))
      std::tie(gravest_, region_, says_nothing_) = std::tuple(status, region, says_nothing);
    return --unended_ == 0;
  }
  [[nodiscard]] ff_status status() const {
    return says_nothing_ && may_have_written_ ? FF_WRITE_UNKNOWN : gravest_;
  }
  // The one to blame for a failure.
  [[nodiscard]] RegionId region() const { return region_; }

 private:
  static int gravity(ff_status status) {
    if (status == FF_OK) return 0;
    if (status == FF_WRITE_UNKNOWN) return 3;
    return says_nothing_was_written(status) ? 1 : 2;
  }

  std::size_t unended_;
  ff_status gravest_ = FF_OK;
  RegionId region_ = 0;
  bool says_nothing_ = false;  // The gravest does.
  bool may_have_written_ = false;
};

}  // namespace ff
