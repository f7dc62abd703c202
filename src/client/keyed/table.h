// An open keyed table, and the running of tasks on it.
#pragma once

#include <forward_list>
#include <optional>

#include "client/cut_calls.h"
#include "client/keyed/allotment.h"
#include "client/keyed/known_keys.h"

namespace ff::keyed {

// What a process has learned of an index. All of it goes when a later agent opens the region, since
// the cluster may have been restored from a backup, and when a writer finds a new era, since a key
// that is known here is taken to be listed, unless the era is an unsettled one. So it does when
// anyone finds a new generation.
struct Knowledge {
  const std::uint64_t reopenings;
  const std::uint64_t era;
  const std::uint64_t generation;
  Layout layout;
  KnownKeys keys;
};

class Table {
 public:
  Table(const ff_region& region, const Header& read);

  // These last as long as the table does, and are good only while `is_present` says so.
  Knowledge& knowledge() {
    Knowledge* const present = present_;
    return is_present(*present) ? *present : renew(present->era, present->generation);
  }
  Knowledge& knowledge_in(std::uint64_t era);
  // Takes what the header has just said. It throws while the table is being rebuilt.
  void note_generation(std::uint64_t generation);
  [[nodiscard]] bool is_present(const Knowledge& knowledge) const {
    return &knowledge == present_ && knowledge.reopenings == numbered.handle->reopenings;
  }

  // Each thread that makes rows takes all of these, and gives back what is left.
  Spares take_spares(const Knowledge& knowledge);
  void keep(const Spares& spares, const Knowledge& knowledge);

  [[nodiscard]] Cursor& cursor() const { return numbered.job->client.cursor(); }

  // A part of a call on rows, whose ids are rows' numbers.
  ff_rows part(std::span<const std::uint64_t> numbers, void* data = nullptr) {
    return {&numbered,      kHeaderBytes, header.row_bytes(), numbers.data(), nullptr,
            numbers.size(), data};
  }

  ff_region numbered;  // The same region, without keys.
  const Header header;

 private:
  Knowledge& renew(std::uint64_t era, std::uint64_t generation);

  const std::size_t known_bytes_;
  std::atomic<Knowledge*> present_ = nullptr;
  // A ForkGuard guards the rest. A child must leave its parent's spares alone.
  std::forward_list<std::unique_ptr<Knowledge>> all_;
  Spares spares_;
  std::pair<std::uint32_t, std::uint64_t> spares_from_;  // The counts of forks and of reopenings.
};

// Empty unless the region holds a keyed table.
std::optional<Header> read_header(ff_region& region);
// Throws unless it does.
std::shared_ptr<Table> open_table(ff_region& region);

// Differs in every process, forked or not.
std::uint64_t fresh_seed();

struct TableAccess {
  Table* table = nullptr;
  Access access;
};
struct Running {
  Table* table = nullptr;
  const Knowledge* knowledge = nullptr;
  Task* task = nullptr;
};

// In each, all are of one job, and share their round trips. The last gives up, with false, once a
// later agent has opened one of the tables, or one has been rebuilt.
void perform(std::span<const TableAccess> due);
// What was read before this counts only if its Knowledge is still present afterwards.
void read_generations(std::span<Table* const> tables);
[[nodiscard]] bool run(std::vector<Running> tasks);

struct Entry {
  Key key = 0;
  Place row = 0;
  bool is_forgotten = false;
};

// The whole index. A listing may have to start again, so `begin` comes before each try.
void visit_buckets(Table& table, const std::function<void()>& begin,
                   const std::function<void(const Bucket&)>& visit);
std::vector<Entry> list_entries(Table& table);

}  // namespace ff::keyed
