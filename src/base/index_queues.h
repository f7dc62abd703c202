// Queues of the numbers below some bound, linked through one array.
#pragma once

#include <array>
#include <cstdint>
#include <utility>

#include "base/zeroed_array.h"

namespace ff {

// An index is in at most one of kQueues queues. Every operation is O(1).
template <std::uint8_t kQueues>
class IndexQueues {
 public:
  using Index = std::uint32_t;
  static constexpr std::uint8_t kNone = kQueues;

  explicit IndexQueues(std::size_t bound) : nodes_(bound + kQueues) {
    for (std::uint8_t queue = 0; queue < kQueues; ++queue) {
      nodes_[sentinel(queue)].older = nodes_[sentinel(queue)].newer = sentinel(queue);
    }
  }

  // Makes the index the newest of the queue, wherever it was.
  void push(std::uint8_t queue, Index index) {
    erase(index);
    Node& node = nodes_[index];
    node.tag = queue ^ kNone;
    node.newer = sentinel(queue);
    node.older = std::exchange(nodes_[node.newer].older, index);
    nodes_[node.older].newer = index;
    ++sizes_[queue];
  }

  void erase(Index index) {
    Node& node = nodes_[index];
    if (node.tag == 0) return;
    nodes_[node.older].newer = node.newer;
    nodes_[node.newer].older = node.older;
    --sizes_[std::exchange(node.tag, 0) ^ kNone];
  }

  // For these three, the queue must not be empty.
  [[nodiscard]] Index newest(std::uint8_t queue) const { return nodes_[sentinel(queue)].older; }
  [[nodiscard]] Index oldest(std::uint8_t queue) const { return nodes_[sentinel(queue)].newer; }
  Index pop(std::uint8_t queue) {
    const Index index = oldest(queue);
    erase(index);
    return index;
  }

  [[nodiscard]] std::size_t size(std::uint8_t queue) const { return sizes_[queue]; }
  [[nodiscard]] std::uint8_t queue_of(Index index) const { return nodes_[index].tag ^ kNone; }
  [[nodiscard]] std::size_t memory_bytes() const { return nodes_.size() * sizeof(Node); }

 private:
  struct Node {
    Index older = 0;
    Index newer = 0;
    std::uint8_t tag = 0;  // Its queue, xor kNone.
  };

  [[nodiscard]] Index sentinel(std::uint8_t queue) const {
    return static_cast<Index>(nodes_.size() - kQueues + queue);
  }

  ZeroedArray<Node> nodes_;
  std::array<std::size_t, kQueues> sizes_{};
};

}  // namespace ff
