// What a server is told when it starts.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "link/link.h"
#include "protocol/machine.h"

namespace ff {

class Storage;

// Only the fault simulator changes these, since its few nodes make no crowd.
struct RelayOptions {
  std::size_t cache_stripes = 512;  // 16 MiB.
  bool is_always_crowded = false;
};

struct ServerOptions {
  ServerId id = 0;
  ServerEntry entry;  // With a fresh incarnation.
  std::vector<std::string> controllers;
  Timing timing;
  LinkOptions link;
  std::size_t block_bytes = kBlockBytes;  // The longest.
  RelayOptions relay;
  // For the simulator, which shortens the blocks of some regions and not those of others.
  std::function<std::size_t(RegionId)> region_block_bytes;
  Storage* storage = nullptr;                 // For sealed regions. It must outlive the server.
  Nanos disk_scrub_rest_ns = 3600 * kSecond;  // Between two checks of all its files.
  std::vector<std::uint64_t> crashed;         // As in DiskReport.
  MapName crashed_after;                      // As in Heartbeat.

  [[nodiscard]] std::size_t block_bytes_of(RegionId region) const {
    return region_block_bytes ? region_block_bytes(region) : block_bytes;
  }
};

}  // namespace ff
