// What a handle has found out about its region as a Parquet file.
#pragma once

#include <atomic>
#include <memory>

#include "predict/parquet_layout.h"

namespace ff {

// Thread-safe, and with no lock that a fork could find held.
class ParquetFooter {
 public:
  static constexpr std::uint64_t kUnknown = UINT64_MAX;

  ParquetFooter() = default;
  ParquetFooter(const ParquetFooter&) = delete;
  ParquetFooter& operator=(const ParquetFooter&) = delete;
  ~ParquetFooter();

  // Null until it has been parsed, and for any other file.
  [[nodiscard]] const ParquetLayout* layout() const { return layout_; }
  // Whether it has been parsed, or never will be.
  [[nodiscard]] bool is_settled() const { return is_settled_; }
  [[nodiscard]] std::uint64_t begin() const { return begin_; }

  void take_trailer(Bytes trailer, std::uint64_t file_bytes);
  void take_footer(Bytes footer);
  // True once for the trailer, and once for the footer.
  bool may_ask() { return !has_asked_.exchange(true); }

 private:
  std::atomic<std::uint64_t> begin_ = kUnknown;
  std::atomic<bool> has_asked_ = false;
  std::atomic<bool> is_settled_ = false;
  std::atomic<const ParquetLayout*> layout_ = nullptr;  // It owns that.
};

}  // namespace ff
