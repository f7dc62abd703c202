// One table's step by the gradients of its bags. It finds out which rows share their bags' vectors,
// and how many bytes that saves. See protocol/bag_gradients.h.
#pragma once

#include "cache/leases.h"
#include "client/checked_bags.h"
#include "protocol/step_terms.h"
#include "reading/row_parts.h"

namespace ff {

class BagStep {
 public:
  struct Row {
    Piece piece;
    std::uint32_t number = 0;  // Among the step's ids.
    ShardId shard = 0;
    bool is_alone = false;  // It has a vector of its own.
  };
  // The rows that one server has, which as a rule are in the order of their first bags.
  struct Share {
    ServerId server = 0;
    std::span<const Row> rows;
  };

  // The rows are distinct, and each lies within a block. Their ids and the bags' vectors must last
  // as long as this does.
  BagStep(const RowPart& rows, const StepTerms& terms, const ff_bags& bags);

  // Divides the rows among the servers, if vectors save bytes over all these steps. The routes only
  // save bytes: the agent sends each block where it belongs.
  static void plan(std::span<BagStep* const> steps, const LeaseTable& leases);
  // If there are none, the rows' gradients are to be sent. Otherwise those are all finite.
  [[nodiscard]] std::span<const Share> shares() const { return shares_; }
  const std::byte* rows_gradients();

  [[nodiscard]] std::size_t row_count() const { return counts_.size(); }
  [[nodiscard]] std::size_t bag_count() const { return bags_.lists().bags; }
  [[nodiscard]] std::size_t vector_bytes() const { return terms_.input_bytes(); }
  [[nodiscard]] const std::byte* vector_of_bag(std::uint32_t bag) const {
    return bags_.vectors()[bag];
  }
  [[nodiscard]] std::span<const std::uint32_t> bags_of(std::uint32_t row) const {
    return std::span(row_bags_).subspan(row_starts_[row], counts_[row]);
  }
  void sum_gradients(std::size_t first_row, std::size_t rows, std::byte* out) const;

 private:
  void list_bags_of_rows();
  [[nodiscard]] bool has_long_bags() const { return bags_.lists().has_long_bags(); }
  // Sets the shares, unless vectors can't be sent. Returns the bytes that the gradients then take.
  std::size_t divide(const LeaseTable& leases);
  // Marks the rows that go alone, and returns how many vectors the others need.
  std::size_t cover(std::span<const ServerId> servers, std::span<std::uint8_t> is_alone) const;

  const RowPart ranges_;
  const StepTerms terms_;
  const ff_element element_;  // Of the gradients.
  CheckedBags bags_;
  std::vector<std::uint32_t> counts_;      // For each row, how many uses it has,
  std::vector<std::uint32_t> row_starts_;  // and where their bags begin
  std::vector<std::uint32_t> row_bags_;    // in this.
  std::unique_ptr<std::byte[]> rows_gradients_;
  std::vector<Row> rows_;  // By server.
  std::vector<Share> shares_;
};

}  // namespace ff
