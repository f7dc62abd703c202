// One table's step by the gradients of its bags. It finds out whether those take fewer bytes than
// their rows' gradients, and then packs them. See protocol/bag_gradients.h.
#pragma once

#include "cache/leases.h"
#include "client/checked_bags.h"
#include "client/write_plan.h"
#include "reading/row_parts.h"

namespace ff {

class BagStep {
 public:
  using RouteOf = absl::FunctionRef<std::uint32_t(ShardId)>;

  // The rows are distinct, and each lies within a block. Their ids and the bags' vectors must last
  // as long as this does. The routes only save bytes: the agent sends each block where it belongs.
  BagStep(const RowPart& rows, const StepTerms& terms, const ff_bags& bags,
          const LeaseTable& leases);

  // The rows' gradients, if they are to be sent instead. Otherwise null, and they are all finite.
  [[nodiscard]] const std::byte* rows_gradients() const { return rows_gradients_.get(); }

  [[nodiscard]] bool has_batch() const { return next_ != order_.size(); }
  // Plans the next batch, which is for one server, and returns its length.
  std::size_t plan_batch(const SectionHead& head, RouteOf route_of, WritePlan::OnBlock on_block);
  // The room has that length.
  void pack_batch(std::span<std::byte> room) const;

 private:
  struct Row {
    Piece piece;
    ShardId shard = 0;
    ServerId server = 0;
  };
  // A bag's vector, or else the sum of one row's.
  struct Vector {
    std::uint32_t number = 0;
    bool is_of_row = false;
  };

  void list_bags_of_rows();
  // False unless bags save bytes.
  bool choose(const RowPart& rows, const LeaseTable& leases);
  void sort_by_server();
  void sum_gradients(std::size_t first_row, std::size_t rows, std::byte* out) const;
  [[nodiscard]] std::span<const std::uint32_t> bags_of(std::uint32_t row) const {
    return std::span(row_bags_).subspan(row_starts_[row], counts_[row]);
  }

  const StepTerms terms_;
  const ff_element element_;  // Of the gradients.
  CheckedBags bags_;
  std::vector<std::uint32_t> counts_;      // For each row, how many uses it has,
  std::vector<std::uint32_t> row_starts_;  // and where their bags begin
  std::vector<std::uint32_t> row_bags_;    // in this.
  std::unique_ptr<std::byte[]> rows_gradients_;

  std::vector<Row> rows_;
  std::vector<std::uint8_t> is_alone_;
  std::vector<std::uint32_t> order_;  // Of the rows, by their servers.
  std::size_t next_ = 0;              // In that.

  // Of one batch.
  std::vector<Vector> vectors_;
  std::vector<std::uint32_t> numbers_;  // For each bag: one more than its vector's number, or 0.
  std::vector<VectorNumber> lists_;
  std::vector<std::byte> sections_;
};

}  // namespace ff
