#include "server_daemon/server_hosts.h"

#include "net/task_threads.h"

namespace ff {
namespace {

// Batches take the link from prefetches, and so get as many threads. More would share cores, and
// stop single reads whenever one lost its core with their lock.
HostOptions for_demand(HostOptions options, DemandReads* const& reads) {
  options.bypass = [&reads](const auto&... request) { return reads->bypass(request...); };
  options.listen.clear();
  options.only_serves_reads = true;
  options.thread_names = {"ff-demand", "ff-batch"};
  if (options.cpu.bulk_threads == 1) options.cpu.bulk_threads = 2;
  return options;
}

HostOptions beside(Host& demand, HostOptions options) {
  options.shares_wire_with = options.demand_read_links_to = &demand;
  options.thread_names = {"ff-server", "ff-bulk"};
  options.cpu.demand_threads = 1;  // Writes need the lock, so more would only wait for it.
  return options;
}

}  // namespace

ServerHosts::ServerHosts(const HostOptions& options)
    : demand_(make_host(for_demand(options, reads_))),
      main_(make_host(beside(*demand_, options))) {}

void ServerHosts::start(Server& server, int write_threads) {
  {
    const Host::Guard guard(*main_);
    reads_ = &server.set_demand_apart(*demand_);
    if (write_threads > 0) add_task_threads(*main_, server.set_writes_apart(), write_threads);
  }
  referrals_.emplace(server.referrals(), *main_, server);
  replies_.emplace(reads_->replies(), *demand_, *reads_);
  to_relay_.emplace(server.relayed(), *main_, server);
  from_relay_.emplace(reads_->relayed(), *demand_, *reads_);
  demand_->start(*reads_);
  main_->start(server);
}

void ServerHosts::stop() {
  main_->stop();
  demand_->stop();
}

void ServerHosts::pause() {
  main_->pause();
  demand_->pause();
}

void ServerHosts::resume(Server& server) {
  demand_->resume(*reads_);
  main_->resume(server);
}

}  // namespace ff
