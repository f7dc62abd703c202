#pragma once

#include <array>
#include <optional>

namespace ff::paging {

using Arguments = std::array<long, 6>;

// For a system call that changes mappings. Gives its result if it has made it, because it
// concerned far memory or had to pass the fence. It makes no new far memory.
std::optional<long> change_mappings(long call, const Arguments& words);

}  // namespace ff::paging
