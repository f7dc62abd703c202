#include "base/gzip.h"

#include <isa-l/igzip_lib.h>

#include <cstring>
#include <memory>

namespace ff {
namespace {

constexpr std::size_t kLeastPlainBytes = 1024;
constexpr std::size_t kMostPlainBytes = 16 << 20;

void aim(auto& stream, std::string& from, std::string& to) {
  stream.next_in = reinterpret_cast<std::uint8_t*>(from.data());
  stream.avail_in = static_cast<std::uint32_t>(from.size());
  stream.next_out = reinterpret_cast<std::uint8_t*>(to.data());
  stream.avail_out = static_cast<std::uint32_t>(to.size());
}

}  // namespace

std::string gzip_if_long(std::string plain) {
  if (plain.size() < kLeastPlainBytes || plain.size() > kMostPlainBytes) return plain;
  std::string zipped(plain.size(), '\0');
  const auto stream = std::make_unique<isal_zstream>();
  isal_deflate_stateless_init(stream.get());
  stream->gzip_flag = IGZIP_GZIP;
  stream->end_of_stream = 1;
  aim(*stream, plain, zipped);
  if (isal_deflate_stateless(stream.get()) != COMP_OK) return plain;
  zipped.resize(stream->total_out);
  return zipped;
}

std::string gunzip_if_zipped(std::string value) {
  std::uint32_t bytes = 0;  // A stream ends with its plain length.
  if (!value.starts_with("\x1f\x8b") || value.size() < sizeof bytes) return value;
  std::memcpy(&bytes, value.data() + value.size() - sizeof bytes, sizeof bytes);
  if (bytes > kMostPlainBytes) return value;
  std::string plain(bytes, '\0');
  const auto stream = std::make_unique<inflate_state>();
  isal_inflate_init(stream.get());
  stream->crc_flag = ISAL_GZIP;
  aim(*stream, value, plain);
  if (isal_inflate(stream.get()) != ISAL_DECOMP_OK || stream->block_state != ISAL_BLOCK_FINISH ||
      stream->total_out != bytes) {
    return value;
  }
  return plain;
}

}  // namespace ff
