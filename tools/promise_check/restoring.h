// The steps that save and restore tables, and read them meanwhile.
//
// Each node has a table that it alone changes. It gives all rows and states one value, saves that,
// changes some of them, and restores. So a restore is recorded as a write of the saved value.
#pragma once

#include <map>
#include <optional>

#include "trained_table.h"

namespace promise {

class Restorer {
 public:
  using Step = void (Restorer::*)();
  static const std::map<std::string, Step>& steps();
  static void create_tables(Session& session);

  explicit Restorer(Session& session);

  void audit();

 private:
  void save_change_and_restore();
  void watch();

  bool write(const Ids& rows, std::uint64_t value);
  bool save();
  bool restore();
  bool run_command(const std::string& words) const;
  void read(std::size_t table, const Ids& rows, Kind kind = Kind::kRead);

  Session& session_;
  Dice dice_;
  std::vector<TrainedTable> tables_;
  std::size_t own_;
  std::string checkpoints_;  // A folder's name.

  // Its predecessor may have been killed in a restore, so it begins with one, to the blank table.
  enum class Source : std::uint8_t { kNone, kBlank, kSnapshot, kCheckpoint };
  Source to_restore_ = Source::kBlank;
  std::uint64_t saved_value_ = 0;
  Handle blank_;
  std::optional<Snapshot> snapshot_;
};

}  // namespace promise
