#include "predict/parquet_layout.h"

#include <algorithm>
#include <cstring>
#include <string_view>

namespace ff {
namespace {

constexpr std::string_view kParquetMagic = "PAR1";
constexpr std::uint32_t kMostFooterBytes = 16 << 20;

// Reads Thrift's compact protocol. After a fault it stands at the end, and gives zeros.
class ThriftReader {
 public:
  enum Type : std::uint8_t {
    kStop,
    kTrue,
    kFalse,
    kByte,
    kInt16,
    kInt32,
    kInt64,
    kDouble,
    kBinary,
    kList,
    kSet,
    kMap,
    kStruct,
    kUuid
  };

  explicit ThriftReader(Bytes bytes) : rest_(bytes) {}

  [[nodiscard]] bool has_failed() const { return has_failed_; }
  std::uint64_t integer() {
    const std::uint64_t zigzag = varint();
    return zigzag >> 1 ^ -(zigzag & 1);
  }
  // Calls take(id, type) for each field of a struct, and skips those for which that is false.
  void fields(const auto& take, int depth = 0) {
    for (std::uint64_t id = 0;;) {
      const std::uint8_t head = byte();
      if (head == kStop) return;
      id = head >> 4 != 0 ? id + (head >> 4) : integer();
      const auto type = static_cast<Type>(head & 15);
      if (type != kTrue && type != kFalse && !take(id, type)) skip(type, depth);
    }
  }
  // Calls take(index, type) for each element of a list, which it must read.
  void elements(const auto& take) {
    const std::uint8_t head = byte();
    const std::uint64_t count = head >> 4 == 15 ? varint() : head >> 4;
    for (std::uint64_t index = 0; index < count && !has_failed_; ++index)
      take(static_cast<std::uint32_t>(index), static_cast<Type>(head & 15));
  }

 private:
  static constexpr int kMostDepth = 16;

  void drop(std::uint64_t bytes) {
    has_failed_ |= bytes > rest_.size();
    rest_ = rest_.subspan(std::min(bytes, rest_.size()));
  }
  std::uint8_t byte() {
    const auto first = static_cast<std::uint8_t>(rest_.empty() ? std::byte{} : rest_.front());
    drop(1);
    return first;
  }
  std::uint64_t varint() {
    std::uint64_t value = 0;
    for (int shift = 0; shift < 64; shift += 7) {
      const std::uint64_t next = byte();
      value |= (next & 127) << shift;
      if (next < 128) break;
    }
    return value;
  }
  // Each value takes a byte at least, so no count can make it last longer than the footer does.
  void skip(Type type, int depth) {
    switch (depth < kMostDepth ? type : kStop) {
      case kTrue:
      case kFalse:
      case kByte:
        return drop(1);
      case kInt16:
      case kInt32:
      case kInt64:
        return void(varint());
      case kDouble:
        return drop(8);
      case kUuid:
        return drop(16);
      case kBinary:
        return drop(varint());
      case kList:
      case kSet:
        return elements([&](std::uint32_t /*index*/, Type each) { skip(each, depth + 1); });
      case kStruct:
        return fields([](std::uint64_t /*id*/, Type /*type*/) { return false; }, depth + 1);
      default:  // A footer has no maps.
        return drop(UINT64_MAX);
    }
  }

  Bytes rest_;
  bool has_failed_ = false;
};

// Calls take(index) for each struct in this list among a struct's fields.
void for_each_struct(ThriftReader& reader, std::uint64_t list_id, const auto& take) {
  reader.fields([&](std::uint64_t id, ThriftReader::Type type) {
    if (id != list_id || type != ThriftReader::kList) return false;
    reader.elements([&](std::uint32_t index, ThriftReader::Type /*type*/) { take(index); });
    return true;
  });
}

// The ids are those of parquet.thrift. A chunk that is encrypted comes out empty.
ColumnChunk read_chunk(ThriftReader& reader) {
  constexpr std::uint64_t kMetaData = 3;
  constexpr std::uint64_t kTotalCompressedSize = 7;
  constexpr std::uint64_t kDataPageOffset = 9;
  constexpr std::uint64_t kDictionaryPageOffset = 11;
  std::uint64_t bytes = 0;
  std::uint64_t data = 0;
  std::uint64_t dictionary = 0;
  const auto take_number = [&](std::uint64_t id, ThriftReader::Type type) {
    if (type != ThriftReader::kInt64) return false;
    const std::uint64_t number = reader.integer();
    if (id == kTotalCompressedSize) bytes = number;
    if (id == kDataPageOffset) data = number;
    if (id == kDictionaryPageOffset) dictionary = number;
    return true;
  };
  reader.fields([&](std::uint64_t id, ThriftReader::Type type) {
    if (id != kMetaData || type != ThriftReader::kStruct) return false;
    reader.fields(take_number);
    return true;
  });
  // Writers give 0 for a page that isn't there.
  const std::uint64_t begin =
      dictionary != 0 && (data == 0 || dictionary < data) ? dictionary : data;
  return {begin, begin + bytes};
}

}  // namespace

std::optional<std::uint64_t> ParquetLayout::find_footer(Bytes trailer, std::uint64_t file_bytes) {
  std::uint32_t bytes = 0;
  std::memcpy(&bytes, trailer.data(), sizeof bytes);
  const bool has_magic =
      std::memcmp(&trailer[sizeof bytes], kParquetMagic.data(), kParquetMagic.size()) == 0;
  if (!has_magic || bytes == 0 || bytes > kMostFooterBytes || bytes + kTrailerBytes > file_bytes)
    return std::nullopt;
  return file_bytes - kTrailerBytes - bytes;
}

std::optional<ParquetLayout> ParquetLayout::parse(Bytes footer, std::uint64_t footer_begin) {
  constexpr std::uint64_t kRowGroups = 4;
  constexpr std::uint64_t kColumns = 1;
  ParquetLayout layout;
  layout.footer_begin_ = footer_begin;
  ThriftReader reader(footer);
  bool is_in_order = true;
  ColumnChunk last;
  for_each_struct(reader, kRowGroups, [&](std::uint32_t group) {
    for_each_struct(reader, kColumns, [&](std::uint32_t column) {
      const ColumnChunk chunk = read_chunk(reader);
      if (chunk.begin == chunk.end) return;
      is_in_order &= last.end <= chunk.begin && chunk.begin < chunk.end &&
                     chunk.end <= footer_begin && last.group <= group;
      last = {chunk.begin, chunk.end, group, column};
      if (is_in_order) layout.chunks_.push_back(last);
    });
  });
  if (reader.has_failed() || !is_in_order || layout.chunks_.empty()) return std::nullopt;
  layout.chunks_.shrink_to_fit();
  return layout;
}

std::span<const ColumnChunk> ParquetLayout::chunks_in(std::uint64_t begin,
                                                      std::uint64_t end) const {
  const auto first = std::ranges::upper_bound(chunks_, begin, {}, &ColumnChunk::end);
  return {first, std::ranges::lower_bound(first, chunks_.end(), end, {}, &ColumnChunk::begin)};
}

std::span<const ColumnChunk> ParquetLayout::chunks_of(std::uint32_t group) const {
  const auto first = std::ranges::lower_bound(chunks_, group, {}, &ColumnChunk::group);
  return {first, std::ranges::upper_bound(first, chunks_.end(), group, {}, &ColumnChunk::group)};
}

}  // namespace ff
