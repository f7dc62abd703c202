// What makes a cached block of a writable region good. The agent writes it, and programs read it.
#pragma once

#include <array>
#include <atomic>

#include "cache/name_changes.h"
#include "protocol/route_table.h"
#include "protocol/served_map.h"

namespace ff {

// Whose leases a cached block needs: those of its shard's copies, within one *term* of the shard.
// A sealed block needs none.
struct Lessors {
  // Terms wrap, and skip 0. A term takes a round trip to begin, and an ended one's blocks are
  // reclaimed within seconds.
  static constexpr int kTermBits = 18;

  std::uint32_t shard : 32 - kTermBits = 0;
  std::uint32_t term : kTermBits = 0;

  [[nodiscard]] bool any() const { return term != 0; }
};
static_assert(ClusterMap::kMaxShards <= 1U << (32 - Lessors::kTermBits));

// One table serves all of an Agent's jobs. It starts as zeros.
class LeaseTable {
 public:
  // When the lease from each server ends.
  std::array<std::atomic<Nanos>, kMaxServers> until;
  // No later than any of those whose server a shard's present term names.
  std::atomic<Nanos> all_until;
  // No server applies a write of this agent's after this time. The agent puts it off only for the
  // writes that it then finds not given up, so a program that gives one up need wait no longer.
  std::atomic<Nanos> writes_end;
  std::atomic<Nanos> write_term_ns;  // How far ahead it is put.
  RouteTable routes;
  NameChanges names;

  // Drops every block of the shard from every cache, however many there are.
  void begin_term(ShardId shard, ServerId primary, ServerId backup) {
    const std::uint32_t number = lessors(shard).term % ((1U << Lessors::kTermBits) - 1) + 1;
    terms_[shard].store({number, primary, backup}, std::memory_order_release);
  }
  // Whom its present term names, if it has one.
  [[nodiscard]] std::array<ServerId, 2> servers_of(ShardId shard) const {
    const Term term = terms_[shard].load(std::memory_order_acquire);
    return {term.primary, term.backup};
  }
  // The shard's primary and its backup, as last heard.
  [[nodiscard]] std::pair<ServerId, ServerId> copies(ShardId shard) const {
    const Term term = terms_[shard].load(std::memory_order_relaxed);
    return {term.primary, term.backup};
  }
  // For a block that is read now.
  [[nodiscard]] Lessors lessors(ShardId shard) const {
    return {shard, terms_[shard].load(std::memory_order_acquire).number};
  }
  [[nodiscard]] bool is_current(Lessors held) const {
    return !held.any() || lessors(held.shard).term == held.term;
  }
  // The term is checked last, so a lease that was granted after it ended can't vouch for a block.
  [[nodiscard]] bool covers(Lessors held, Nanos now) const {
    if (!held.any()) return true;
    const Term term = terms_[held.shard].load(std::memory_order_acquire);
    return now < until[term.primary].load(std::memory_order_acquire) &&
           now < until[term.backup].load(std::memory_order_acquire) && is_current(held);
  }

  struct Route {
    ServerId server = kNoServer;  // kNoServer: wait for a lease.
    Lessors lessors;
  };
  // Whom to ask for a writable region's blocks. The answer counts only if `covers` holds of these
  // lessors once it has come. They must hold now too: a link that closes ends its server's terms
  // only if it had brought a lease.
  [[nodiscard]] Route route(ShardId shard, Nanos now) const {
    const Term term = terms_[shard].load(std::memory_order_acquire);
    const Lessors held{shard, term.number};
    return held.any() && covers(held, now) ? Route{term.primary, held} : Route{};
  }

  // See protocol/permit.h.
  [[nodiscard]] Nanos permit_end() const { return permit_end_.load(std::memory_order_acquire); }
  [[nodiscard]] bool has_permit(Nanos now) const { return now < permit_end(); }
  void set_permit_end(Nanos end) { permit_end_.store(end, std::memory_order_release); }

  // The agent's newest map, for programs to show to its successor. It may be killed while it
  // writes, so it alternates between two places.
  [[nodiscard]] ServedMap served_map() const {
    const auto& [epoch, term] = served_[newest_served_];
    return {static_cast<Epoch>(epoch), term};
  }
  void note_served_map(const ServedMap& map) {
    auto& [epoch, term] = served_[newest_served_ ^ 1];
    epoch = map.epoch;
    term = map.term;
    newest_served_ ^= 1;
  }

 private:
  struct alignas(8) Term {
    std::uint32_t number;
    ServerId primary;
    ServerId backup;
  };

  std::array<std::atomic<Term>, ClusterMap::kMaxShards> terms_;
  std::atomic<Nanos> permit_end_;
  std::array<std::array<std::atomic<std::uint64_t>, 2>, 2> served_;
  std::atomic<std::uint32_t> newest_served_;
};

}  // namespace ff
