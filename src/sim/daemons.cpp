#include "sim/daemons.h"

#include "base/checksum.h"
#include "server/disk/archive.h"
#include "sim/block_calls.h"

namespace ff::sim {

void ServerHost::add_disk(std::uint64_t seed) {
  disk_ = std::make_unique<Disk>(*host_, seed);
  options_.storage = disk_.get();
  options_.disk_scrub_rest_ns = kSecond;
}

void ServerHost::start(const SavedData* saved) {
  options_.entry.incarnation = mix(std::uint64_t{host_->id()} << 32 | host_->life()) | 1;
  server_ = std::make_unique<Server>(options_, *host_);
  if (saved != nullptr && saved->incarnation != 0) {
    server_->resume(saved->incarnation, saved->map, saved->unjoined, saved->coverage);
    for (auto [shard, copy, data] : saved->blocks) {
      copy.data = data;
      if (!server_->restore(shard, copy)) fail(FF_INTERNAL, "a saved block was refused");
    }
    for (const Omission& omission : saved->omissions) server_->archive().add(omission);
  }
  const bool has_slow_tasks = host_->options().longest_task_ns > HostOptions{}.longest_task_ns;
  TaskSource* const tasks = &server_->set_writes_apart(/*short_ones_too=*/has_slow_tasks);
  if (!host_->has_thread_groups()) return host_->start(*server_, nullptr, tasks);
  thread_groups_ = std::make_unique<ServerThreadGroups>(*host_, *server_);
  host_->start(*thread_groups_, thread_groups_.get(), tasks);
}

SavedData ServerHost::save() const {
  SavedData saved{server_->saved_incarnation(), server_->map(), server_->unjoined_incarnations(),
                  server_->coverage()};
  saved.omissions = server_->archive().omissions([](const Segment& /*segment*/) { return true; });
  const OmittedBlocks omitted(saved.omissions);
  for (std::size_t index = 0; index < saved.map->shards.size(); ++index) {
    const auto shard = static_cast<ShardId>(index);
    server_->for_each_block(shard, [&](BlockCopy copy) {
      if (omitted.contains(shard, copy.key)) return;
      const Bytes data = std::exchange(copy.data, {});
      std::ranges::copy(data,
                        saved.blocks.emplace_back(SavedData::Block{shard, copy}).data.begin());
    });
  }
  return saved;
}

void ServerHost::stop(bool host_stays_up) {
  host_->stop(host_stays_up);
  if (server_ && server_->has_joined()) since_last_join_.clear();
  since_last_join_.push_back(incarnation());
  options_.crashed.clear();
  server_.reset();
  if (disk_) disk_->drop_jobs();
}

void ServerHost::lose_power() {
  disk_->lose_power();
  options_.crashed = since_last_join_;
}

void ServerHost::lose_disk() {
  disk_->replace();
  options_.crashed = since_last_join_ = {};
}

ServerHost ServerHost::move_to(Host& host) {
  ServerOptions options = options_;
  options.entry.address = host.options().address;
  options.crashed.clear();
  ServerHost successor(host, std::move(options));
  if (disk_) successor.add_disk(host.id());
  return std::exchange(*this, std::move(successor));
}

void NodeHost::start() {
  ++options_.incarnation;
  options_.catalog = std::make_shared<NodeLeases>(register_agent());
  leases_ = std::make_shared<LeaseTable>();
  machine_ = std::make_unique<NodeMachine>(options_, host_, *leases_);
  host_.start(*machine_, host_.has_thread_groups() ? machine_.get() : nullptr);
}

void NodeHost::stop(bool host_stays_up) {
  host_.stop(host_stays_up);
  machine_.reset();
}

Attachment::Attachment(NodeHost& node, TenantId tenant, const CacheLayout& layout,
                       ff_prefetch policy, JobPort& port)
    : node_(node),
      life_(node.host().life()),
      leases_(node.leases()),
      layout_(layout),
      memory_(layout_.bytes()),
      reader_(layout_, memory_.data()),
      planner_(policy, layout_, memory_.data()),
      job_(agent().attach(
          tenant,
          {layout_, memory_.data(), make_eviction(layout.capacity(), node.options().link.protect)},
          port)) {
  const auto ring = [&node, life = life_, job = job_.id](std::uint32_t io_worker) {
    if (node.host().life() == life) node.agent()->io_workers().tell(io_worker, notice::Rouse{job});
  };
  request_buffers_ = std::make_shared<JobRequestBuffers>(
      kNoFile, agent().io_workers().worker_counts(), ring, [] { return true; },
      layout.block_bytes());
  agent().serve_request_buffers(job_, request_buffers_);
}

Attachment::~Attachment() = default;

BlockCalls& Attachment::block_calls() {
  if (!block_calls_) block_calls_ = std::make_unique<BlockCalls>(node_, *this, job_.port);
  return *block_calls_;
}

void Attachment::read(std::uint64_t token, BlockKey key, Nanos timeout_ns) {
  block_calls().read(std::array{BlockRead{token, key}}, timeout_ns);
}

void Attachment::write(std::uint64_t token, BlockKey key, const ShortBlock& data,
                       Nanos timeout_ns) {
  agent().write(job_, {token, key, clock() + timeout_ns}, data, checksum(key, data), clock());
}

void Attachment::observe(std::span<Access> accesses) {
  if (Processors* processors = node_.host().processors()) {
    processors->predict(accesses.size(), node_.host().now());
  }
  const Conditions conditions = agent().observe(job_, accesses, clock());
  if (planner_.wants_due_blocks()) agent().fetch_due(job_, clock());
  const std::span<const BlockKey> guesses = planner_.plan(accesses, conditions);
  if (!guesses.empty()) prefetch(guesses, PrefetchKind::kGuess);
}

}  // namespace ff::sim
