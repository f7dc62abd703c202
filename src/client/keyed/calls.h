// The calls on rows, for parts of which some have keys. Each finds the rows' numbers, and makes the
// same call again with those. So all that lies below knows nothing of keys.
#pragma once

#include <absl/functional/function_ref.h>

#include "client/c_api.h"
#include "fairfetch/bags.h"

namespace ff::keyed {

inline bool has_keys(const ff_rows& part) { return part.region != nullptr && part.region->keyed; }
inline bool has_keys(const ff_step& step) { return has_keys(step.rows); }
inline bool has_keys(const ff_pooling& part) { return has_keys(part.rows); }
template <typename Part>
bool have_keys(const Part* parts, std::size_t count) {
  return parts != nullptr &&
         std::any_of(parts, parts + count, [](const Part& each) { return has_keys(each); });
}

ff_status read_rows(std::span<const ff_rows> parts, const std::uint8_t* will_change);
ff_status hint_rows(std::span<const ff_rows> parts);
// What it returns must be called once the reading has ended well, by any number of threads.
std::function<void()> start_rows(std::span<const ff_rows> parts, ff_reading** reading);
ff_status pool_rows(std::span<const ff_pooling> parts);

// These make the rows and call `write`, as one step to a snapshot.
void write_rows(std::span<const ff_rows> parts,
                absl::FunctionRef<void(std::span<const ff_rows>)> write);
void write_steps(std::span<const ff_step> steps,
                 absl::FunctionRef<ff_status(const ff_step*)> write);

ff_status get_states(const ff_step& step);
// With no ids.
ff_step without_keys(const ff_step& step);

}  // namespace ff::keyed
