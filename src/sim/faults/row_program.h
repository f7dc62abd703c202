// A program that updates and reads rows, in batches. A row is a whole block here, with cells.
#pragma once

#include "sim/batches.h"
#include "sim/faults/stage.h"
#include "sim/library.h"

namespace ff::sim {

class RowProgram final : public JobPort {
 public:
  RowProgram(Stage& stage, NodeHost& node, std::uint64_t seed);

  [[nodiscard]] Nanos next_due() const;
  void advance(Nanos now);
  void complete(std::uint64_t token, ff_status status, Bytes data) override;

  // No more operations begin, but for audits.
  void wind_down() { is_winding_down_ = true; }
  // Reads every row that has had a writer.
  void audit() { unaudited_rows_ = stage_.rows->used_rows(); }
  [[nodiscard]] bool is_idle() const;

 private:
  static constexpr std::size_t kBatch = 4;

  struct Job {
    Job(NodeHost& node, std::size_t cache_blocks, JobPort& port)
        : attachment(node, 1, cache_blocks, FF_PREFETCH_OFF, port), library(node, attachment) {}

    Attachment attachment;
    Library library;
  };
  struct Wanted {
    RegionId region;
    Piece piece;
  };
  struct Thread {
    enum class State : std::uint8_t { kThinking, kPieces, kBlock, kUpdate };

    BandWriter writer;
    Batches batches;
    State state = State::kThinking;
    Nanos due = 0;
    std::shared_ptr<Job> job;
    HistoryEntry operation;  // With the key of the first block.
    std::vector<Wanted> pieces;
    std::array<std::byte, kBatch * kShortBlockBytes> bytes{};
  };

  void step(Thread& thread, Nanos now);
  void choose(Thread& thread, Nanos now);
  bool reattach();
  const RegionInfo& pick_region(Attachment& attachment);
  void read_pieces(Thread& thread);
  void update(Thread& thread);
  void read_block(Thread& thread, std::uint32_t row);
  void note_pieces(Thread& thread);
  Operation operation_of(Thread& thread, Thread::State state);
  void think(Thread& thread);
  std::uint32_t pick_row();

  Stage& stage_;
  NodeHost& node_;
  Random random_;
  std::shared_ptr<Job> job_;
  std::vector<Thread> threads_;
  std::uint32_t unaudited_rows_ = 0;
  bool is_winding_down_ = false;
};

}  // namespace ff::sim
