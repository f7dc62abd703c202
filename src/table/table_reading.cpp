#include "table/table_reading.h"

namespace ff {

ff_status read_at(ff_region& region, std::uint64_t offset, std::span<std::byte> out) {
  const std::uint64_t size_bytes = region.handle->size_bytes;
  if (offset >= size_bytes || out.empty()) return FF_OK;
  return ff_gather(&region, &offset, 1, std::min<std::uint64_t>(out.size(), size_bytes - offset),
                   out.data());
}

void write_at(ff_region& region, std::uint64_t offset, Bytes bytes) {
  if (!bytes.empty()) require_ok(ff_scatter(&region, &offset, 1, bytes.size(), bytes.data()));
}

ff_status read_npy_header(ff_region& region, std::optional<NpyHeader>& header) {
  std::string text(std::min<std::uint64_t>(region.handle->size_bytes, kBlockBytes), '\0');
  ff_status status = read_at(region, 0, std::as_writable_bytes(std::span(text)));
  const std::size_t size_bytes = NpyHeader::size_from(text);
  if (status == FF_OK && size_bytes > text.size() &&
      size_bytes <= std::min<std::uint64_t>(region.handle->size_bytes, kMaxNpyHeaderBytes)) {
    text.resize(size_bytes);
    status = read_at(region, 0, std::as_writable_bytes(std::span(text)));
  }
  header = status == FF_OK ? NpyHeader::parse(text) : std::nullopt;
  if (header && header->row_bytes == 0) header.reset();
  return status;
}

std::size_t npy_header_bytes(ff_region& region) {
  std::string start(NpyHeader::kStartBytes, '\0');
  require_ok(read_at(region, 0, std::as_writable_bytes(std::span(start))));
  return NpyHeader::size_from(start);
}

ff_status probe(ff_region& region, std::uint64_t end, Probing probing) {
  constexpr std::size_t kProbesAtOnce = 16384;
  const RegionInfo& info = region.handle->info();
  const std::uint64_t blocks = info.layout().blocks_for(std::min(end, info.size_bytes));
  const auto next_after = [&](std::uint64_t block) {
    if (probing == Probing::kEachBlock || block + 1 == blocks) return block + 1;
    const std::uint32_t extent = info.extents.of(static_cast<std::uint32_t>(block));
    return std::min<std::uint64_t>(info.extents.start_of(extent + 1), blocks - 1);
  };
  std::vector<std::uint64_t> starts;
  for (std::uint64_t block = 0; block < blocks; starts.clear()) {
    for (; block < blocks && starts.size() < kProbesAtOnce; block = next_after(block))
      starts.push_back(info.layout().start_of(block));
    std::vector<std::byte> bytes(starts.size());
    const ff_status status = ff_gather(&region, starts.data(), starts.size(), 1, bytes.data());
    if (status != FF_OK) return status;
  }
  return FF_OK;
}

}  // namespace ff
