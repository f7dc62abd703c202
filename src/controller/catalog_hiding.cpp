// The catalog's refusals of whatever would make one name hide another. Names that an earlier
// release has let hide each other stay, and can be replaced.
#include "base/error.h"
#include "controller/catalog.h"

namespace ff {
namespace {

std::string top_folder(const std::string& name) { return name.substr(0, name.find('/')) + '/'; }

bool gives_a_right(const TenantRecord& owner, TenantId grantee) {
  return std::ranges::any_of(owner.grants, [&](const RegionGrant& grant) {
    return grant.grantee == grantee && grant.permission != Permission::kNone;
  });
}

}  // namespace

void Catalog::require_hiding_nothing(const RegionRecord& region) const {
  const TenantId owner = region.tenant;
  const std::string& name = region.spec.name;
  const RegionRecord* present = named(owner, name);
  if (present != nullptr && present->info.size_bytes != 0) return;
  if (name.ends_with('/') && std::max(region.spec.size_bytes, region.info.size_bytes) != 0)
    fail(FF_INVALID, "'{}' names a folder, which can't hold bytes itself", name);
  if (present != nullptr) return;
  if (name == "." || name == "..") fail(FF_INVALID, "'{}' can't name a region", name);
  if (has_folder(owner, name + '/', region.info.id))
    fail(FF_INVALID, "'{}' is a folder, so no region can have that name", name);
  if (name.find('/') == std::string::npos) return;

  for (std::size_t end = name.find('/'); end != std::string::npos; end = name.find('/', end + 1)) {
    const std::string folder = name.substr(0, end);
    if (const RegionRecord* file = named(owner, folder);
        file != nullptr && file->info.id != region.info.id) {
      fail(FF_INVALID, "'{}' is a region, so it can't be the folder of '{}'", folder, name);
    }
    if (const std::string full = tenant(owner).name + '/' + folder;
        tenant_names_.contains(full) && !has_folder(owner, folder + '/')) {
      fail(FF_INVALID, "the name '{}' would be taken for a region of tenant '{}'", name, full);
    }
  }
  const std::string top = top_folder(name);
  if (has_folder(owner, top)) return;
  const std::string stem = top.substr(0, top.size() - 1);
  for (auto other = tenant_names_.lower_bound(stem);
       other != tenant_names_.end() && other->first.starts_with(stem); ++other) {
    if (top_folder(other->first) != top || !gives_a_right(tenant(other->second), owner)) continue;
    fail(FF_INVALID,
         "only tenant '{}' can make or replace its regions, and a folder '{}' of one's own would "
         "hide those that it has granted",
         other->first, top);
  }
}

void Catalog::require_hiding_nothing(const TenantRecord& added) const {
  for (const auto& [owner, folder] : readings(added.name + '/')) {
    if (!has_folder(owner, folder)) continue;
    fail(FF_INVALID, "the name '{}' would hide the folder '{}' of tenant '{}'", added.name, folder,
         tenant(owner).name);
  }
}

void Catalog::require_in_sight(const TenantRecord& owner, TenantId grantee) const {
  if (const std::string top = top_folder(owner.name); has_folder(grantee, top)) {
    fail(FF_INVALID,
         "tenant '{}' has a folder '{}' of its own, which would hide what is granted: have that "
         "renamed first",
         tenant(grantee).name, top);
  }
}

}  // namespace ff
