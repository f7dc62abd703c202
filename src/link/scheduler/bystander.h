// Chooses the node that can tell a queue on a server's path from one at a peer's own link.
#pragma once

#include <array>
#include <atomic>

#include "protocol/machine.h"

namespace ff {

// Several servers answer a batch at once, so its node's link queues, and each of them sees a path
// of a fraction of the rate. That delays the node's single reads too, so they are no witness. A
// bystander makes single reads, and has lately asked for no batch. See journal/false-limits.md.
class Bystander {
 public:
  // A node is named by its session.
  void note_batch(std::uint64_t node, Nanos now) {
    busy_until(node) = now + kBusyNs;
    if (node == node_) choose(0, kNoLink);
  }
  void note_single(std::uint64_t node, LinkId read_link, Nanos now) {
    // Each change takes a cache line from the other scheduler's cores.
    if (now < busy_until(node) || (read_link_ != kNoLink && now < kept_until_)) return;
    kept_until_ = now + kKeptNs;
    choose(node, read_link);
  }
  void closed(LinkId read_link) {
    if (read_link == read_link_) choose(0, kNoLink);
  }

  // Of its single reads. kNoLink: there is none.
  [[nodiscard]] LinkId read_link() const { return read_link_; }
  // 0: there is none. Only this may be called on any thread.
  [[nodiscard]] std::uint64_t node() const { return node_.load(std::memory_order_relaxed); }

 private:
  static constexpr Nanos kBusyNs = 200 * kMillisecond;
  static constexpr Nanos kKeptNs = 10 * kMillisecond;

  void choose(std::uint64_t node, LinkId read_link) {
    node_.store(node, std::memory_order_relaxed);
    read_link_ = read_link;
  }
  // Nodes that share a place only keep each other from being chosen.
  Nanos& busy_until(std::uint64_t node) { return busy_until_[node % busy_until_.size()]; }

  std::array<Nanos, 1024> busy_until_{};
  std::atomic<std::uint64_t> node_ = 0;
  LinkId read_link_ = kNoLink;
  Nanos kept_until_ = 0;
};

}  // namespace ff
