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

bool passes(const BlockCopy& copy) { return checksum(copy.key, copy.data) == copy.crc; }

// Of a head whose last word is 0, and of the entries that it counts.
std::uint32_t checksum_of(const Head& head, Bytes file) {
  return extend_checksum(extend_checksum(0, std::as_bytes(std::span(head))),
                         file.subspan(sizeof head, head[kBlocksWord] * sizeof(Entry)));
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

SegmentFile SegmentFile::open(const Segment& segment, std::size_t block_bytes, FileBytes bytes) {
  const Head head = bytes.size() < sizeof(Head) ? Head{} : read_head<Head>(bytes.span());
  SegmentFile file(segment, block_bytes, head[kBlocksWord]);
  file.bytes_ = std::move(bytes);
  file.has_head_ = file.bytes_.size() >= entry_offset(file.blocks_) && file.head() == head;
  const std::size_t size = file.offset_of(file.blocks_);
  if (file.has_head_ && file.bytes_.size() != size) {
    const FileBytes resized(size);
    std::ranges::fill(resized.span(), std::byte{});
    std::copy_n(file.bytes_.span().data(), std::min(file.bytes_.size(), resized.size()),
                resized.span().data());
    file.bytes_ = resized;
    file.has_head_ = resized.size() == size;
  }
  if (!file.has_head_) file.blocks_ = 0;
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

// Too low a number would make written blocks read as zeros. The entry after the last would then
// show where there should be padding.
std::optional<std::size_t> SegmentFile::likely_blocks() const {
  const Bytes bytes = bytes_.span();
  if (bytes.size() < sizeof(Head)) return std::nullopt;
  Head found = read_head<Head>(bytes);
  const std::uint32_t sum = std::exchange(found.back(), 0);
  const std::size_t counted = found[kBlocksWord];
  const bool is_of_another = found.front() == kMagic && entry_offset(counted) <= bytes.size() &&
                             checksum_of(found, bytes) == sum;
  if (is_of_another) return std::nullopt;
  for (const std::size_t blocks : {blocks_in(bytes.size(), block_bytes_), counted}) {
    SegmentFile guess(segment_, block_bytes_, blocks);
    guess.bytes_ = bytes_;
    const bool fits = blocks == counted ? guess.offset_of(0) <= bytes.size() &&
                                              guess.offset_of(blocks) >= bytes.size()
                                        : guess.offset_of(blocks) == bytes.size();
    if (!fits || blocks > std::size_t{segment_.last} - segment_.first + 1) continue;
    const Bytes padding = bytes.first(guess.offset_of(0)).subspan(entry_offset(blocks));
    if (std::ranges::count(padding, std::byte{}) != std::ssize(padding)) continue;
    // A page of zeros is no proof of an empty segment.
    Head own = guess.head();
    if (blocks != 0 || std::exchange(own.back(), 0) == sum || own == found) return blocks;
  }
  return std::nullopt;
}

bool SegmentFile::take(std::size_t place, const SegmentFile& copy,
                       std::span<const SegmentFile> copies, Version version) {
  if (copy.bytes_.size() < entry_offset(place + 1)) return false;
  const auto entry = read_head<Entry>(copy.bytes_.span().subspan(entry_offset(place)));
  if (entry.block < segment_.first || entry.block > segment_.last) return false;
  return std::ranges::any_of(copies, [&](const SegmentFile& other) {
    if (other.bytes_.size() < offset_of(place + 1)) return false;
    const BlockCopy block{.key = {segment_.region, entry.block},
                          .version = version,
                          .crc = entry.crc,
                          .data = other.bytes_.span().subspan(offset_of(place), block_bytes_)};
    if (!passes(block)) return false;
    put(place, block);
    return true;
  });
}

std::optional<SegmentFile> SegmentFile::rebuild(std::span<const SegmentFile> copies,
                                                Version version) {
  std::optional<std::size_t> blocks;
  for (const SegmentFile& copy : copies) blocks = std::max(blocks, copy.likely_blocks());
  if (!blocks) return std::nullopt;
  std::optional file = begin(copies[0].segment_, copies[0].block_bytes_, *blocks);
  if (!file) return std::nullopt;
  SegmentFile& made = *file;
  const std::vector<std::byte> zeros(made.block_bytes_);
  const BlockKey first{made.segment_.region, made.segment_.first};
  const BlockCopy damaged{.key = first, .crc = ~checksum(first, zeros), .data = zeros};
  for (std::size_t place = 0; place < made.blocks_; ++place) {
    const auto gives = [&](const SegmentFile& copy) {
      return made.take(place, copy, copies, version);
    };
    if (std::ranges::none_of(copies, gives)) made.put(place, damaged);
  }
  made.finish();
  return file;
}

void SegmentFile::put(std::size_t place, const BlockCopy& block) {
  const Entry entry{block.key.block, block.crc, block.version.epoch, block.version.sequence};
  std::memcpy(&bytes_.span()[entry_offset(place)], &entry, sizeof entry);
  std::memcpy(&bytes_.span()[offset_of(place)], block.data.data(), block.data.size());
}

bool SegmentFile::repair(std::size_t place, const SegmentFile& other) {
  BlockCopy block = at(place);
  if (place < other.blocks() && other.at(place).key == block.key) {
    block = other.at(place);
  } else if (offset_of(place + 1) <= other.bytes_.size()) {
    // A file with no head is laid out as this one is, whose checksum then judges its bytes.
    block.data = other.bytes_.span().subspan(offset_of(place), block_bytes_);
  }
  if (!passes(block)) return false;
  put(place, block);
  return true;
}

void SegmentFile::finish() { std::memcpy(bytes_.span().data(), head().data(), sizeof(Head)); }

BlockCopy SegmentFile::at(std::size_t place) const {
  const auto entry = read_head<Entry>(bytes_.span().subspan(entry_offset(place)));
  return {.key = {segment_.region, entry.block},
          .version = {static_cast<Epoch>(entry.epoch), entry.sequence},
          .crc = entry.crc,
          .data = bytes_.span().subspan(offset_of(place), block_bytes_)};
}

bool SegmentFile::is_sound(std::size_t place) const { return passes(at(place)); }

bool SegmentFile::is_sound() const {
  for (std::size_t place = 0; place < blocks_; ++place) {
    if (!is_sound(place)) return false;
  }
  return has_head_;
}

std::size_t SegmentFile::blocks_in(std::uint64_t file_bytes, std::size_t block_bytes) {
  return file_bytes < sizeof(Head) ? 0
                                   : (file_bytes - sizeof(Head)) / (sizeof(Entry) + block_bytes);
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
  head.back() = checksum_of(head, bytes_.span());
  return head;
}

}  // namespace ff
