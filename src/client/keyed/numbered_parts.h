// The parts of a call on rows, with the numbers of their rows in place of keys. Each call of rows.h
// and steps.h that is given keys calls itself with these.
#pragma once

#include <absl/functional/function_ref.h>

#include "client/c_api.h"
#include "fairfetch/rows.h"

namespace ff::keyed {

inline bool has_keys(const ff_rows& part) { return part.region != nullptr && part.region->keyed; }
inline bool have_keys(std::span<const ff_rows> parts) {
  return parts.data() != nullptr && std::ranges::any_of(parts, has_keys);
}

class NumberedParts {
 public:
  enum Missing : std::uint8_t {
    kMake,      // In tables that are writable. Otherwise as kZero.
    kZero,      // A key that has no row gets that number.
    kReadable,  // It gets one that is cheap to read. `read` then gives its value.
  };

  NumberedParts(std::span<const ff_rows> given, Missing missing);

  [[nodiscard]] const ff_rows* data() const { return parts_.data(); }
  [[nodiscard]] bool has_missing() const { return !missing_.empty(); }
  // As ff_read_rows.
  void read() const;

 private:
  void search(std::span<const std::size_t> places, Missing missing);
  std::span<std::uint64_t> numbers_of(std::size_t place);

  std::span<const ff_rows> given_;
  std::vector<ff_rows> parts_;
  std::unique_ptr<std::uint64_t[]> numbers_;
  std::vector<std::pair<std::size_t, std::size_t>> missing_;  // Each one's part, and place in that.
};

// Makes the rows and calls `write`, as one step to a snapshot.
void write_by_number(std::span<const ff_rows> parts,
                     absl::FunctionRef<void(std::span<const ff_rows>)> write);

}  // namespace ff::keyed
