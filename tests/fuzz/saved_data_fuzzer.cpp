// Any file is refused, or gives a server whose own saved data loads again.
#include <cstring>
#include <sstream>

#include "base/checksum.h"
#include "saved_data/no_network.h"
#include "server_daemon/saved_data.h"

namespace ff {
namespace {

constexpr ServerId kId = 1;

// Otherwise the checksums would stop every mutation at the admission filter.
void repair_checksums(std::string& file) {
  std::array<std::uint32_t, 3> header{};
  auto& [kind, bytes, crc] = header;
  std::uint32_t index = 0;
  for (std::size_t at = 0; at + sizeof header <= file.size(); at += sizeof header + bytes) {
    std::memcpy(header.data(), &file[at], sizeof header);
    const std::string_view body = std::string_view(file).substr(at + sizeof header, bytes);
    crc = checksum({kind, index++}, std::as_bytes(std::span(body)));
    std::memcpy(&file[at], header.data(), sizeof header);
  }
}

void load_and_save(std::stringstream& file) {
  NoNetwork network;
  Server server({.id = kId, .entry = {.incarnation = 1, .capacity_blocks = 8}}, network);
  read_saved_data(file, kId, server);
  file = {};
  write_saved_data(server, kId, file);
}

}  // namespace
}  // namespace ff

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  std::string bytes(data, data + size);
  ff::repair_checksums(bytes);
  std::stringstream file(bytes);
  try {
    ff::load_and_save(file);
  } catch (const ff::Error&) {
    return 0;
  }
  ff::load_and_save(file);
  return 0;
}
