// An agent's link, lease and unreported prefetch use for each server that it uses.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <optional>

#include "agent/band_uses.h"
#include "agent/io_workers.h"
#include "agent/permit_keeper.h"
#include "cache/cache_layout.h"
#include "protocol/peer_watch.h"

namespace ff {

class ServerLinks {
 public:
  struct Server {
    LinkId link = kNoLink;
    std::uint64_t session = 0;  // The link's, once the server has named it.
    Nanos reconnect_at = 0;
    Nanos lease_end = 0;  // As it was granted.
    Nanos last_heard = 0;
    bool silent = false;         // It has failed to answer, and has said nothing since.
    bool has_granted = false;    // On this link.
    Nanos clock = 0;             // Its clock showed at least this,
    Nanos clock_read_at = 0;     // at this time.
    std::uint32_t fetches = 0;   // Messages of prefetched blocks that it has yet to answer.
    Nanos prefetch_wait_ns = 0;  // For which it held the last of those blocks.
    absl::btree_map<TenantId, Usage> usage;
    Nanos usage_sent = 0;
    ServerUse use = ServerUse::kNone;  // By the open regions.
    Nanos used_until = 0;              // As a relay, or by regions that may soon be opened again.
    Nanos renewed_until = 0;           // After its use, so that it hears how the last writes ended.
    Nanos leased_until = 0;            // The end of the last lease that was asked for.
    std::uint64_t told_session = 0;    // What the I/O workers have.

    [[nodiscard]] bool is_used(Nanos now) const {
      return use != ServerUse::kNone || now < used_until;
    }
  };

  // `ended_below` gives what each Renew says of the node's calls.
  ServerLinks(NodeId node, Network& network, MapFollower& maps, LeaseTable& leases,
              IoWorkers& io_workers, const Timing& timing,
              std::function<std::uint64_t()> ended_below);

  Server& operator[](ServerId server) { return servers_[server]; }
  // Connects if need be. kNoLink while it waits to try again.
  LinkId link(ServerId server, Nanos now);
  // Notes a sign of life. Empty if the link is not a server's.
  std::optional<ServerId> heard(LinkId link, Nanos now);
  // Ends the lease, and returns whose link it was.
  std::optional<ServerId> on_closed(LinkId link, Nanos now);
  void on_map();

  // Links are kept while any region is open, and leases while any of them is writable,
  void set_needs(bool links, bool leases, Nanos now);
  // and only with these servers. Call it before a program can learn of a region or a shard there.
  void set_uses(std::span<const ServerUse> uses, Nanos now);
  void renew(ServerId server, Nanos now);
  // A server waits for this node until its last lease runs out, even if it needs that no longer.
  [[nodiscard]] bool may_hold_lease(ServerId server, Nanos now) const {
    return wants_lease(server) || now < servers_[server].leased_until;
  }
  // Both are true if this revives a lease or a permit that had run out.
  bool on_permit(const Permit& permit, Nanos now);
  void note_heard(Sequence heard) { permit_.note_heard(heard); }
  bool on_grant(ServerId server, const Grant& grant, Nanos now);
  // Empty unless the shard is served and both leases are live.
  [[nodiscard]] std::optional<Lessors> lessors(ShardId shard, Nanos now) const;
  // `config` lies in the present map.
  [[nodiscard]] std::optional<Lessors> lessors(const ShardConfig& config, Nanos now) const {
    return lessors(static_cast<ShardId>(&config - maps_.map().shards.data()), now);
  }
  // No later than its clock will show at this time. It has granted a lease on its present link.
  [[nodiscard]] Nanos by_clock_of(ServerId server, Nanos time) const;
  // The server's clock has shown this, in a message that has come on its present link.
  void note_clock(ServerId server, Nanos clock, Nanos now);
  // Renewals tell the servers.
  void put_off_writes_end(Nanos until) {
    leases_.write_term_ns = timing_.lease_ns;
    leases_.writes_end = until;
  }
  // On the demand lane of each link that there is.
  void tell_all(const Message& message);
  // Drops the shard's blocks from every cache.
  void begin_term(ShardId shard);
  // Those whose leases it holds.
  [[nodiscard]] std::vector<ServerId> granting(Nanos now) const;
  [[nodiscard]] const LeaseTable& leases() const { return leases_; }

  void note_usage(ServerId server, const Usage& usage, Nanos now);
  // Called when the bulk lane is sent on anyway, so that most reports cost no system call.
  void report_usage_if_stale(ServerId server, Nanos now);

  void advance(Nanos now);
  [[nodiscard]] Nanos next_due() const {
    return std::min(
        {next_round_, next_report_, watch_.next_due(), wants_links_ ? permit_.next_due() : kNever});
  }

 private:
  void ask_around(Nanos now);
  void publish_leases();
  void visit_next(std::size_t count, Nanos now);
  void visit(ServerId server, Nanos now);
  void hang_up(ServerId server, Nanos now);
  [[nodiscard]] bool wants_lease(ServerId server) const {
    return wants_leases_ && servers_[server].use == ServerUse::kLease;
  }
  [[nodiscard]] bool is_holding_requests(ServerId server, Nanos now) const;
  void tell_session(ServerId server, Nanos now);
  void report_overdue_usage(Nanos now);
  void report_usage(Server& server, Nanos now);

  NodeId node_;
  Network& network_;
  const MapFollower& maps_;
  LeaseTable& leases_;
  IoWorkers& io_workers_;
  Timing timing_;
  std::function<std::uint64_t()> ended_below_;
  PeerWatch watch_;
  PermitKeeper permit_{node_, maps_, leases_};
  std::vector<Server> servers_;
  absl::flat_hash_map<LinkId, ServerId> ids_;
  std::vector<int> terms_of_ = std::vector<int>(kMaxServers);  // How often each is named.
  bool wants_links_ = false;
  bool wants_leases_ = false;
  std::size_t cursor_ = 0;
  Nanos shortest_lease_ns_ = timing_.lease_ns;  // A server's may differ from this agent's.
  Nanos next_round_ = kNever;
  Nanos next_report_ = kNever;
};

}  // namespace ff
