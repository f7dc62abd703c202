// Puts a Host together from a connector, a switchboard and its workers.
#include <malloc.h>

#include "net/host.h"
#include "net/memory_reserve.h"
#include "net/socket.h"
#include "net/task_threads.h"
#include "net/worker.h"

namespace ff {
namespace net {
namespace {

class TcpHost final : public Host {
 public:
  explicit TcpHost(const HostOptions& options)
      : demand_read_links_to_(dynamic_cast<TcpHost*>(options.demand_read_links_to)),
        wire_(options, options.shares_wire_with != nullptr
                           ? &dynamic_cast<TcpHost&>(*options.shares_wire_with).wire_
                           : nullptr),
        connector_(options, {std::bind_front(&TcpHost::attach, this),
                             [this](LinkId link) {
                               const Guard guard(*this);
                               board_.lose(link);
                             }}),
        board_(wire_, connector_) {
    const CpuOptions& cpu = options.cpu;
    const bool bulk_threads_work = cpu.bulk_threads > 0 && !options.bulk_threads_only_carry;
    const Worker::Options carrier{
        .spin = cpu.spin, .delay_ns = options.delay_ns, .lease_ns = options.lease_ns};
    Worker::Options demand = carrier;
    demand.name = options.thread_names[0];
    demand.lanes = {Lane::kDemand};
    demand.is_urgent = true;
    demand.bypass = options.bypass;
    demand.takes_in_first = options.only_serves_reads;
    if (options.only_serves_reads) demand.duty = Duty::kSingleReads;
    demand.hands_over_bulk = cpu.bulk_threads > 0;
    if (!bulk_threads_work && cpu.planner_threads == 0) demand.lanes.push_back(Lane::kBulk);
    demand_readers_.push_back(add_worker(demand));

    Worker::Options bulk = carrier;
    bulk.name = options.thread_names[1];
    bulk.duty = options.only_serves_reads ? Duty::kBatchedReads : Duty::kPrefetches;
    if (bulk_threads_work) bulk.lanes = {Lane::kBulk};
    for (int i = 0; i < cpu.bulk_threads; ++i) bulk_readers_.push_back(add_worker(bulk));

    Worker::Options planner = carrier;
    planner.name = "ff-planner";
    planner.duty = Duty::kPrefetches;
    planner.hands_over_bulk = demand.hands_over_bulk;
    if (!bulk_threads_work) planner.lanes = {Lane::kBulk};
    for (int i = 0; i < cpu.planner_threads; ++i) {
      add_worker(planner);
      planner.lanes.clear();
    }

    demand.only_helps = true;
    for (int i = 1; i < cpu.demand_threads; ++i) demand_readers_.push_back(add_worker(demand));
    if (bulk_readers_.empty()) bulk_readers_ = demand_readers_;
    link_readers_ = bulk_readers_;
    carrier_ = carrier;
  }
  ~TcpHost() override { stop(); }

  void add_source(Thread thread, WorkSource& source) override {
    workers_.at(thread)->add_source(source);
  }
  void start(Machine& machine) override {
    note_serving();
    {
      const Guard guard(*this);
      board_.set_machine(&machine);
    }
    try {
      for (const auto& worker : workers_) worker->start();
      connector_.start();
    } catch (...) {
      stop();  // The threads that did start must not outlive the machine.
      throw;
    }
  }
  void stop() override {
    connector_.stop();
    for (const auto& worker : workers_) worker->stop();
    const Guard guard(*this);
    board_.set_machine(nullptr);
    board_.close_all();
  }
  void pause() override {
    const Guard guard(*this);
    board_.pause();
  }
  void resume(Machine& machine) override {
    const Guard guard(*this);
    board_.resume(machine);
  }

  void wake(Thread thread) override { workers_.at(thread)->wake(); }
  void watch(Thread thread, int fd) override { workers_.at(thread)->poller().add_bell(fd); }
  void unwatch(Thread thread, int fd) override { workers_.at(thread)->poller().remove(fd); }
  std::set<std::string> peers() override { return connector_.log().peers(); }
  void throttle(double gbps) override { wire_.throttle(gbps, clock_now()); }

  LinkId connect(const std::string& address) override { return board_.connect(address, 0); }
  LinkId connect_to(const ServerEntry& server) override {
    return board_.connect(server.address, server.incarnation);
  }
  LinkId connect_read_link(const ServerEntry& server, Urgency urgency) override {
    return board_.connect(server.address, server.incarnation, urgency);
  }
  void close(LinkId link) override { board_.close(link); }
  void send(LinkId link, Lane lane, const Message& message) override {
    board_.queue(link, lane, message, Custody::kCopied);
  }
  void lend(LinkId link, Lane lane, const Message& message) override {
    board_.queue(link, lane, message, Custody::kLent);
  }
  void hand_out(LinkId link, Lane lane, std::unique_ptr<Chore> chore) override {
    board_.hand_out(link, lane, std::move(chore));
  }
  void recall() override { board_.recall(); }
  [[nodiscard]] bool is_demand_waiting() const override { return board_.is_wanted(); }
  WireLoad wire(Nanos /*now*/) override { return wire_.load(); }
  void note_map(const MapPtr& map) override { connector_.log().on_map(map); }
  Wire& own_wire() { return wire_; }

  // Half of them read sockets, and the first keeps the time. Others sleep until tasks wait.
  void add_task_threads(TaskSource& tasks, int count) {
    board_.set_tasks(tasks);
    Worker::Options options = carrier_;
    options.name = "ff-write";
    options.takes_tasks = true;
    options.duty = Duty::kBatchedWrites;
    options.call_for_help = [this] {
      const auto helper = std::ranges::find_if(task_threads_, &Worker::is_asleep);
      if (helper != task_threads_.end()) (*helper)->wake();
    };
    link_readers_.clear();
    for (int i = 0; i < count; ++i) {
      task_threads_.push_back(add_worker(options));
      if (2 * i < count) link_readers_.push_back(task_threads_.back());
      options.only_helps = true;
    }
  }

 private:
  Worker* add_worker(const Worker::Options& options) {
    const auto wake = [this](DeferredActions& deferred_actions) { wake_others(deferred_actions); };
    return workers_.emplace_back(std::make_unique<Worker>(options, board_, wire_, wake)).get();
  }

  Nanos enter() override {
    Worker* worker = Worker::current(board_);
    return worker != nullptr ? worker->enter() : board_.lock(false);
  }
  void leave() override {
    if (Worker* worker = Worker::current(board_)) return worker->leave();
    DeferredActions deferred_actions;
    board_.unlock(deferred_actions);
    wake_others(deferred_actions);
    board_.do_chores(deferred_actions);
    for (const ConnectionPtr& connection : deferred_actions.flushes) {
      while (connection->flush()) {
      }
    }
  }

  void wake_others(DeferredActions& deferred_actions) {
    if (std::exchange(deferred_actions.wake_connector, false)) connector_.wake();
    if (!std::exchange(deferred_actions.wake_workers, false)) return;
    for (const auto& worker : workers_) worker->wake_if_work_is_due_sooner();
  }

  LinkId attach(LinkId link, LaneSockets sockets, std::optional<Urgency> read_link) {
    if (link == kNoLink && read_link && read_link != Urgency::kPrefetch &&
        demand_read_links_to_ != nullptr) {
      return demand_read_links_to_->attach(link, std::move(sockets), read_link);
    }
    const auto [demand, bulk] = [&] {
      const Guard guard(*this);
      return board_.has_machine() ? board_.find_or_add(link, read_link) : Switchboard::Lanes{};
    }();
    if (!demand) return kNoLink;
    const std::size_t turn = attached_[read_link]++;
    const auto adopt = [&](const ConnectionPtr& connection, FileDescriptor& socket) {
      const auto& bulk_readers = read_link ? bulk_readers_ : link_readers_;
      const auto& readers = connection->lane == Lane::kDemand ? demand_readers_ : bulk_readers;
      readers[turn % readers.size()]->adopt(connection, std::move(socket));
    };
    adopt(demand, sockets[0]);
    if (!read_link) adopt(bulk, sockets[1]);
    return demand->link;
  }

  std::map<std::optional<Urgency>, std::size_t>
      attached_;  // Links, and read links of each urgency.
  TcpHost* const demand_read_links_to_;
  Wire wire_;
  Connector connector_;
  Switchboard board_;
  Worker::Options carrier_;
  std::vector<std::unique_ptr<Worker>> workers_;
  std::vector<Worker*> demand_readers_;
  std::vector<Worker*> bulk_readers_;
  std::vector<Worker*> link_readers_;  // Of the bulk lanes of links.
  std::vector<Worker*> task_threads_;
};

// Growing a heap changes the address space, which waits for any other thread that is mapping or
// populating memory. Under the machine's lock that holds up every read, for milliseconds.
void grow_heaps_in_large_steps() {
  mallopt(M_TOP_PAD, 64 << 20);
  mallopt(M_MMAP_THRESHOLD, 32 << 20);
}

}  // namespace
}  // namespace net

net::Wire& wire_of(Host& host) { return dynamic_cast<net::TcpHost&>(host).own_wire(); }

void add_task_threads(Host& host, TaskSource& tasks, int count) {
  dynamic_cast<net::TcpHost&>(host).add_task_threads(tasks, count);
}

std::unique_ptr<Host> make_host(const HostOptions& options) {
  net::raise_descriptor_limit();
  net::grow_heaps_in_large_steps();
  return std::make_unique<net::TcpHost>(options);
}

}  // namespace ff
