// Runs one state machine on real sockets and threads.
//
// One lock guards the machine. Threads make their system calls outside it, each lane has its own
// threads and connections, and the demand thread gets the lock first.
//
// The bounds on what peers can make a daemon keep:
// - A frame: 16 MiB. Past that, it is not sent.
// - Connecting and the handshake: 4 s. Past that, the attempt fails.
// - Unfinished incoming handshakes: 1,024. Past that, the oldest is dropped.
// - A peer on another host that takes nothing: 4 s, or two leases if longer. Past that, the link
//   closes.
// - Bytes that wait on one lane: 256 MiB. Past that, the link closes.
// - A tenant's reads that wait at a server: 256 MiB on each lane, and 128 MiB of prefetches. Past
//   that, prefetches are dropped, and the rest tried again.
// - A node's unanswered writes to one server: 8 MiB for a tenant on each lane, and past 32 MiB in
//   all, one message. Past that, they wait at the agent.
// - A primary's unanswered patches to one backup: 32 MiB. Past that, batches wait.
// - A tenant's writes that wait at a server: 64 MiB. Past that, the agent tries again.
// - Looking up a peer's name: 4 s. Past that, the attempt fails. Addresses that were found before
//   stay in use.
// - Lines that wait for a daemon's log: 1 MiB. Past that, they are dropped, and counted in the log.
#pragma once

#include <memory>
#include <set>
#include <string>

#include "config/config.h"
#include "protocol/machine.h"

namespace ff {

// More work for one of the host's threads, such as the rings that an agent shares with its jobs.
class WorkSource {
 public:
  virtual ~WorkSource() = default;

  // Called on each turn of the thread's loop, without the lock. True if it found work.
  virtual bool poll(Nanos now) = 0;
  // The thread is about to sleep. Returns when it must wake at the latest: `now` if work is
  // waiting.
  virtual Nanos before_sleep(Nanos now) = 0;
  virtual void after_sleep() = 0;
  // A descriptor that the thread watches was written. It may be another source's.
  virtual void on_bell(int /*fd*/) {}
  // Whether programs on this host wait for it, and compete with it for cores.
  [[nodiscard]] virtual bool serves_programs() const { return false; }
  // Whether it has asked another host for something, which has yet to answer.
  [[nodiscard]] virtual bool expects_answer() const { return false; }
};

// Answers a request without the lock, on any thread. Null if that request needs the machine.
using Bypass = std::function<std::unique_ptr<Chore>(LinkId, const Message&, Nanos now)>;

class Host;

struct HostOptions {
  std::string name;    // Such as "server 2", for its peers' logs. With none, it logs only warnings.
  std::string listen;  // Empty: only connect.
  std::string address;            // Where others call it, as they spell it. Empty: `listen`.
  std::uint64_t incarnation = 0;  // A server's. Calls for any other are refused.
  std::string secret;
  std::vector<std::string> controllers;  // A caller that names only others is refused.
  CpuOptions cpu;
  // Which direction Network::wire reports, and the emulator limits.
  enum class Contended : std::uint8_t { kNeither, kSending, kReceiving };
  Contended contended = Contended::kNeither;
  Host* shares_wire_with = nullptr;  // Another of this process, whose settings then count.
  double emulated_gbps = 0;          // 0: no limit.
  Nanos delay_ns = 0;                // Added to all that this host receives.
  Nanos jitter_ns = 0;               // The same. See jitter_at.
  // Bulk threads then only read and write their sockets. The lane's due work goes to the first
  // planner thread, or else the demand thread.
  bool bulk_threads_only_carry = false;
  // Another of this process, which gets the read links of demand that peers open. It must start
  // first.
  Host* demand_read_links_to = nullptr;
  bool only_serves_reads = false;                                   // It is that other host.
  std::array<std::string, 2> thread_names{"ff-demand", "ff-bulk"};  // By lane.
  // For the demand lane's threads, while the lock is held by one that has lost its core.
  Bypass bypass;
  Nanos lease_ns = 0;  // The cluster's, which sets how long a peer may be silent.
};

class Host : public Network {
 public:
  // Thread 0 serves the demand lane. Bulk threads follow, then planner threads, which serve no
  // lane, and then any further demand threads.
  using Thread = std::size_t;

  // Holds the lock. On release, it sends what the machine queued and wakes the threads with due
  // work.
  class Guard {
   public:
    explicit Guard(Host& host) : host_(host), now_(host.enter()) {}
    ~Guard() { host_.leave(); }
    Guard(const Guard&) = delete;
    Guard& operator=(const Guard&) = delete;
    [[nodiscard]] Nanos now() const { return now_; }

   private:
    Host& host_;
    Nanos now_;
  };

  // Before start.
  virtual void add_source(Thread thread, WorkSource& source) = 0;
  virtual void start(Machine& machine) = 0;
  // Joins the threads and closes every link. The machine gets no more calls.
  virtual void stop() = 0;
  // Closes every link, and hangs up on callers. The machine gets no calls until resume, which tells
  // it of the links.
  virtual void pause() = 0;
  virtual void resume(Machine& machine) = 0;

  // These are thread-safe, and need no lock.
  virtual void wake(Thread thread) = 0;
  // Wakes the thread whenever this eventfd is written, without ever reading it.
  virtual void watch(Thread thread, int fd) = 0;
  virtual void unwatch(Thread thread, int fd) = 0;
  virtual void throttle(double gbps) = 0;
  // Of its open links: the names that callers gave, and the addresses that it dialled.
  [[nodiscard]] virtual std::set<std::string> peers() { return {}; }

 protected:
  virtual Nanos enter() = 0;
  virtual void leave() = 0;
};

// For a server or an agent.
inline HostOptions data_host_options(const ClusterConfig& config, const CpuOptions& cpu,
                                     HostOptions::Contended contended, std::string name) {
  return {.name = std::move(name),
          .secret = config.secret,
          .controllers = config.controller_addresses(),
          .cpu = cpu,
          .contended = contended,
          .emulated_gbps = config.emulate ? config.link.gbps : 0,
          .delay_ns = config.emulate ? config.delay_ns : 0,
          .jitter_ns = config.emulate ? config.jitter_ns : 0,
          .bulk_threads_only_carry = contended == HostOptions::Contended::kReceiving,
          .lease_ns = config.timing.lease_ns};
}

// Binds the listening address at once, and throws if it is in use.
std::unique_ptr<Host> make_host(const HostOptions& options);

namespace net {
class Wire;
}
// For threads with sockets of their own, whose traffic shares this host's wire.
net::Wire& wire_of(Host& host);

}  // namespace ff
