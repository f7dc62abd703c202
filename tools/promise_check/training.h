// The steps that train tables, look rows and bags up in them, and take their snapshots.
//
// A gradient is a whole number times a fixed sign for each column. So a row counts the amounts that
// it has been given, and its state counts their squares. Tables come in twins, which every call
// steps alike.
#pragma once

#include <map>

#include "trained_table.h"

namespace promise {

class Trainer {
 public:
  using Step = void (Trainer::*)();
  static const std::map<std::string, Step>& steps();
  static void create_tables(Session& session);

  explicit Trainer(Session& session);

  void audit();

 private:
  struct Bags {
    std::vector<std::uint64_t> rows;  // Distinct.
    std::vector<std::uint32_t> places;
    std::vector<std::uint32_t> starts{0};

    [[nodiscard]] std::size_t count() const { return starts.size() - 1; }
    [[nodiscard]] ff_bags over(Vectors& vectors, const Shape& shape) const {
      return {places.data(), starts.data(), count(), vectors.data(), shape.row_bytes()};
    }
  };

  void train();
  void train_in_bulk();
  void serve();
  void serve_sealed();
  void serve_pinned();
  void watch();
  void take_snapshot();

  Bags draw_bags();
  static Bags bags_of(const std::vector<Ids>& lists);
  std::size_t draw_first_twin();
  void step(std::size_t first_twin, const Bags& bags);
  void pool(const std::vector<std::size_t>& tables, const Bags& bags, bool will_change);
  // These give one entry for each row, or one in all if the call fails.
  std::vector<Entry> read_rows(const TrainedTable& table, std::size_t number, const Ids& rows);
  std::vector<Entry> read_states(const TrainedTable& table, std::size_t number, const Ids& rows);
  void read_row_then_state(std::size_t table, const Ids& rows);

  Session& session_;
  Dice dice_;
  std::vector<TrainedTable> tables_;
  Handle sealed_;  // Its rows are those of the first table, with amounts that never change.
  bool has_pinned_ = false;
};

}  // namespace promise
