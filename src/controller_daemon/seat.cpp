#include "controller_daemon/seat.h"

#include <fmt/format.h>

#include <filesystem>

#include "admin/crypto.h"
#include "daemon/machine_ids.h"

namespace ff {

std::uint32_t seat_at(const std::string& listening_address) {
  std::error_code unknown;
  const std::string network = std::filesystem::read_symlink("/proc/self/ns/net", unknown);
  const std::string boot = read_boot();
  if (network.empty() || boot.empty()) return static_cast<std::uint32_t>(random_id());
  return static_cast<std::uint32_t>(
      hash_number(fmt::format("{} {} {}", boot, network, listening_address)));
}

std::uint64_t new_lease_token(std::uint32_t seat) {
  return std::uint64_t{seat} << 32 | static_cast<std::uint32_t>(random_id()) | 1;
}

}  // namespace ff
