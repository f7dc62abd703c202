// Simulated hosts, the network between them, and time.
//
// No packet arrives sooner than the least delay, so all hosts can run that far ahead without
// hearing from each other. The world moves in such windows, on any number of threads, and the
// outcome does not depend on the number.
#pragma once

#include <memory>
#include <mutex>

#include "sim/host.h"

namespace ff::sim {

struct WorldOptions {
  std::uint64_t seed = 1;
  Nanos delay_ns = 10 * kMicrosecond;  // One way, at the least. Positive.
  Nanos jitter_ns = 0;                 // Up to this much more.
  Nanos tailed_jitter_ns = 0;          // The median of more still: see jitter_at.
  // One packet in this many is up to `straggle_ns` later still. 0: none is.
  std::uint32_t straggler_odds = 0;
  Nanos straggle_ns = 0;
  std::size_t threads = 1;  // With more, no two hosts may share state that changes the outcome.
};

class World {
 public:
  explicit World(const WorldOptions& options) : options_(options) {}

  Host& add_host(const HostOptions& options);
  // Between two calls, the caller may change any host or machine. Passes on what a machine throws.
  void run_until(Nanos end);

  [[nodiscard]] Nanos now() const { return now_; }
  [[nodiscard]] const std::vector<std::unique_ptr<Host>>& hosts() const { return hosts_; }

  // ---- For hosts ----

  [[nodiscard]] const Host& host_at(const std::string& address) const;
  Nanos draw_delay(Random& random, Nanos departure, LinkId link) const;
  void post(Packet&& packet);

 private:
  class ThreadGroup;

  // Takes a host's packets while another thread may be running it.
  struct alignas(64) Mailbox {
    std::mutex mutex;
    std::vector<Packet> packets;
  };

  void run_alone(Nanos end);
  void collect_mail(HostId host);

  WorldOptions options_;
  std::vector<std::unique_ptr<Host>> hosts_;
  std::deque<Mailbox> mailboxes_;
  absl::flat_hash_map<std::string, HostId> addresses_;
  Nanos now_ = 0;
};

}  // namespace ff::sim
