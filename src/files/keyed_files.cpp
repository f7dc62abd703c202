#include "files/keyed_files.h"

#include <cstring>

#include "client/keyed/layout.h"

namespace ff {

std::size_t keyed_row_bytes(Bytes start) {
  keyed::Header header;
  if (start.size() < sizeof header) return 0;
  std::memcpy(&header, start.data(), sizeof header);
  return header.magic == keyed::Header::kMagic ? header.rows.columns * sizeof(float) : 0;
}

std::optional<std::size_t> count_keys(const fairfetch::Region& region) {
  ff_keyed_rows rows{};
  std::size_t count = 0;
  ff_status status = ff_use_keys(region.get(), &rows);
  if (status == FF_OK) status = ff_list_keys(region.get(), nullptr, &count);
  if (status == FF_INVALID || status == FF_CORRUPT || status == FF_OUT_OF_RANGE)
    return std::nullopt;
  if (status != FF_OK) fail(status, "{}", ff_last_error());
  return count;
}

}  // namespace ff
