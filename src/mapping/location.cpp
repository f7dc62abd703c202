#include "mapping/location.h"

#include <vector>

#include "client/c_api.h"

namespace ff::paging {
namespace {

// Of a padded region's page. The last one ends with the region.
std::size_t bytes_in(const Location& page) {
  const std::uint64_t size_bytes = page.region->handle->size_bytes;
  return std::min<std::uint64_t>(kBlockBytes,
                                 size_bytes - std::min(size_bytes, page.block * kBlockBytes));
}

// `stored` holds the page's blocks, back to back.
void drop_padding(const Location& page, const std::byte* stored, std::byte* content) {
  std::byte* const end = content + kBlockBytes;
  page.region->handle->layout.for_each_part(
      page.block * kBlockBytes, bytes_in(page),
      [&](std::uint64_t /*block*/, std::size_t offset, std::size_t length) {
        content = std::copy_n(stored + offset, length, content);
        stored += kBlockBytes;
      });
  std::fill(content, end, std::byte{0});
}

}  // namespace

bool Location::is_padded() const { return region->handle->layout.is_padded(); }

Location::Blocks Location::blocks() const {
  if (!is_padded()) return {block};
  Blocks found;
  region->handle->layout.for_each_part(block * kBlockBytes, bytes_in(*this),
                                       [&](std::uint64_t each, std::size_t /*offset*/,
                                           std::size_t /*length*/) { found.push_back(each); });
  return found;
}

bool Location::peek(std::byte* content) const {
  if (!is_padded()) return ff_peek(region, block, content) == FF_OK;
  const Blocks wanted = blocks();
  std::vector<std::byte> stored(content != nullptr ? wanted.size() * kBlockBytes : 0);
  for (std::size_t at = 0; at < wanted.size(); ++at) {
    std::byte* const place = content != nullptr ? &stored[at * kBlockBytes] : nullptr;
    if (ff_peek(region, wanted[at], place) != FF_OK) return false;
  }
  if (content != nullptr) drop_padding(*this, stored.data(), content);
  return true;
}

void Location::read(std::byte* content) const {
  if (!is_padded()) return fairfetch::check(ff_read(region, block, content));
  const Blocks wanted = blocks();
  std::vector<std::byte> stored(wanted.size() * kBlockBytes);
  fairfetch::check(ff_read_batch(region, wanted.data(), wanted.size(), stored.data()));
  drop_padding(*this, stored.data(), content);
}

void Location::touch() const {
  for (const std::uint64_t each : blocks()) ff_touch(region, each);
}

void Location::pass() const {
  for (const std::uint64_t each : blocks()) ff_pass(region, each);
}

}  // namespace ff::paging
