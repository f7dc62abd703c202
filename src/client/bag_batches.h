// Packs the steps of many tables into batches with vectors, each for one server.
//
// Every batch costs its server, and each of that server's backups, a wake-up and some sends. So
// short tables share one.
#pragma once

#include <deque>

#include "client/bag_step.h"
#include "client/write_plan.h"

namespace ff {

class BagBatches {
 public:
  using RouteOf = absl::FunctionRef<std::uint32_t(ShardId)>;

  // Shorter gradients save too little beside their patches' heads.
  static constexpr std::size_t kLeastVectorBytes = 32;
  // So many of one table's fit any batch that the table begins in.
  static constexpr std::size_t kUnbrokenVectorBytes = kMostBagBatchBytes / 2;

  // The step has shares, and lasts until they have been packed.
  void add(std::uint32_t source, const SectionHead& head, const BagStep& step);

  // Of all the batches so far.
  [[nodiscard]] std::size_t likely_bytes() const { return likely_bytes_; }
  [[nodiscard]] bool has_batch() const { return !queues_.empty(); }
  [[nodiscard]] std::uint32_t next_source() {
    return tables_[next_queue()->second.rests[0].table].source;
  }
  [[nodiscard]] ServerId next_server() { return next_queue()->second.server; }
  // Plans the next batch, and returns its length. A few servers at a time take turns.
  std::size_t plan_batch(RouteOf route_of, WritePlan::OnBlock on_block);
  // The room has that length.
  void pack_batch(std::span<std::byte> room) const;

 private:
  struct Table {
    std::uint32_t source = 0;
    const BagStep* step = nullptr;
  };
  // What is left of one table's rows at one server.
  struct Rest {
    std::uint32_t table = 0;
    std::span<const BagStep::Row> rows;
  };
  struct Queue {
    ServerId server = kNoServer;
    std::deque<Rest> rests;
  };
  // Each step has them in another order, so that trainers don't crowd the same few servers.
  using Queues = std::map<std::uint64_t, Queue>;
  // A bag's vector, or else the sum of one row's.
  struct Vector {
    const BagStep* step = nullptr;
    std::uint32_t number = 0;
    bool is_of_row = false;
  };

  Queues::iterator next_queue();
  [[nodiscard]] std::size_t planned_bytes() const;
  // Whether the batch should have it too.
  [[nodiscard]] bool may_join(const Rest& rest) const;
  // Takes as many of the rows as fit.
  void take(Rest& rest, WritePlan& plan, RouteOf route_of);

  std::vector<Table> tables_;
  std::vector<SectionHead> heads_;  // For each of those.
  Queues queues_;
  std::size_t likely_bytes_ = 0;
  std::uint64_t seed_ = 0;
  std::uint64_t last_queue_ = 0;

  // Of one batch.
  std::size_t vector_bytes_ = 0;
  std::vector<Vector> vectors_;
  std::vector<std::uint32_t> numbers_;  // For each bag: one more than its vector's number, or 0.
  std::unique_ptr<VectorNumber[]> lists_;
  std::size_t listed_ = 0;
  std::size_t rows_ = 0;
  std::size_t runs_ = 0;                 // Of one table's rows on one route.
  std::vector<WritePlan::Pile*> piles_;  // By shard.
  std::unique_ptr<std::byte[]> sections_;
  std::size_t sections_bytes_ = 0;
};

}  // namespace ff
