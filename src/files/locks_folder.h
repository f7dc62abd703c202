#pragma once

#include <string_view>

namespace ff {

// Where mounts keep their locks: see mount/cluster_locks.h. It has none of the tenant's files.
inline constexpr std::string_view kLocksFolder = ".fairfetch-locks/";

}  // namespace ff
