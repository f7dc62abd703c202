// Finds a Parquet file's column chunks in its footer, which is in Thrift's compact protocol. They
// only guide reading ahead, so a wrong answer costs time and nothing else.
#include <fairfetch/fairfetch.h>

#include <algorithm>
#include <cstdint>
#include <span>
#include <stdexcept>
#include <utility>

namespace {

class Thrift {
 public:
  explicit Thrift(std::span<const std::uint8_t> bytes) : rest_(bytes) {}

  std::int64_t integer() {
    const std::uint64_t folded = varint();
    return static_cast<std::int64_t>(folded >> 1 ^ -(folded & 1));
  }
  // Of a struct. `read(id)` reads a field's value, or returns false to have it skipped.
  template <typename Read>
  void fields(const Read& read) {
    std::uint64_t id = 0;
    while (const unsigned head = byte()) {
      id = head >> 4 != 0 ? id + (head >> 4) : integer();
      if (const unsigned type = head & 15; type > kFalse && !read(id)) skip(type);
    }
  }
  // Of a list. Calls `read(type)` for each.
  template <typename Read>
  void elements(const Read& read) {
    const unsigned head = byte();
    for (auto left = head >> 4 == 15 ? varint() : head >> 4; left > 0; --left) read(head & 15);
  }

 private:
  enum Type : std::uint8_t { kFalse = 2, kByte, kI64 = 6, kDouble, kBinary, kList, kStruct = 12 };
  static constexpr int kMostDepth = 32;

  std::span<const std::uint8_t> take(std::uint64_t count) {
    if (count > rest_.size()) throw std::out_of_range("the footer is cut short");
    return std::exchange(rest_, rest_.subspan(count));
  }
  unsigned byte() { return take(1)[0]; }
  std::uint64_t varint() {
    std::uint64_t value = 0;
    for (unsigned shift = 0, part = 128; part >= 128; shift += 7) {
      part = byte();
      value |= std::uint64_t{part & 127} << (shift & 63);
    }
    return value;
  }
  void skip(unsigned type) {
    if (++depth_ > kMostDepth) throw std::out_of_range("the footer is nested too deeply");
    if (type <= kByte || type == kDouble) {
      take(type == kDouble ? 8 : 1);
    } else if (type <= kI64) {
      varint();
    } else if (type == kBinary) {
      take(varint());
    } else if (type == kList) {
      elements([&](unsigned each) { skip(each); });
    } else if (type == kStruct) {
      fields([](std::uint64_t /*id*/) { return false; });
    } else {
      throw std::out_of_range("Parquet has no such type");
    }
    --depth_;
  }

  std::span<const std::uint8_t> rest_;
  int depth_ = 0;
};

struct Chunk {
  std::int64_t start = 0;
  std::int64_t bytes = 0;
};

// The numbers of fields in parquet.thrift.
enum Field : std::uint8_t {
  kRowGroups = 4,
  kColumns = 1,
  kMetaData = 3,
  kCompressedSize = 7,
  kDataPageOffset = 9,
  kDictionaryPageOffset = 11,
};

template <typename Read>
void read_field(Thrift& thrift, Field wanted, const Read& read) {
  thrift.fields([&](std::uint64_t id) {
    if (id == wanted) read();
    return id == wanted;
  });
}

template <typename Read>
void read_list(Thrift& thrift, Field wanted, const Read& read) {
  read_field(thrift, wanted, [&] { thrift.elements([&](unsigned /*type*/) { read(); }); });
}

Chunk read_chunk(Thrift& thrift) {
  Chunk chunk;
  read_field(thrift, kMetaData, [&] {
    thrift.fields([&](std::uint64_t id) {
      if (id != kCompressedSize && id != kDataPageOffset && id != kDictionaryPageOffset)
        return false;
      const std::int64_t value = thrift.integer();
      if (id == kCompressedSize) {
        chunk.bytes = value;
      } else if (value > 0 && (chunk.start == 0 || value < chunk.start)) {
        chunk.start = value;
      }
      return true;
    });
  });
  return chunk;
}

}  // namespace

// Gives the chunks, row group by row group, and returns how many. 0 if the footer makes no sense,
// or has more than `room`.
extern "C" FF_API std::size_t parquet_chunks(const std::uint8_t* footer, std::size_t bytes,
                                             Chunk* chunks, std::size_t room,
                                             std::size_t* row_groups) try {
  Thrift thrift({footer, bytes});
  std::size_t count = 0;
  read_list(thrift, kRowGroups, [&] {
    ++*row_groups;
    read_list(thrift, kColumns, [&] {
      if (count == room) throw std::out_of_range("too many chunks");
      chunks[count++] = read_chunk(thrift);
    });
  });
  return count;
} catch (const std::out_of_range&) {
  return 0;
}
