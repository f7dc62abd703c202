// The program's part in restoring one region. The servers take whole blocks that lie like the
// snapshot's. This class has the header, the optimizers' counts of steps, and all other rows, which
// pass through the node.
#pragma once

#include <deque>

#include "client/cut_calls.h"
#include "fairfetch/snapshots.h"
#include "fairfetch/steps.h"
#include "table/keyed_rebuilding.h"
#include "table/keyed_restoring.h"
#include "table/npy_header.h"

namespace ff {

// Later, the caller may have other rights, and other blocks may be lost.
enum class RestoreTime : std::uint8_t { kNow, kLater };

class RestoredTable {
 public:
  // It changes nothing, and throws unless the two fit. Both are described to their ends.
  RestoredTable(const ff_restore_part& part, RestoreTime time);

  // For a table that was given by name. True if nothing tells that its open handles expect such
  // rows as the snapshot's, since blocks are lost.
  static bool needs_replacing(const ff_restore_part& part);

  // They stay open as long as this lasts.
  void add_state(std::string_view rule, ff_region* state, bool is_saved);
  // Throws if a shard has lost some of the snapshot.
  void require_whole_snapshot() const;
  // Makes the table and its states as large as they must be. It changes no row.
  void make_room();
  // A write that changes nothing, but makes the restore a call under way: see server/open_calls.h.
  // False if the first block is lost.
  bool touch();
  // This and the rest can be repeated after a failure.
  void write_head();
  // Gives the servers what they can do, and keeps the rest.
  void divide(SnapshotCall& call, std::size_t shard_count);
  // Once they have done it. Takes a few MB, and gives false if nothing was left.
  bool copy_some();
  void finish() const;

  [[nodiscard]] const std::string& name() const { return table_.handle->name; }
  // Those of the states that `make_room` has made too.
  [[nodiscard]] std::size_t state_count() const { return states_.size(); }

 private:
  using State = RestoredState;
  struct BlockSpan {
    std::uint64_t begin = 0;
    std::uint64_t end = 0;
  };
  struct Rows {
    std::uint64_t first = 0;
    std::uint64_t count = 0;
  };
  using Buffer = std::vector<std::byte>;

  [[nodiscard]] const RegionInfo& info() const { return table_.handle->info(); }
  [[nodiscard]] const RegionInfo& saved_info() const { return saved_.handle->info(); }
  [[noreturn]] void refuse(std::string_view why) const;
  void read_headers(const ff_restore_part& part);
  [[nodiscard]] std::uint64_t least_length(const ff_restore_part& part) const;
  void describe_rows(const ff_restore_part& part);
  [[nodiscard]] ff_step step_for(int rule) const;
  void lengthen();
  [[nodiscard]] bool can_servers_do_it(std::size_t shard_count) const;
  void divide_rows(SnapshotCall& call, std::size_t shard_count);
  // For these offsets and rows of the table. What the snapshot lacks is zeros.
  [[nodiscard]] Buffer saved_bytes(std::uint64_t begin, std::uint64_t end) const;
  [[nodiscard]] Buffer saved_states(const State& state, Rows rows) const;
  void copy_bytes(std::uint64_t begin, std::uint64_t end) const;
  void copy_blocks(BlockSpan blocks) const;
  void write_with_inline_states(const State& state, BlockSpan blocks, Rows rows,
                                Bytes values) const;
  void write_by_steps(Rows rows, Bytes values) const;

  ff_region& table_;
  ff_region& saved_;
  std::optional<NpyHeader> saved_header_;  // Without it, all of its bytes are copied.
  std::optional<NpyHeader> header_;        // With that, this is empty only if it is lost.
  std::uint64_t length_ = 0;               // What the table's header is to say.
  std::uint64_t first_byte_ = 0;           // Of the rows.
  std::uint64_t saved_first_byte_ = 0;
  std::uint64_t saved_end_ = 0;  // In the table. Zeros follow.
  std::uint64_t row_bytes_ = 0;
  std::uint64_t element_bytes_ = 0;
  RestoredStates states_;
  std::optional<keyed::Restoring> by_key_;       // It then writes all the rows.
  std::optional<keyed::Rebuilding> rebuilding_;  // Its index then goes back with its rows.
  OwnedRegions made_states_;
  std::deque<BlockSpan> left_;
};

}  // namespace ff
