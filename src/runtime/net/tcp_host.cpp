// Puts a Host together from a connector, a switchboard and its workers.
#include "runtime/host.h"
#include "runtime/net/socket.h"
#include "runtime/net/worker.h"

namespace ff {
namespace net {
namespace {

class TcpHost final : public Host {
 public:
  explicit TcpHost(const HostOptions& options)
      : bulk_threads_(options.cpu.bulk_threads),
        wire_(options),
        connector_(options.listen, options.secret,
                   {[this](LinkId link, LaneSockets sockets) { attach(link, std::move(sockets)); },
                    [this](LinkId link) {
                      const Guard guard(*this);
                      board_.lose(link);
                    }}),
        board_(wire_, connector_) {
    const Thread first_planner = 1 + bulk_threads_;
    const Thread threads = first_planner + options.cpu.planner_threads;
    const bool bulk_threads_work = bulk_threads_ > 0 && !options.bulk_threads_only_carry;
    for (Thread thread = 0; thread < threads; ++thread) {
      const bool is_bulk = thread > 0 && thread < first_planner;
      Worker::Options own{.name = thread == 0 ? "ff-demand"
                                  : is_bulk   ? "ff-bulk"
                                              : "ff-planner",
                          .is_urgent = thread == 0,
                          .hands_over_bulk = !is_bulk && bulk_threads_ > 0,
                          .spin = options.cpu.spin,
                          .delay_ns = options.delay_ns};
      if (thread == 0) own.lanes.push_back(Lane::kDemand);
      if (bulk_threads_work ? is_bulk : thread == first_planner % threads) {
        own.lanes.push_back(Lane::kBulk);
      }
      workers_.push_back(std::make_unique<Worker>(
          std::move(own), board_, wire_, [this](Errands& errands) { wake_others(errands); }));
    }
  }
  ~TcpHost() override { stop(); }

  void add_source(Thread thread, WorkSource& source) override {
    workers_.at(thread)->add_source(source);
  }
  void start(Machine& machine) override {
    {
      const Guard guard(*this);
      board_.set_machine(&machine);
    }
    for (const auto& worker : workers_) worker->start();
    connector_.start();
  }
  void stop() override {
    connector_.stop();
    for (const auto& worker : workers_) worker->stop();
    const Guard guard(*this);
    board_.set_machine(nullptr);
    board_.close_all();
  }

  void wake(Thread thread) override { workers_.at(thread)->wake(); }
  void watch(Thread thread, int fd) override {
    workers_.at(thread)->poller().add(fd, EPOLLIN | EPOLLET, nullptr);
  }
  void unwatch(Thread thread, int fd) override { workers_.at(thread)->poller().remove(fd); }
  void throttle(double gbps) override { wire_.throttle(gbps, clock_now()); }

  LinkId connect(const std::string& address) override { return board_.connect(address); }
  void close(LinkId link) override { board_.close(link); }
  void send(LinkId link, Lane lane, const Message& message) override {
    board_.queue(link, lane, message, Custody::kCopied);
  }
  void lend(LinkId link, Lane lane, const Message& message) override {
    board_.queue(link, lane, message, Custody::kLent);
  }
  void lend_frozen(LinkId link, Lane lane, const Message& message) override {
    board_.queue(link, lane, message, Custody::kFrozen);
  }
  void recall() override { board_.recall(); }
  [[nodiscard]] bool is_demand_waiting() const override { return board_.is_wanted(); }
  WireLoad wire(Nanos now) override { return wire_.load(now); }

 private:
  Nanos enter() override {
    Worker* worker = Worker::current(board_);
    return worker != nullptr ? worker->enter() : board_.lock(false);
  }
  void leave() override {
    if (Worker* worker = Worker::current(board_)) return worker->leave();
    Errands errands;
    board_.unlock(errands);
    wake_others(errands);
    for (const ConnectionPtr& connection : errands.flushes) {
      while (connection->flush()) {
      }
    }
  }

  void wake_others(Errands& errands) {
    if (std::exchange(errands.wake_connector, false)) connector_.wake();
    // Good prefetching makes misses rare, and each would then find the demand thread asleep.
    if (std::exchange(errands.still_busy, false)) workers_.front()->keep_spinning();
    if (!std::exchange(errands.wake_workers, false)) return;
    for (const auto& worker : workers_) worker->wake_if_work_is_due_sooner();
  }

  void attach(LinkId link, LaneSockets sockets) {
    const auto [demand, bulk] = [&] {
      const Guard guard(*this);
      return board_.find_or_add(link);
    }();
    if (!demand) return;
    workers_[0]->adopt(demand, std::move(sockets[0]));
    const Thread reader = bulk_threads_ == 0 ? 0 : 1 + attached_links_++ % bulk_threads_;
    workers_[reader]->adopt(bulk, std::move(sockets[1]));
  }

  const std::size_t bulk_threads_;
  std::size_t attached_links_ = 0;
  Wire wire_;
  Connector connector_;
  Switchboard board_;
  std::vector<std::unique_ptr<Worker>> workers_;
};

}  // namespace
}  // namespace net

std::unique_ptr<Host> make_host(const HostOptions& options) {
  net::raise_descriptor_limit();
  return std::make_unique<net::TcpHost>(options);
}

}  // namespace ff
