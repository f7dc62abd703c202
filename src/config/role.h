// The kinds of process that a cluster has.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace ff {

enum class Role : std::uint8_t { kEtcd, kController, kServer, kAgent };
inline constexpr std::array kRoles{Role::kEtcd, Role::kController, Role::kServer, Role::kAgent};

inline std::string_view role_name(Role role) {
  constexpr std::array kNames{"etcd", "controller", "server", "agent"};
  return kNames.at(static_cast<std::size_t>(role));
}

}  // namespace ff
