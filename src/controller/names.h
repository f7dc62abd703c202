#pragma once

#include <string>
#include <string_view>

#include "controller/catalog.h"

namespace ff {

// These throw FF_INVALID unless the name is UTF-8 with no ASCII control, and neither empty nor too
// long. A region's name is not "*". It is a path, which may end with '/' to stand for a folder.
void check_tenant_name(const std::string& name);
void check_region_name(const std::string& name);
void check_parts(std::string_view what, const std::string& name, bool may_be_a_folder);
// A new name has no other control character either. Release 0.1 took those, and its names still
// work.
void check_new_name(std::string_view what, const std::string& name);

// A leading '/' only says that the rest is the asker's own name.
inline std::string without_root(const std::string& name) {
  return name.substr(name.starts_with('/') ? 1 : 0);
}

// Names are UTF-8, so this follows all that begin with the prefix, and precedes all later ones.
inline std::string past(const std::string& prefix) { return prefix + '\xff'; }

}  // namespace ff
