// What a reading does with the rows that it finds or fetches.
#pragma once

#include "cache/row_reader.h"
#include "reading/fetch.h"
#include "reading/misses.h"

namespace ff {

// It is called for a batch of rows at a time. SinkOf makes one.
class RowSink {
 public:
  virtual void take_hits(const RowLookup& lookup, std::span<const Piece> pieces,
                         const RowPlace* places, const Excerpt* excerpts) = 0;
  virtual void take_answers(const Delivery& delivery, Misses& misses) = 0;
  virtual bool repeat(std::uint64_t from, std::uint64_t to, std::size_t size) = 0;
  // Whether places are addresses, to which rows are simply copied.
  [[nodiscard]] virtual bool is_memory() const { return false; }

 protected:
  ~RowSink() = default;
};

struct CopyRows;

// `Use` is called as use(place, bytes, size), in no order. A hit may prove to be torn or stale, and
// is then given again, so the last call for a place is the one that counts. Its
// repeat(from, to, size) gives one place what another was given, or returns false if it can't. Its
// expect(place, size) says what comes soon.
template <typename Use>
class SinkOf final : public RowSink {
 public:
  explicit SinkOf(Use use = {}) : use_(std::move(use)) {}

  void take_hits(const RowLookup& lookup, std::span<const Piece> pieces, const RowPlace* places,
                 const Excerpt* excerpts) override {
    lookup.read(pieces, places, [&](std::size_t index, const std::byte* bytes) {
      const Excerpt excerpt = excerpts[index];
      use_(excerpt.at, bytes + excerpt.skip, excerpt.size);
    });
  }
  void take_answers(const Delivery& delivery, Misses& misses) override {
    const std::byte* bytes = delivery.bytes;
    for (std::size_t index = 0; index < delivery.tags.size(); ++index) {
      if (index + kLookAhead < delivery.tags.size()) {
        const Misses::Miss& soon = misses[delivery.tags[index + kLookAhead]];
        use_.expect(soon.at, soon.size);
      }
      misses.deliver(delivery.tags[index], bytes, use_);
      bytes += delivery.pieces[index].length;
    }
  }
  bool repeat(std::uint64_t from, std::uint64_t to, std::size_t size) override {
    return use_.repeat(from, to, size);
  }
  [[nodiscard]] bool is_memory() const override { return std::is_same_v<Use, CopyRows>; }

 private:
  static constexpr std::size_t kLookAhead = 8;

  Use use_;
};

// Places are addresses.
struct CopyRows {
  static std::uint64_t place_of(void* address) { return reinterpret_cast<std::uintptr_t>(address); }
  static std::byte* address_of(std::uint64_t place) { return std::bit_cast<std::byte*>(place); }

  void operator()(std::uint64_t place, const std::byte* bytes, std::size_t size) const {
    std::memcpy(address_of(place), bytes, size);
  }
  static void expect(std::uint64_t place, std::size_t size) {
    expect_bytes({address_of(place), size});
  }
  static bool repeat(std::uint64_t from, std::uint64_t to, std::size_t size) {
    std::memmove(address_of(to), address_of(from), size);
    return true;
  }
};

}  // namespace ff
