// The parts of a call on rows, with the numbers of their rows in place of keys.
#pragma once

#include <absl/container/inlined_vector.h>

#include "client/keyed/search.h"
#include "client/keyed/table.h"

namespace ff::keyed {

class Numbering {
 public:
  using Parts = absl::InlinedVector<ff_rows, 2>;
  // What a part wants of its keys.
  enum class Need : std::uint8_t {
    kValues,
    kPresence,  // To know which are listed.
    kRows,      // To have all listed. If the table can't be written, as kValues.
  };

  // It has only the numbers that the process knows. The keys must outlast it.
  Numbering(std::span<const ff_rows> given, absl::FunctionRef<Need(std::size_t)> need_of);
  Numbering(const Numbering&) = delete;
  Numbering& operator=(const Numbering&) = delete;

  [[nodiscard]] bool is_complete() const { return is_complete_; }
  // Asks the indexes for the rest.
  void complete();
  // False if a restore may have come since the numbers were found.
  [[nodiscard]] bool still_holds() const;
  // The same, but it also sees a restore that has brought back lost blocks.
  [[nodiscard]] bool still_holds_after_reading() const;
  // And one that has only forgotten keys.
  [[nodiscard]] bool still_holds_for_writes();

  [[nodiscard]] const Parts& parts() const { return parts_; }

  // These have the number of a row that is cheap to read, and has a state of zeros.
  struct Missing {
    std::size_t part = 0;
    std::size_t at = 0;
  };
  [[nodiscard]] std::span<const Missing> missing() const { return missing_; }
  void fill_initial(Missing key, std::byte* row) const;
  // After the parts have been read.
  void fill_missing() const;

 private:
  struct Keyed {
    std::size_t part = 0;
    Need need = Need::kValues;
    Table* table = nullptr;
    std::span<const Key> keys;
    std::uint64_t* numbers = nullptr;
    Knowledge* knowledge = nullptr;
    bool knows_all = false;

    [[nodiscard]] bool trusts_knowledge() const {
      return need == Need::kValues || !Header::is_unsettled(knowledge->era);
    }
  };

  void recall();
  void read_eras();
  bool search();
  void take_results(const Keyed& part, const Search& search);

  Parts parts_;
  absl::InlinedVector<Keyed, 2> keyed_;
  std::array<std::uint64_t, 64> few_numbers_;
  std::unique_ptr<std::uint64_t[]> many_numbers_;
  std::vector<Missing> missing_;
  bool is_complete_ = false;
};

}  // namespace ff::keyed
