#pragma once

#include "base/types.h"

namespace ff {

// How long the library's tests wait for an event.
inline constexpr Nanos kPatience = 30 * kSecond;

}  // namespace ff
