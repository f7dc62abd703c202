// Servers and agents on simulated hosts, and the memory that an agent shares with a job.
#pragma once

#include "agent/agent.h"
#include "agent/planner.h"
#include "server/disk/omission.h"
#include "server/server.h"
#include "sim/disk.h"
#include "sim/host.h"
#include "sim/node_machine.h"
#include "sim/server_thread_groups.h"

namespace ff::sim {

// What a server writes to disk when it stops cleanly.
struct SavedData {
  struct Block {
    ShardId shard;
    BlockCopy copy;  // Without its data.
    ShortBlock data;
  };

  std::uint64_t incarnation = 0;
  MapPtr map;
  std::vector<std::uint64_t> unjoined;
  std::vector<Coverage> coverage;
  std::vector<Block> blocks;
  std::vector<Omission> omissions;
};

class ServerHost {
 public:
  ServerHost(Host& host, ServerOptions options) : host_(&host), options_(std::move(options)) {}

  // Before its first start.
  void add_disk(std::uint64_t seed);
  // As a new incarnation. `saved` may be null.
  void start(const SavedData* saved);
  [[nodiscard]] SavedData save() const;
  void stop(bool host_stays_up);
  // These two are for one that is stopped.
  void lose_power();
  void lose_disk();
  // Its next start is on this host. Returns the process that it leaves behind, which runs on.
  ServerHost move_to(Host& host);
  // From its next start on.
  void set_capacity(std::uint64_t blocks) { options_.entry.capacity_blocks = blocks; }

  [[nodiscard]] Host& host() const { return *host_; }
  [[nodiscard]] Disk& disk() const { return *disk_; }
  // Null while it is stopped.
  [[nodiscard]] Server* server() const { return server_.get(); }
  [[nodiscard]] std::uint64_t incarnation() const { return options_.entry.incarnation; }

 private:
  Host* host_;
  ServerOptions options_;
  std::unique_ptr<Disk> disk_;
  std::vector<std::uint64_t> since_last_join_;  // The incarnations.
  std::unique_ptr<Server> server_;
  std::unique_ptr<ServerThreadGroups> thread_groups_;
};

class NodeHost {
 public:
  NodeHost(Host& host, AgentOptions options) : host_(host), options_(std::move(options)) {}

  void start();
  void stop(bool host_stays_up);

  [[nodiscard]] Host& host() const { return host_; }
  // Null while it is stopped.
  [[nodiscard]] NodeMachine* machine() const { return machine_.get(); }
  [[nodiscard]] Agent* agent() const { return machine_ ? &machine_->agent() : nullptr; }
  [[nodiscard]] const std::shared_ptr<LeaseTable>& leases() const { return leases_; }
  [[nodiscard]] const AgentOptions& options() const { return options_; }

  // These stand for the agent's calls to the catalog.
  std::function<Sequence()> register_agent = [] { return Sequence{0}; };
  std::function<void(RegionId)> lease = [](RegionId /*region*/) {};

 private:
  Host& host_;
  AgentOptions options_;
  std::shared_ptr<LeaseTable> leases_;
  std::unique_ptr<NodeMachine> machine_;
};

class BlockCalls;

struct BlockRead {
  std::uint64_t token = 0;
  BlockKey key;
};

// A job's hold on its node's present agent. Its cache can still be read after that agent has died.
class Attachment {
 public:
  Attachment(NodeHost& node, TenantId tenant, std::size_t cache_blocks, ff_prefetch policy,
             JobPort& port)
      : Attachment(node, tenant, CacheLayout(cache_blocks, kShortBlockBytes), policy, port) {}
  Attachment(NodeHost& node, TenantId tenant, const CacheLayout& layout, ff_prefetch policy,
             JobPort& port);
  ~Attachment();

  [[nodiscard]] bool agent_is_alive() const { return node_.host().life() == life_; }
  [[nodiscard]] bool agent_is_running() const {
    return agent_is_alive() && node_.host().is_running();
  }

  // A hit's two steps, as the client library takes them. `clock` is the host's, after the copy.
  [[nodiscard]] std::optional<CacheReader::Sighting> copy(BlockKey key, ShortBlock& out) const {
    return reader_.copy(key, 0, out);
  }
  [[nodiscard]] bool confirm(const CacheReader::Sighting& sighting, Nanos clock) const {
    return reader_.confirm(sighting, *leases_, clock);
  }

  [[nodiscard]] const LeaseTable& leases() const { return *leases_; }
  [[nodiscard]] RequestBuffers& request_buffers() const {
    return request_buffers_->request_buffers;
  }
  [[nodiscard]] const CacheReader& blocks() const { return reader_; }
  [[nodiscard]] const RowCache& rows() const { return rows_; }

  // ---- These need a running agent. ----

  [[nodiscard]] Agent& agent() const { return *node_.agent(); }
  [[nodiscard]] Job& job() const { return job_; }
  [[nodiscard]] FetchStats stats() const { return request_buffers_->added_to(job_.stats); }
  void open(const RegionInfo& region) {
    agent().open(job_, region, clock());
    node_.lease(region.id);
  }
  void read(std::uint64_t token, BlockKey key, Nanos timeout_ns);
  [[nodiscard]] BlockCalls& block_calls();
  void write(std::uint64_t token, BlockKey key, const ShortBlock& data, Nanos timeout_ns);
  void prefetch(std::span<const BlockKey> keys, PrefetchKind kind) {
    agent().prefetch(job_, keys, kind, clock());
  }
  // For when RowWriter::take_request is true.
  void lend_to_rows() {
    while (rows_.state->wants_pages != 0) agent().lend_to_rows(job_, clock());
  }
  // Shows accesses to the predictor, and queues what it proposes.
  void observe(std::span<Access> accesses);
  [[nodiscard]] std::size_t predictor_bytes() const { return planner_.memory_bytes(); }

 private:
  [[nodiscard]] Nanos clock() const { return node_.host().clock(); }

  NodeHost& node_;
  std::uint32_t life_;
  std::shared_ptr<const LeaseTable> leases_;
  CacheLayout layout_;
  MemoryMap memory_;
  CacheReader reader_;
  RowCache rows_{layout_, memory_.data()};
  Planner planner_;
  Job& job_;
  std::shared_ptr<JobRequestBuffers> request_buffers_;
  std::unique_ptr<BlockCalls> block_calls_;
};

}  // namespace ff::sim
