#include "controller/change_order.h"

namespace ff {
namespace {

// No region has this name. The empty one stands for a change of all of them.
constexpr std::string_view kAnyName = "//";

}  // namespace

void ChangeOrder::note(std::span<const Path> names, Nanos began_by) {
  auto& [newer, older] = generations_;
  for (const Path& path : names) {
    if (newer.size() >= kNamesKept) {
      for (const auto& [name, time] : older) unknown_until_ = std::max(unknown_until_, time);
      older = std::exchange(newer, {});
    }
    for (const std::string_view name : {std::string_view(path.name), kAnyName}) {
      Nanos& latest = newer[Catalog::hash_name(path.owner, name)];
      latest = std::max(latest, began_by);
    }
  }
}

bool ChangeOrder::is_overtaken(std::span<const Path> names, Nanos challenged_at) const {
  const auto is_later = [&](TenantId owner, std::string_view name) {
    return std::ranges::any_of(generations_, [&](const Times& times) {
      const auto found = times.find(Catalog::hash_name(owner, name));
      return found != times.end() && found->second > challenged_at;
    });
  };
  return std::ranges::any_of(names, [&](const Path& path) {
    return unknown_until_ > challenged_at || is_later(path.owner, path.name) ||
           is_later(path.owner, path.name.empty() ? kAnyName : "");
  });
}

}  // namespace ff
