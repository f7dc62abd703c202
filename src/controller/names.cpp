#include "controller/names.h"

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/printable.h"

namespace ff {
namespace {

void check_name(std::string_view what, const std::string& name) {
  if (name.empty() || name.size() > kMaxNameBytes) {
    fail(FF_INVALID, "a {} name must be 1 to {} bytes long", what, kMaxNameBytes);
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

void check_tenant_name(const std::string& name) { check_name("tenant", name); }

void check_region_name(const std::string& name) {
  check_name("region", name);
  if (name == kEveryRegion || name.find('/') != std::string::npos) {
    fail(FF_INVALID,
         "'{}' can't name a region: a name has no '/', and is not '*'. Only its owner can create "
         "or replace TENANT/NAME",
         name);
  }
}

void check_new_name(std::string_view what, const std::string& name) {
  if (printable(name) != name) fail(FF_INVALID, "a {} name can't hold a control character", what);
}

}  // namespace ff
