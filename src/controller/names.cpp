#include "controller/names.h"

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/printable.h"

namespace ff {
namespace {

void check_name(std::string_view what, const std::string& name, std::size_t most_bytes) {
  if (name.empty() || name.size() > most_bytes) {
    fail(FF_INVALID, "a {} name must be 1 to {} bytes long", what, most_bytes);
  }
  if (std::ranges::any_of(name, [](unsigned char byte) { return byte < ' ' || byte == 0x7f; })) {
    fail(FF_INVALID, "a {} name can't hold a control character", what);
  }
  try {
    std::ignore = nlohmann::json(name).dump();
  } catch (const nlohmann::json::type_error&) {
    fail(FF_INVALID, "a {} name must be UTF-8", what);
  }
}

}  // namespace

void check_tenant_name(const std::string& name) { check_name("tenant", name, kMaxNameBytes); }

void check_region_name(const std::string& name) {
  check_name("region", name, kMaxPathBytes);
  if (name == kEveryRegion) fail(FF_INVALID, "'*' can't name a region: in a grant it means all");
  if (name.find('/') == std::string::npos) return;
  check_parts("region", name, /*may_be_a_folder=*/true);
}

void check_parts(std::string_view what, const std::string& name, bool may_be_a_folder) {
  const std::string enclosed = '/' + name + (may_be_a_folder && name.ends_with('/') ? "" : "/");
  for (const char* part : {"//", "/./", "/../"}) {
    if (enclosed.find(part) == std::string::npos) continue;
    fail(FF_INVALID, "'{}' can't name a {}: no part of a path is empty, '.' or '..'", name, what);
  }
}

void check_new_name(std::string_view what, const std::string& name) {
  if (printable(name) != name) fail(FF_INVALID, "a {} name can't hold a control character", what);
}

}  // namespace ff
