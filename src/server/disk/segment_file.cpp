#include "server/disk/segment_file.h"

#include <fmt/core.h>

#include <charconv>
#include <cstring>

namespace ff {
namespace {

constexpr std::uint32_t kMagic = 0x67736666;  // "ffsg"
constexpr std::uint32_t kFormat = 1;

using Head = std::array<std::uint32_t, 10>;
constexpr std::size_t kBlocksWord = 8;

struct Entry {
  std::uint32_t block = 0;
  std::uint32_t crc = 0;
  std::uint64_t epoch = 0;
  std::uint64_t sequence = 0;
};

constexpr std::size_t entry_offset(std::size_t place) {
  return sizeof(Head) + place * sizeof(Entry);
}

}  // namespace

std::string name_of(std::uint64_t cluster_id, const Segment& segment) {
  return fmt::format("{:x}-{:x}-{:x}-{:x}-{:x}-{:x}", cluster_id, segment.region, segment.key,
                     segment.first, segment.last, segment.shard);
}

std::optional<Segment> segment_named(std::uint64_t cluster_id, const std::string& name) {
  Segment segment;
  std::size_t at = 0;
  const auto read = [&](auto& number) {
    at = name.find('-', at) + 1;
    std::from_chars(name.data() + at, name.data() + name.size(), number, 16);
  };
  std::apply([&](auto&... numbers) { (read(numbers), ...); }, segment.fields());
  return name_of(cluster_id, segment) == name ? std::optional(segment) : std::nullopt;
}

std::optional<SegmentFile> SegmentFile::open(const Segment& segment, std::size_t block_bytes,
                                             FileBytes bytes) {
  if (bytes.size() < sizeof(Head)) return std::nullopt;
  const auto head = read_head<Head>(bytes.span());
  SegmentFile file(segment, block_bytes, head[kBlocksWord]);
  file.bytes_ = std::move(bytes);
  if (file.bytes_.size() != file.offset_of(file.blocks_) || file.head() != head) {
    return std::nullopt;
  }
  return file;
}

std::optional<SegmentFile> SegmentFile::begin(const Segment& segment, std::size_t block_bytes,
                                              std::size_t blocks) {
  SegmentFile file(segment, block_bytes, blocks);
  file.bytes_ = FileBytes(file.offset_of(blocks));
  if (file.bytes_.size() == 0) return std::nullopt;
  std::ranges::fill(file.bytes_.span().first(file.offset_of(0)), std::byte{});
  return file;
}

void SegmentFile::put(std::size_t place, const BlockCopy& block) {
  const Entry entry{block.key.block, block.crc, block.version.epoch, block.version.sequence};
  std::memcpy(&bytes_.span()[entry_offset(place)], &entry, sizeof entry);
  std::copy_n(block.data.data(), block.data.size(), &bytes_.span()[offset_of(place)]);
}

void SegmentFile::finish() { std::memcpy(bytes_.span().data(), head().data(), sizeof(Head)); }

BlockCopy SegmentFile::at(std::size_t place) const {
  const auto entry = read_head<Entry>(bytes_.span().subspan(entry_offset(place)));
  return {.key = {segment_.region, entry.block},
          .version = {static_cast<Epoch>(entry.epoch), entry.sequence},
          .crc = entry.crc,
          .data = bytes_.span().subspan(offset_of(place), block_bytes_)};
}

std::size_t SegmentFile::offset_of(std::size_t place) const {
  return ((entry_offset(blocks_) + block_bytes_ - 1) / block_bytes_ + place) * block_bytes_;
}

Head SegmentFile::head() const {
  Head head{kMagic,
            kFormat,
            segment_.region,
            segment_.key,
            segment_.first,
            segment_.last,
            segment_.shard,
            static_cast<std::uint32_t>(block_bytes_),
            static_cast<std::uint32_t>(blocks_)};
  head.back() = extend_checksum(extend_checksum(0, std::as_bytes(std::span(head))),
                                bytes_.span().subspan(sizeof head, blocks_ * sizeof(Entry)));
  return head;
}

}  // namespace ff
