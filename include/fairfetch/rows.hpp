// rows.h for C++. That header states each call's contract. Failures throw.
#pragma once

#include "fairfetch/fairfetch.hpp"
#include "fairfetch/rows.h"

namespace fairfetch {

inline void read_rows(std::span<const ff_rows> parts) {
  check(ff_read_rows(parts.data(), parts.size()));
}

inline void hint_rows(std::span<const ff_rows> parts) {
  check(ff_hint_rows(parts.data(), parts.size()));
}

inline void write_rows(std::span<const ff_rows> parts) {
  check(ff_write_rows(parts.data(), parts.size()));
}

inline void add_rows(std::span<const ff_rows> parts, std::span<const ff_element> elements) {
  if (elements.size() != parts.size()) throw Error(FF_INVALID, "each part needs one element type");
  check(ff_add_rows(parts.data(), parts.size(), elements.data()));
}

// A read that has been started. The parts' regions and data must outlast it.
class Reading {
 public:
  explicit Reading(std::span<const ff_rows> parts) {
    ff_reading* reading = nullptr;
    check(ff_read_rows_start(parts.data(), parts.size(), &reading));
    reading_.reset(reading);
  }
  void wait() const { check(ff_reading_wait(reading_.get())); }
  [[nodiscard]] bool ends_within(std::uint32_t timeout_ms) const {
    const ff_status status = ff_reading_await(reading_.get(), timeout_ms);
    if (status != FF_PENDING) check(status);
    return status == FF_OK;
  }

 private:
  std::unique_ptr<ff_reading, void (*)(ff_reading*)> reading_{nullptr, ff_reading_free};
};

}  // namespace fairfetch
