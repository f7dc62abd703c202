#include "files/whole_regions.h"

#include <cstring>
#include <numeric>

#include "base/byte_layout.h"
#include "base/error.h"
#include "base/interrupt.h"
#include "base/parallel.h"
#include "files/keyed_files.h"

namespace ff {
namespace {

constexpr std::size_t kCopyBlocks = 256;
constexpr std::size_t kCopyBytes = kCopyBlocks * kBlockBytes;
constexpr std::uint64_t kHintedBytes = 4 * kCopyBytes;  // Ahead of the batch that is being read.
// One thread has too few writes in flight, and none while it reads the file.
constexpr std::size_t kMaxWriters = 4;
constexpr std::size_t kCoresPerWriter = 4;

std::span<std::byte> batch_buffer() {
  thread_local std::vector<std::byte> buffer(kCopyBytes);
  return buffer;
}

}  // namespace

void load_region(const fairfetch::Region& region, const ByteSource& source) {
  const ff_region_info info = region.info();
  const ByteLayout layout(region.block_bytes(), region.first_block_bytes());
  const auto load_batch = [&](std::size_t number) {
    const std::uint64_t first = number * kCopyBlocks;
    std::vector<std::uint64_t> blocks(std::min(kCopyBlocks, info.blocks - first));
    std::iota(blocks.begin(), blocks.end(), first);
    // Where the bytes of the batch's i-th block begin, while they have no padding.
    const auto place = [&](std::size_t i) {
      return std::min(layout.start_of(first + i), info.size_bytes) - layout.start_of(first);
    };
    const std::span buffer = batch_buffer().first(blocks.size() * kBlockBytes);
    source(layout.start_of(first), buffer.first(place(blocks.size())));
    for (std::size_t i = blocks.size(); i-- > 0;) {
      const std::span block = buffer.subspan(i * kBlockBytes, kBlockBytes);
      const std::size_t length = place(i + 1) - place(i);
      if (layout.is_padded()) std::memmove(block.data(), &buffer[place(i)], length);
      std::ranges::fill(block.subspan(length), std::byte{0});
    }
    region.write(blocks, buffer);
  };
  const std::size_t batches = (info.blocks + kCopyBlocks - 1) / kCopyBlocks;
  if (batches == 1) return load_batch(0);
  parallel_for(batches, std::clamp<std::size_t>(usable_cores() / kCoresPerWriter, 1, kMaxWriters),
               load_batch);
}

std::size_t head_bytes(const fairfetch::Region& region) {
  const ff_region_info info = region.info();
  return info.kind == FF_REGION_SEALED ? 0 : std::min(region.first_block_bytes(), info.size_bytes);
}

std::uint64_t unload_region(const fairfetch::Region& region,
                            const std::function<void(Bytes)>& append) {
  const auto copy = [&](std::uint64_t offset, std::size_t length) {
    const std::span bytes = batch_buffer().first(length);
    region.gather({&offset, 1}, length, bytes);
    append(bytes);
  };
  const std::size_t head = head_bytes(region);
  std::optional<std::uint64_t> index_changes;
  if (head != 0) {
    copy(0, head);
    if (keyed_block_bytes(batch_buffer().first(head)) != 0)
      index_changes = count_index_changes(region);
    region.refresh_to(UINT64_MAX);
  }
  const std::uint64_t size = region.info().size_bytes;
  for (std::uint64_t offset = head, hinted = head + kCopyBytes; offset < size;
       offset += kCopyBytes) {
    throw_if_interrupted();
    for (; hinted < size && hinted <= offset + kHintedBytes; hinted += kCopyBytes) {
      region.hint({&hinted, 1}, std::min(kCopyBytes, size - hinted));
    }
    copy(offset, std::min(kCopyBytes, size - offset));
  }
  if (index_changes && index_changes != count_index_changes(region)) {
    fail(FF_UNAVAILABLE,
         "a keyed table gained ids while it was copied, so the copy's index would not fit "
         "together: get a snapshot of it");
  }
  return size;
}

}  // namespace ff
