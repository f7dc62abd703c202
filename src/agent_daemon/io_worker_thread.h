// Runs one IoWorker on sockets of its own, and on a thread of its own or as a guest of a host's.
//
// A guest's work passes between no threads, and wakes none. One that has a thread too moves there
// while the host's has too much work, and comes back when its own has little.
#pragma once

#include <map>

#include "agent_daemon/read_connection.h"
#include "agent_daemon/tenant_meter.h"
#include "base/polling.h"
#include "net/connector.h"

namespace ff {

class IoWorkerThread final : private IoWorkerHost, private WorkSource {
 public:
  // What all of an Agent's I/O workers use. It outlives them.
  struct Shared {
    const ClusterConfig& config;
    IoWorkers& io_workers;
    LeaseTable& leases;
    net::Wire& wire;
    net::Connector& connector;
  };

  static std::uint32_t io_worker_of(LinkId read_link) { return read_link % kMaxIoWorkers; }

  IoWorkerThread(std::uint32_t number, const Shared& shared, std::unique_ptr<Admission> admission);
  ~IoWorkerThread() override { stop(); }

  // One of these two or both, in this order, before the host starts.
  void lodge_with(Host& host, Host::Thread thread);
  void start();
  void stop();

  // These are thread-safe.
  void wake();
  // Wakes it for the job whenever this eventfd is written, without ever reading it.
  void watch(int bell, JobId job);
  void unwatch(int bell) { poller_.remove(bell); }
  // With no socket if the read link could not be made.
  void adopt(LinkId read_link, FileDescriptor socket);
  // Adds what each tenant has done here, and starts its latencies afresh if asked to.
  void add_meters(std::map<TenantId, TenantMeter>& totals, bool takes_latencies);
  void forget(TenantId tenant);

 private:
  LinkId connect(const ServerEntry& server) override;
  void close(LinkId read_link) override;
  void send(LinkId read_link, const Message& message) override;
  [[nodiscard]] bool is_clogged(LinkId read_link) const override;
  void on_ended(JobRequestBuffers& job, RequestBuffer& request_buffer, std::uint32_t flags,
                const RequestOutcome& outcome) override;

  bool poll(Nanos now) override;
  Nanos before_sleep(Nanos now) override;
  void after_sleep() override;
  void on_bell(int fd) override;
  [[nodiscard]] bool expects_answer() const override {
    return is_guest() && io_worker_.has_flights();
  }

  [[nodiscard]] bool is_guest() const { return place_ == Place::kHostsThread; }
  // Each is the last that its thread does with the I/O worker.
  void move_out();
  bool move_in();

  void run();
  void work_alone();
  Nanos rest(Nanos now);
  void end_rest();
  void do_due_work();
  void open(LinkId id, FileDescriptor socket);
  void flush();
  // Polls, and handles what has come. False if nothing has.
  bool look();
  void handle(std::span<const epoll_event> events);
  void receive(ReadConnection& read_link);
  void deliver(ReadConnection& read_link);
  void release_held(Nanos now);
  void note_work(Nanos now);
  [[nodiscard]] bool should_poll(Nanos now);
  void sleep(Nanos now);

  const std::uint32_t number_;
  const Shared shared_;
  IoWorker io_worker_;
  const Nanos delay_ns_;
  const bool has_dated_delay_;  // See DelayLine.
  net::Poller poller_;
  net::DelayLine delay_line_;
  std::optional<Polling> polling_;  // While a thread of its own runs.
  Nanos worked_at_ = 0;
  net::LastLook last_look_;
  bool has_unread_ = false;  // Only a guest's: its poller may have events.
  absl::flat_hash_map<LinkId, std::unique_ptr<ReadConnection>> read_links_;
  std::vector<std::unique_ptr<ReadConnection>>
      ended_;  // Kept while events or held frames may point at them.
  std::vector<ReadConnection*> unflushed_;
  LinkId last_read_link_;
  std::string head_;
  const MemoryMap scratch_{kMostFragmentBytes};

  std::mutex meters_mutex_;
  std::map<TenantId, TenantMeter> meters_;

  MpscQueue<std::pair<LinkId, FileDescriptor>> adopted_;
  alignas(kCacheLine) std::atomic<bool> is_asleep_ = false;
  std::atomic<bool> is_woken_ = false;
  // Only the thread that it names touches the I/O worker and its read links.
  enum class Place : std::uint8_t { kOwnThread, kHostsThread, kNowhere };
  std::atomic<Place> place_ = Place::kOwnThread;
  Host* host_ = nullptr;
  Host::Thread hosts_thread_ = 0;
  bool may_move_out_ = false;
  std::thread thread_;
};

}  // namespace ff
