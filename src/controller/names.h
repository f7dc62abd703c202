#pragma once

#include <string>
#include <string_view>

#include "controller/catalog.h"

namespace ff {

// These throw FF_INVALID unless the name is 1 to kMaxNameBytes of UTF-8 with no ASCII control.
// A region's name also has no '/', and is not "*".
void check_tenant_name(const std::string& name);
void check_region_name(const std::string& name);
// A new name has no other control character either. Release 0.1 took those, and its names still
// work.
void check_new_name(std::string_view what, const std::string& name);

}  // namespace ff
