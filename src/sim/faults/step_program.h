// A program that takes an optimizer's steps, and checks the rows and their state.
#pragma once

#include "sim/batches.h"
#include "sim/faults/stage.h"
#include "sim/library.h"

namespace ff::sim {

class StepProgram final : public JobPort {
 public:
  // It does nothing unless the habits say so.
  StepProgram(Stage& stage, NodeHost& node, std::uint64_t seed);

  [[nodiscard]] Nanos next_due() const { return due_; }
  void advance(Nanos now);
  void complete(std::uint64_t token, ff_status status, Bytes data) override;

  // No more operations begin, but for audits.
  void wind_down() { is_winding_down_ = true; }
  // Compares each row with its state, before and after a step of them all.
  void audit();
  [[nodiscard]] bool is_idle() const { return !doing_ && audits_.empty(); }

 private:
  struct Task {
    enum class Kind : std::uint8_t { kStep, kReadRow, kReadState, kReadSums };

    Kind kind = Kind::kStep;
    std::uint32_t rows = 0;  // For a step or sums, a bit for each. Else the row's number.
    bool is_audit = false;
  };

  // Two bags of rows that are being added up.
  struct Sums {
    std::vector<std::uint32_t> rows;
    std::vector<std::uint64_t> ids;  // These two are for each of those.
    std::vector<std::uint32_t> least_steps;
    std::vector<std::uint32_t> places;
    std::array<std::uint32_t, 3> starts{};
    std::array<StepLedger::Row, 2> found{};
  };

  void begin(const Task& task);
  void step(std::uint32_t rows, Nanos timeout_ns);
  // Vectors that differ from step to step, and lists of them that each add up to the gradient.
  std::vector<std::byte> draw_vectors(std::vector<std::vector<VectorNumber>>& lists);
  void read_sums(std::uint32_t rows, Nanos timeout_ns);
  void check(const Task& task, Bytes block);
  void check_sums();
  void think();

  Stage& stage_;
  NodeHost& node_;
  Random random_;
  std::unique_ptr<Attachment> job_;
  std::unique_ptr<Library> library_;
  Sums sums_;
  Batches batches_;
  std::optional<Task> doing_;
  std::deque<Task> audits_;
  std::uint32_t least_steps_ = 0;               // That the read may find.
  std::optional<std::uint32_t> audited_steps_;  // By the last row's weight.
  std::optional<std::uint32_t> row_just_read_;
  std::uint32_t lost_rows_ = 0;  // A bit for each that this audit has found lost, or its state.
  Nanos due_ = kNever;
  bool is_winding_down_ = false;
};

}  // namespace ff::sim
